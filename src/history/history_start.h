// Finds the checkpoint at which a copy or a replay of the history starts.
//
// Invariant: history that only some nodes retain is included if, and only if, its batches were read
// and reach the history that all nodes retain. Thread: that of the snapshot.
#pragma once

#include "config/lost_history.h"
#include "history/cluster_snapshot.h"

namespace fenceline::history {

// With `from_slot` 0, the oldest checkpoint after which only lost ranges are missing. Otherwise one
// before `from_slot`, and if possible before the session events that precede that slot.
[[nodiscard]] Result<LoadedCheckpoint> find_history_start(ClusterSnapshot& snapshot,
                                                          uint64_t from_slot);

// The checkpoint at which the history continues after `range`.
[[nodiscard]] Result<LoadedCheckpoint> read_range_end(ClusterSnapshot& snapshot,
                                                      const config::LostRange& range);

}  // namespace fenceline::history
