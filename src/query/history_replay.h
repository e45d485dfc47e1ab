// Rebuilds the records up to an old entry, its *target*, by running a private state machine from an
// earlier checkpoint. It can then continue to a later target.
//
// A *full* replay rebuilds every record, and indexes its batches. A *filtered* one takes the other
// clients' slots from the BatchIndex, and so needs none of their digests and signatures.
//
// Invariant: once it has reached a target that exists, a cache holds that until the next target.
// Thread: the core thread.
#pragma once

#include "query/batch_index.h"
#include "query/history_source.h"
#include "query/record_cache.h"

namespace fenceline::query {

class HistoryReplay final : public learner::LearnerListener, private session::StateObserver {
 public:
  // The records go to `cache`, and to `filtered_cache` once the replay is filtered.
  HistoryReplay(const config::ClusterConfig& config, BatchIndex& index, EntryCache& cache,
                RecordCache& filtered_cache)
      : tuning_(config.tuning),
        state_(config),
        indexer_(index, state_),
        cache_(cache),
        filtered_cache_(filtered_cache) {
    state_.disable_outcomes();
  }

  // The target counts as reached at the latest after entry `last_number`, which must be decided.
  void set_target(EntryLocation target, uint64_t last_number);
  // Can follow set_target if the target is a slot of one of `clients`. The replay becomes filtered
  // where the index has no gap up to the target. A filtered replay keeps its clients.
  void request_filter(const session::ClientFilter& clients);
  // Whether continuing to `target` is possible, and probably faster than a new replay. `owner` is
  // the client of that entry, if it is known.
  [[nodiscard]] bool is_close_behind(EntryLocation target, std::optional<ClientId> owner) const;

  void on_restore(uint64_t batch_count, ByteView state) override;
  void on_batch(const learner::DecidedBatch& batch) override;
  void on_learner_error(const Error& error) override;

  [[nodiscard]] bool needs_batches() const { return !is_finished_ && !has_reached_target_; }
  [[nodiscard]] bool can_advance() const {
    return !is_finished_ && state_.get_entry_count() < last_number_;
  }
  // True up to a quarter of the cache beyond the target, whose neighbours other reads usually need.
  [[nodiscard]] bool should_read_ahead() const;
  // A finished replay ignores further batches.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] bool is_out_of_retention() const { return is_out_of_retention_; }
  [[nodiscard]] bool is_filtered() const { return is_filtered_; }

 private:
  void replay_filtered(const learner::DecidedBatch& batch);
  void on_entry(const session::EntryRecord& record) override;
  void reset_remaining();

  const config::Tuning& tuning_;
  session::StateMachine state_;
  BatchIndexer indexer_;
  EntryCache& cache_;
  RecordCache& filtered_cache_;
  session::ClientFilter filter_;
  // The batch from which the replay may be filtered.
  uint64_t filter_start_batch_ = UINT64_MAX;
  bool is_filtered_ = false;
  EntryLocation target_;
  uint64_t last_number_ = 0;
  // The last slot of the checkpoint, and the size of the batches since.
  uint64_t start_slot_ = 0;
  uint64_t replayed_bytes_ = 0;
  // Beyond this size, a later checkpoint precedes the target.
  uint64_t max_replayed_bytes_ = UINT64_MAX;
  // What may still be appended from the target on.
  CacheCapacity remaining_;
  bool has_reached_target_ = false;
  bool is_finished_ = false;
  bool is_out_of_retention_ = false;
};

}  // namespace fenceline::query
