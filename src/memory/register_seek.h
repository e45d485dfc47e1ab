// Finds where a scan for one register should start, by an interpolation search of its log's span
// on disk. The index names only the span of a whole checkpoint interval.
//
// Invariant: the result is the start of the span, or the position of an intact record of that log
// up to the target. A probe that fails only narrows the search from above.
// Thread: the memory node's. The callback runs at once, or inside Store::poll.
#pragma once

#include "memory/records.h"
#include "storage/store.h"

namespace fenceline::memory {

struct RegisterSeek {
  struct Bound {
    uint64_t index = 0;
    storage::Position position = 0;
  };

  Epoch epoch;
  uint64_t target_index = 0;
  // The registers from `lower.index` to before `upper.index`, with the target, start between them.
  Bound lower;
  Bound upper;
  std::function<void(storage::Position)> callback;
  // Runs after each read of the store.
  std::function<void()> on_read;
  uint32_t probe_count = 0;
};

// The index and the position of the last register of `epoch` in `run` up to `max_index`.
[[nodiscard]] std::optional<RegisterSeek::Bound> find_last_register(const storage::RecordRun& run,
                                                                    Epoch epoch,
                                                                    uint64_t max_index);
void seek_register(storage::Store& store, RegisterSeek seek);

}  // namespace fenceline::memory
