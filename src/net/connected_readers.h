// The messages with which a memory node or a mirror learns and reports the releases of the
// processes that read the log from it. Their hosts handle them, and no core sees them.
//
// Thread: any; these are values.
#pragma once

#include <string>
#include <vector>

#include "wire/message.h"

namespace fenceline::net {

// The first frame on each link of a subscriber. The sender chooses its text freely.
struct ReaderAnnouncement {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 2;
  static constexpr FormatLevel kFirstFormat = 7;
  // A host ignores a longer frame.
  static constexpr size_t kMaxFrameBytes = 256;
  // As get_process_name returns it.
  std::string process_name;
  std::string version;
  FormatLevel newest_format = 0;
  FENCELINE_FIELDS(process_name, version, newest_format)

  bool operator<(const ReaderAnnouncement& other) const {
    return tie_fields() < other.tie_fields();
  }
};

// From the operator.
struct ReaderListRequest {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 3;
  static constexpr FormatLevel kFirstFormat = 7;
};

struct ReaderListReply {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 4;
  static constexpr FormatLevel kFirstFormat = 7;
  // The distinct announcements of the open links.
  std::vector<ReaderAnnouncement> readers;
  FENCELINE_FIELDS(readers)
};

}  // namespace fenceline::net
