// Tells which cached records retention has removed. Caches differ between replicas, so if they
// served removed entries, a client could get no quorum.
//
// The memory nodes report the last removed slot, which leaves the entries between it and the next
// order undetermined. The use of one starts a search of the checkpoints. No answer waits for that:
// a client without a quorum repeats its query.
// Thread: the core thread.
#pragma once

#include "query/checkpoint_search.h"

namespace fenceline::query {

class RetentionBoundary {
 public:
  RetentionBoundary(const sequencer::ReplicaContext& context, const HistorySource& history)
      : context_(context), history_(history) {}

  // Returns whether `record` may be served.
  [[nodiscard]] bool admit_record(const session::EntryRecord& record);
  TimePoint poll();

 private:
  const sequencer::ReplicaContext& context_;
  const HistorySource& history_;
  // The oldest undetermined entry that was used since the last search began.
  std::optional<EntryLocation> next_target_;
  std::unique_ptr<CheckpointSearch> search_;
  TimePoint next_search_time_ = TimePoint::min();
  // A lower bound. It falls if the memory nodes regain history.
  uint64_t removed_entry_count_ = 0;
};

}  // namespace fenceline::query
