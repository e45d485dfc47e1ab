// Lists and decodes the checkpoints that memory nodes store.
//
// Thread: that of the snapshot.
#pragma once

#include <deque>

#include "history/cluster_snapshot.h"
#include "learner/formats.h"

namespace fenceline::history {

// The distinct batch counts of the checkpoints that `nodes` retain from `first_batch_count` to
// `last_batch_count`, ascending. `last_batch_count` is that of a checkpoint.
[[nodiscard]] Result<std::deque<uint64_t>> list_checkpoints(ClusterSnapshot& snapshot,
                                                            uint64_t first_batch_count,
                                                            uint64_t last_batch_count,
                                                            consensus::NodeSet nodes);

// The result points into `loaded`.
[[nodiscard]] Result<consensus::CheckpointState> decode_state(const LoadedCheckpoint& loaded);

}  // namespace fenceline::history
