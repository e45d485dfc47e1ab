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
                                 learner::NodeSet().set(node));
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
  const config::LostHistory lost_history(snapshot.get_generation().statement);
  while (start->get_batch_count() > 0 && start->get_next_slot() >= from_slot) {
    Result<LoadedCheckpoint> previous = read_previous_interval(snapshot, start->get_batch_count());
    const uint64_t surviving_end = lost_history.find_surviving_end(start->get_batch_count());
    if (!previous && from_slot == 0 && surviving_end > 0 &&
        surviving_end < start->get_batch_count()) {
      previous = read_previous_interval(snapshot, surviving_end);
    }
    if (previous) {
      start = std::move(previous);
    } else if (previous.error().code == ErrorCode::kOutOfRetention || from_slot > 0 ||
               surviving_end == 0) {
      break;
    } else {
      return make_error(previous.error().code,
                        "{}; repair the nodes, or pass --from {} to omit the earlier slots",
                        previous.error().message, start->get_next_slot());
    }
  }
  return start;
}

Result<LoadedCheckpoint> read_range_end(ClusterSnapshot& snapshot, const config::LostRange& range) {
  Result<LoadedCheckpoint> end =
      snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtLeast, range.end.batch_count);
  if (end && end->get_batch_count() != range.end.batch_count) {
    return make_error(ErrorCode::kUnavailable,
                      "no node can read the checkpoint after {} batches; start all memory nodes",
                      range.end.batch_count);
  }
  return end;
}

}  // namespace fenceline::history
