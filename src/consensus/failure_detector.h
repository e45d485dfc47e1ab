// Decides when the current leader has timed out.
//
// Invariant: only time during which a memory majority was demonstrably responsive counts against
// the leader. Each half of the timeout ends with a fresh read; if that read is slow, the delay was
// the memory nodes', the network's or this process's own, and the timeout starts again.
// Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"
#include "learner/fresh_read.h"

namespace fenceline::consensus {

class FailureDetector {
 public:
  explicit FailureDetector(ReplicaContext& context) : context_(context) {}

  void on_term_change();
  void restart_timeout();
  TimePoint poll();

  // It turns false again when the leader recovers.
  [[nodiscard]] bool has_timed_out() const {
    return completed_stage_count_ == kStageCount && context_.host.get_time() >= stage_start_;
  }
  [[nodiscard]] std::optional<TimePoint> get_last_decision_time() const {
    return last_decision_time_;
  }
  [[nodiscard]] uint64_t get_discarded_timeout_count() const { return discarded_timeout_count_; }

 private:
  static constexpr int kStageCount = 2;

  // Whether a decision arrived or the leader copied more of its tail.
  [[nodiscard]] bool poll_progress();
  [[nodiscard]] memory::LogPrefix find_copied_tail() const;
  void poll_probe(Duration stage_duration);

  ReplicaContext& context_;
  // The highest copied prefix, and the time until which its growth counts as progress.
  memory::LogPrefix copied_;
  TimePoint copy_deadline_;
  memory::LogPrefix decided_;
  std::optional<TimePoint> last_decision_time_;
  TimePoint term_start_;

  int completed_stage_count_ = 0;
  TimePoint stage_start_;
  std::optional<FreshRead> probe_;
  // Unset if the probe has had to wait for a majority to connect.
  std::optional<TimePoint> probe_start_;
  uint64_t discarded_timeout_count_ = 0;
};

}  // namespace fenceline::consensus
