// Recognizes the entries of log format 1, which release 0.1.0 wrote. They have no ingress, no
// recipient and other session digests.
//
// Thread: any.
#pragma once

#include "session/entry_record.h"

namespace fenceline::migration {

// Later sessions open with move number 1.
[[nodiscard]] inline bool is_format_1_entry(const session::EntryRecord& record) {
  return record.binding.move_number == 0;
}

}  // namespace fenceline::migration
