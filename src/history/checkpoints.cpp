#include "history/checkpoints.h"

#include "base/error.h"

namespace fenceline::history {

// Nodes can only seek backwards.
Result<std::deque<uint64_t>> list_checkpoints(ClusterSnapshot& snapshot, uint64_t first_batch_count,
                                              uint64_t last_batch_count, consensus::NodeSet nodes) {
  std::deque<uint64_t> batch_counts{last_batch_count};
  while (batch_counts.front() > first_batch_count) {
    const Result<LoadedCheckpoint> previous = snapshot.read_checkpoint(
        memory::CheckpointSelector::kBatchCountAtMost, batch_counts.front() - 1, nodes);
    FENCELINE_RETURN_IF_ERROR(previous);
    const uint64_t batch_count = previous->certified.checkpoint.batch_count;
    if (batch_count >= batch_counts.front() || batch_count < first_batch_count) {
      break;
    }
    batch_counts.push_front(batch_count);
  }
  return batch_counts;
}

Result<consensus::CheckpointState> decode_state(const LoadedCheckpoint& loaded) {
  const std::optional<consensus::CheckpointState> state =
      loaded.state.empty() ? consensus::CheckpointState{}
                           : consensus::decode_checkpoint_state(loaded.state);
  if (!state) {
    return make_error(ErrorCode::kCorrupt,
                      "the checkpoint has an unknown format; use the cluster's release");
  }
  return *state;
}

}  // namespace fenceline::history
