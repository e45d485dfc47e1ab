// Rebuilds the records up to an old entry, its *target*, by running a private state machine from an
// earlier checkpoint. It can then continue to a later target.
//
// Invariant: once it has reached a target that exists, the cache holds that until the next target.
// Thread: the core thread.
#pragma once

#include <functional>

#include "learner/log_listener.h"
#include "query/entry_cache.h"
#include "session/state_machine.h"

namespace fenceline::query {

// An entry, named by its number and last slot, or by one of its slots if `number` is 0.
struct EntryLocation {
  uint64_t number = 0;
  uint64_t slot = 0;

  friend bool operator==(EntryLocation, EntryLocation) = default;

  // Whether the log holds this entry once it has reached `position`. Comparing slots too bounds a
  // replay when a client names a number that does not fit its slot.
  [[nodiscard]] bool is_reached_at(session::EntryPosition position) const {
    return number == 0 ? position.last_slot >= slot
                       : position.number >= number || position.last_slot > slot;
  }
  // Returns nullopt on a miss. A record of `payload_client` must have its payload.
  [[nodiscard]] std::optional<session::EntryRecord> find_record(
      const EntryCache& cache, std::optional<ClientId> payload_client = std::nullopt) const;
};

// Makes a bounded number of its listener's callbacks, and returns the time of its next call.
using HistoryReader = std::function<TimePoint()>;

struct HistorySource {
  // Starts reading the decided log at the newest checkpoint whose last slot is below `slot`.
  std::function<HistoryReader(uint64_t slot, learner::LearnerListener& listener)> create_reader;
  // The last slot that a loss or the retention rule has removed, or 0.
  std::function<uint64_t()> get_last_removed_slot = [] { return 0; };
  // Whether the entries after `slot` are stored although a loss has removed later ones.
  std::function<bool(uint64_t slot)> is_before_loss = [](uint64_t /*slot*/) { return false; };
  // As create_reader, at the newest checkpoint that covers at most `batch_count` batches.
  std::function<HistoryReader(uint64_t batch_count, learner::LearnerListener& listener)>
      create_reader_at_batch;

  [[nodiscard]] bool is_removed_after(uint64_t slot) const {
    return slot < get_last_removed_slot() && !is_before_loss(slot);
  }
};

class HistoryReplay final : public learner::LearnerListener, private session::StateObserver {
 public:
  HistoryReplay(const config::ClusterConfig& config, EntryCache& cache)
      : tuning_(config.tuning), state_(config), cache_(cache) {
    state_.disable_outcomes();
  }

  // The target counts as reached at the latest after entry `last_number`, which must be decided.
  void set_target(EntryLocation target, uint64_t last_number);
  // Whether continuing to `target` is probably faster than a new replay.
  [[nodiscard]] bool is_close_behind(EntryLocation target) const;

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

 private:
  void on_entry(const session::EntryRecord& record) override;

  const config::Tuning& tuning_;
  session::StateMachine state_;
  EntryCache& cache_;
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
