// Decides when the current leader has timed out.
//
// Invariant: only time during which a memory majority was demonstrably responsive counts against
// the leader. Each half of the timeout ends with a fresh read; if that read is slow, the delay was
// the memory nodes', the network's or this process's own, and the timeout starts again.
// Thread: the core thread.
#pragma once

#include "consensus/opening_budget.h"
#include "learner/fresh_read.h"

namespace fenceline::consensus {

class FailureDetector {
 public:
  explicit FailureDetector(ReplicaContext& context) : context_(context), budget_(context) {}

  void on_term_change();
  void restart_timeout();
  // This replica has read, or the leader has copied, more of a tail.
  void record_opening_work() { budget_.record_work(timeout_start_); }
  TimePoint poll();

  // It turns false again when the leader recovers.
  [[nodiscard]] bool has_timed_out() const {
    return completed_stage_count_ == kStageCount && context_.host.get_time() >= get_expiry_time();
  }
  [[nodiscard]] std::optional<TimePoint> get_last_decision_time() const {
    return last_decision_time_;
  }
  [[nodiscard]] uint64_t get_discarded_timeout_count() const { return discarded_timeout_count_; }

 private:
  static constexpr int kStageCount = 2;

  // Requires that all stages are complete.
  [[nodiscard]] TimePoint get_expiry_time() const {
    return std::max(stage_start_, budget_.get_deadline());
  }
  // Whether a decision arrived.
  [[nodiscard]] bool poll_progress();
  [[nodiscard]] memory::LogPrefix find_copied_tail() const;
  // Returns kNoDeadline if this replica has not read the tail.
  [[nodiscard]] TimePoint estimate_copy_end() const;
  void poll_probe(Duration stage_duration);

  ReplicaContext& context_;
  OpeningBudget budget_;
  // The highest copied prefix.
  memory::LogPrefix copied_;
  TimePoint copy_start_;
  memory::LogPrefix decided_;
  std::optional<TimePoint> last_decision_time_;
  TimePoint term_start_;

  TimePoint timeout_start_;
  int completed_stage_count_ = 0;
  TimePoint stage_start_;
  std::optional<learner::FreshRead> probe_;
  // Unset if the probe has had to wait for a majority to connect.
  std::optional<TimePoint> probe_start_;
  // Of the last probe in this term, if it completed a stage.
  std::optional<Duration> probe_duration_;
  uint64_t discarded_timeout_count_ = 0;
};

}  // namespace fenceline::consensus
