// Finds the newest checkpoint before an entry among those that have the entry's last slot.
//
// Entries without orders take no slot, so an idle log has many such checkpoints, and retention can
// have removed all with a lower slot. The search steps back by batch count at doubling distances,
// and starts again with a distance of one batch after passing its result.
// Thread: the core thread.
#pragma once

#include "query/history_replay.h"
#include "sequencer/replica_context.h"

namespace fenceline::query {

class CheckpointSearch final : public learner::LearnerListener {
 public:
  struct Outcome {
    // Of the checkpoint before the entry. Absent if retention has removed it.
    std::optional<uint64_t> batch_count;
    // Of that checkpoint, or else of the oldest one that the search has read.
    uint64_t entry_count = 0;
  };

  // `target` must have a number.
  CheckpointSearch(const sequencer::ReplicaContext& context, const HistorySource& history,
                   EntryLocation target);
  CheckpointSearch(const CheckpointSearch&) = delete;
  CheckpointSearch& operator=(const CheckpointSearch&) = delete;

  // Requires that get_outcome is empty.
  TimePoint poll();
  [[nodiscard]] const std::optional<Outcome>& get_outcome() const { return outcome_; }

  void on_restore(uint64_t batch_count, ByteView state) override;
  void on_batch(const learner::DecidedBatch& /*batch*/) override {}
  void on_learner_error(const Error& /*error*/) override { has_reply_ = true; }

 private:
  struct Checkpoint {
    uint64_t batch_count = 0;
    uint64_t entry_count = 0;
  };

  void handle_reply(const std::optional<Checkpoint>& checkpoint);

  const sequencer::ReplicaContext& context_;
  const HistorySource& history_;
  EntryLocation target_;
  // The oldest known checkpoint that includes the target.
  Checkpoint upper_bound_;
  // The current read selects a checkpoint at least this many batches before `upper_bound_`.
  uint64_t batch_distance_ = 0;
  HistoryReader reader_;
  bool has_reply_ = false;
  // Absent if the reply has no checkpoint with the target's slot.
  std::optional<Checkpoint> reply_;
  std::optional<Outcome> outcome_;
};

// As HistorySource::create_reader, from the checkpoint that a CheckpointSearch finds for `target`.
[[nodiscard]] HistoryReader create_reader_by_search(const sequencer::ReplicaContext& context,
                                                    const HistorySource& history,
                                                    EntryLocation target,
                                                    learner::LearnerListener& listener);

}  // namespace fenceline::query
