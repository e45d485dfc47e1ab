#include "history/history_start.h"

#include "base/error.h"

namespace fenceline::history {
namespace {

using memory::CheckpointSelector;

Result<> read_batches(ClusterSnapshot& snapshot, uint64_t first_batch, uint64_t end_batch) {
  return snapshot.visit_batches(first_batch, end_batch, [](ByteView) { return Result<>(); });
}

// The newest of the nodes' oldest checkpoints.
Result<LoadedCheckpoint> read_newest_origin(ClusterSnapshot& snapshot) {
  std::optional<LoadedCheckpoint> newest;
  for (size_t node = 0; node < snapshot.get_sources().size(); ++node) {
    Result<LoadedCheckpoint> origin =
        snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtLeast,
                                 snapshot.get_generation().statement.surviving_origin.batch_count,
                                 consensus::NodeSet().set(node));
    if (origin && (!newest || newest->get_batch_count() < origin->get_batch_count())) {
      newest = std::move(*origin);
    }
  }
  return newest ? std::move(*newest)
                : snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtMost,
                                           snapshot.get_newest_checkpoint().batch_count);
}

// The checkpoint before `end_batch`, if all batches between them are readable.
Result<LoadedCheckpoint> read_previous_interval(ClusterSnapshot& snapshot, uint64_t end_batch) {
  Result<LoadedCheckpoint> previous =
      snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtMost, end_batch - 1);
  FENCELINE_RETURN_IF_ERROR(read_batches(snapshot, end_batch - 1, end_batch));
  if (!previous || previous->get_batch_count() >= end_batch) {
    return make_error(ErrorCode::kUnavailable, "no node can read the checkpoint before batch {}",
                      end_batch);
  }
  FENCELINE_RETURN_IF_ERROR(read_batches(snapshot, previous->get_batch_count(), end_batch));
  return previous;
}

}  // namespace

Result<LoadedCheckpoint> find_history_start(ClusterSnapshot& snapshot, uint64_t from_slot) {
  Result<LoadedCheckpoint> start =
      from_slot == 0 ? read_newest_origin(snapshot)
                     : snapshot.read_checkpoint(CheckpointSelector::kSeekKeyAtMost, from_slot - 1);
  FENCELINE_RETURN_IF_ERROR(start);
  if (from_slot > 0 && start->get_next_slot() > from_slot) {
    return make_error(ErrorCode::kInvalidArgument,
                      "slot {} is no longer stored; pass --from {} or a later slot", from_slot,
                      start->get_next_slot());
  }
  const uint64_t lost_batch_count =
      snapshot.get_generation().statement.surviving_origin.batch_count;
  while (start->get_batch_count() > 0 && start->get_next_slot() >= from_slot) {
    Result<LoadedCheckpoint> previous = read_previous_interval(snapshot, start->get_batch_count());
    if (previous) {
      start = std::move(previous);
    } else if (previous.error().code == ErrorCode::kOutOfRetention || from_slot > 0 ||
               start->get_batch_count() <= lost_batch_count) {
      break;
    } else {
      return make_error(previous.error().code,
                        "{}; repair the nodes, or pass --from {} to omit the earlier slots",
                        previous.error().message, start->get_next_slot());
    }
  }
  return start;
}

}  // namespace fenceline::history
