// Where in the log a stream's message comes from, and the encoding of Chunk::positions. After a
// restore, these positions tell which messages the new history shares.
//
// Thread: any; these are values and pure functions.
#pragma once

#include <algorithm>

#include "gateway/stream.h"

namespace fenceline::gateway {

// Neither member decreases along a stream.
struct LogPosition {
  // For a session event, the slot that precedes it.
  uint64_t last_slot = 0;
  // The batch of the last session event. It is 0 outside a drop copy.
  uint64_t last_event_batch = 0;

  [[nodiscard]] bool is_within(const LogPosition& end) const {
    return last_slot <= end.last_slot && last_event_batch <= end.last_event_batch;
  }
  void advance_to(const LogPosition& other) {
    last_slot = std::max(last_slot, other.last_slot);
    last_event_batch = std::max(last_event_batch, other.last_event_batch);
  }

  friend bool operator==(const LogPosition&, const LogPosition&) = default;
};

// Appends the difference from `previous`, which is the last position in `encoded`, or the default
// if there is none. That typically takes 1 or 2 bytes.
void append_position(std::string& encoded, const LogPosition& previous,
                     const LogPosition& position);
// Removes the messages that are not within `end`. Returns false if none remains.
[[nodiscard]] bool truncate_chunk(StreamKind kind, Chunk& chunk, const LogPosition& end);
[[nodiscard]] LogPosition find_last_position(StreamKind kind, const Chunk& chunk);

}  // namespace fenceline::gateway
