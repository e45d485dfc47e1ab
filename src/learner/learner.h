// Delivers the decided history in order: from a checkpoint, through the memory nodes' history, to
// the live log. Replicas, subscribers and history replay all use it, and any number of learners can
// share one MemoryClient.
//
// Invariant: a batch is delivered only if it is in the history at a decided prefix. A batch that an
// opening copied has one number in all of its epochs, and is delivered once. In generation 0, a
// learner that was without a memory majority reads its last batch again before it continues.
// Thread: the core thread.
#pragma once

#include "learner/batch_fingerprint.h"
#include "learner/checkpointer.h"
#include "learner/history_reader.h"
#include "learner/log_listener.h"
#include "learner/log_reader.h"
#include "learner/memory_client.h"
#include "learner/read_barrier.h"

namespace fenceline::learner {

struct LearnerOptions {
  // Starts at the newest checkpoint whose seek key is below this value, or at the start of the log.
  // The default selects the newest checkpoint.
  uint64_t start_before_seek_key = UINT64_MAX;
  // If set, starts instead at the newest checkpoint that covers at most this many batches.
  std::optional<uint64_t> max_start_batch_count;
  // Whether a learner that falls far behind restores the newest checkpoint, skipping batches.
  bool may_skip_ahead = false;
  // One poll stops delivering after this many bytes, and asks to be polled again at once.
  size_t max_bytes_per_poll = kMiB;
  // While less history than this is buffered, a poll delivers less than a round of the host
  // receives. DecidedBatch::buffered_batches then fills up, unless the node is the slower side.
  size_t history_reserve_bytes = 0;
  // No later batch is delivered, or read from the history.
  uint64_t max_batch_count = UINT64_MAX;
};

// Charged against LearnerOptions::max_bytes_per_poll, so that it also bounds a run of tiny batches.
inline constexpr size_t kBatchOverheadBytes = 128;

// Raises `term`, which is that of the previous batch, to that of the register `value`.
[[nodiscard]] DecidedBatch decode_decided_batch(uint64_t number, ByteView value, uint64_t& term,
                                                wire::CausalPath path,
                                                const RegisterQueue* buffered_batches);
// For the history after `delivered_count` batches, or else for the start that `options` selects.
[[nodiscard]] Error make_retention_error(const LearnerOptions& options,
                                         std::optional<uint64_t> delivered_count);

class Learner {
 public:
  // A replica passes its `checkpointer`, which then follows the delivered history.
  Learner(MemoryClient& memory, LearnerListener& listener, const LearnerOptions& options,
          Checkpointer* checkpointer = nullptr);

  // Makes the listener's callbacks. They may call any other method, but not destroy the learner.
  TimePoint poll();
  // A paused learner delivers nothing after the current batch, in bounded memory.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // Continues after `batch_count` batches without on_restore, for a listener that has no state. It
  // also ends an error.
  void resume_at(uint64_t batch_count) {
    state_ = State::kFollowing;
    delivered_count_ = batch_count;
  }
  // Delivers nothing until the nodes have shown `last_batch`, which the listener has from an
  // earlier process. The listener gets kCorrupt if they hold another batch there.
  void require_batch(const BatchFingerprint& last_batch) {
    last_batch_ = last_batch;
    is_check_due_ = true;
  }
  // False while the nodes may hold another history than the delivered one.
  [[nodiscard]] bool is_history_checked() const { return !is_check_due_; }
  void set_may_skip_ahead(bool may_skip_ahead) { options_.may_skip_ahead = may_skip_ahead; }

  // Starts a fresh read at the next poll and returns its identifier, which ascends from 1.
  uint64_t start_barrier() { return barrier_.start_barrier(); }
  // Whether every batch decided anywhere before that start_barrier call has been delivered.
  [[nodiscard]] bool has_passed_barrier(uint64_t barrier) const {
    return barrier_.has_passed(barrier);
  }

  // False while the learner reads a checkpoint, and after an error.
  [[nodiscard]] bool is_following() const { return state_ == State::kFollowing; }
  [[nodiscard]] uint64_t get_delivered_count() const { return delivered_count_; }
  // DecidedBatch::term of the last delivered batch.
  [[nodiscard]] uint64_t get_delivered_term() const { return term_; }
  // Batches known to be decided and not yet delivered.
  [[nodiscard]] uint64_t get_lag_batches() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  enum class State : uint8_t { kStarting, kFollowing, kSkipping, kFailed };

  struct NextBatch {
    ByteView value;
    wire::CausalPath path;
    const RegisterQueue* buffered_batches = nullptr;
  };

  struct HistoryCheck {
    // The buffer of `history_reader_` can be from the earlier nodes.
    HistoryReader reader;
    TimePoint warning_time;
  };

  void poll_checkpoint();
  // Returns false if the poll's budget ran out.
  bool deliver_batches();
  // Returns false while delivery must wait.
  [[nodiscard]] bool poll_history_check();
  // The batch that follows `batch_count` others.
  [[nodiscard]] std::optional<NextBatch> read_from_log(uint64_t batch_count);
  [[nodiscard]] std::optional<NextBatch> read_from_history();
  [[nodiscard]] bool is_far_behind() const;
  void deliver_batch(const NextBatch& next);
  void fail_out_of_retention();

  MemoryClient& memory_;
  LearnerListener& listener_;
  LearnerOptions options_;
  Checkpointer* checkpointer_;
  LogReader log_reader_;
  HistoryReader history_reader_;
  ReadBarrier barrier_;

  State state_ = State::kStarting;
  bool is_paused_ = false;
  uint64_t delivered_count_ = 0;
  uint64_t term_ = 0;
  std::optional<BatchFingerprint> last_batch_;
  bool is_check_due_ = false;
  std::optional<HistoryCheck> check_;

  uint64_t history_batch_count_ = 0;
  uint64_t restore_count_ = 0;
};

}  // namespace fenceline::learner
