// Restores a store from a copy that was taken earlier, possibly for another node.
//
// Thread: any. It blocks.
#pragma once

#include "storage/layout.h"
#include "storage/store.h"

namespace fenceline::storage {

// Checks every record of the log on `source`, which must never have been damaged, then copies it to
// the empty disk `destination` for the node in `options`. The result opens as kDamaged, because it
// lacks whatever was committed after the copy was taken.
[[nodiscard]] Result<> copy_store(Disk& source, Disk& destination, const StoreOptions& options);

// Checks every record of the copy files that `span` covers, if any. copy_store cannot, because only
// the metadata tells which of these files must exist.
[[nodiscard]] Result<> check_copy_files(Disk& source, const LogLayout& layout, RecordSpan span);

}  // namespace fenceline::storage
