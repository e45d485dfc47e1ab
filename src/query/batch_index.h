// A sparse index from slot to batch, with each batch's BatchOutcome. The live log and every full
// replay add to it. See journal/batch-index.md.
//
// A *block* is a run of batches of about 1/128 of a checkpoint interval. It stores an outcome only
// where that differs from the usual one: no skipped entry, and the time that the leader proposed.
// Limit: kMaxIndexBytes, beyond which the oldest blocks are dropped.
// Thread: the core thread.
#pragma once

#include <map>

#include "learner/log_listener.h"
#include "session/state_machine.h"

namespace fenceline::query {

// Enough for about 60 GB of the log with the default tuning.
inline constexpr size_t kMaxIndexBytes = 32 * kMiB;

struct IndexBlock {
  struct UnusualBatch {
    uint64_t number = 0;
    session::BatchOutcome outcome;
    // The log's time is below the leader's, so the following batches usually keep it.
    bool is_time_clamped = false;
  };

  // `previous_time` is the log's time before `batch`, which is in this block or directly after it.
  [[nodiscard]] session::BatchOutcome get_outcome(const learner::DecidedBatch& batch,
                                                  WallTime previous_time) const;

  // DecidedBatch::number of its first and last batch.
  uint64_t first_batch = 0;
  uint64_t last_batch = 0;
  // The log's last slot before and after its batches.
  uint64_t previous_slot = 0;
  uint64_t last_slot = 0;
  WallTime start_time;
  uint64_t size_bytes = 0;
  // In ascending number.
  std::vector<UnusualBatch> unusual_batches;
};

class BatchIndex {
 public:
  explicit BatchIndex(const config::Tuning& tuning, size_t max_bytes = kMaxIndexBytes);

  // These return null on a miss. The result is valid until the index changes.
  [[nodiscard]] const IndexBlock* find_by_slot(uint64_t slot) const;
  [[nodiscard]] const IndexBlock* find_by_batch(uint64_t number) const;
  // The batch from which the index has no gap up to `slot`, at most a few checkpoint intervals
  // before it. Returns nullopt unless `slot` is indexed.
  [[nodiscard]] std::optional<uint64_t> find_run_start(uint64_t slot) const;

  // `state` has just applied `batch`, after `previous_slot` and `previous_time`.
  void add_batch(const learner::DecidedBatch& batch, const session::StateMachine& state,
                 uint64_t previous_slot, WallTime previous_time);

 private:
  // Both members ascend along the log, so either can be searched for.
  struct Key {
    uint64_t first_batch = 0;
    uint64_t previous_slot = 0;
  };
  struct SlotKey {
    uint64_t slot = 0;
  };
  struct KeyOrder {
    using is_transparent = void;

    bool operator()(Key left, Key right) const { return left.first_batch < right.first_batch; }
    bool operator()(Key left, SlotKey right) const { return left.previous_slot < right.slot; }
  };
  using Blocks = std::map<Key, IndexBlock, KeyOrder>;

  [[nodiscard]] Blocks::const_iterator find_slot_position(uint64_t slot) const;

  uint64_t block_bytes_;
  size_t max_bytes_;
  Blocks blocks_;
  size_t size_bytes_ = 0;
};

// Adds the batches of one state machine to an index.
class BatchIndexer {
 public:
  BatchIndexer(BatchIndex& index, const session::StateMachine& state)
      : index_(index), state_(state) {}

  // The state has been replaced by the checkpoint after `batch_count` batches.
  void on_restore(uint64_t batch_count);
  // The state has just applied `batch`.
  void on_batch(const learner::DecidedBatch& batch);

  [[nodiscard]] BatchIndex& get_index() const { return index_; }
  [[nodiscard]] uint64_t get_batch_count() const { return batch_count_; }

 private:
  BatchIndex& index_;
  const session::StateMachine& state_;
  // These describe the state before the next batch.
  uint64_t batch_count_ = 0;
  uint64_t last_slot_ = 0;
  WallTime time_;
  bool has_base_format_ = false;
};

}  // namespace fenceline::query
