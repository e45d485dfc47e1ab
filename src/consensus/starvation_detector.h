// Detects that a replica sees a prefix that others may have decided, and cannot decide
// it. Missing echoes alone do not show that: their writers may be slow or down, and an abort would
// then only add load. Thread: the core thread.
#pragma once

#include "consensus/adaptive_timeouts.h"
#include "learner/memory_client.h"

namespace fenceline::consensus {

class StarvationDetector {
 public:
  StarvationDetector(const learner::MemoryClient& memory, const AdaptiveTimeouts& timeouts)
      : memory_(memory), timeouts_(timeouts) {}

  // Whether this replica should send a StarvationReport now.
  [[nodiscard]] bool poll_starvation() {
    const learner::RemoteMemory& remote = memory_.get_remote();
    if (remote.get_time() < next_check_time_) {
      return false;
    }
    next_check_time_ = remote.get_time() + timeouts_.get_echo_timeout() / 4;
    const Epoch epoch = remote.get_epoch();
    const bool is_starving =
        stored_.epoch == epoch && memory_.get_decision().position.prefix.is_before(stored_);
    // The nodes that a deciding quorum shares with any majority.
    const uint32_t node_count =
        epoch.is_fast() ? remote.get_config().get_quorums().fast_recovery : 1;
    const auto vote =
        learner::collect_stored_votes(remote.get_views(), epoch).find_longest_prefix(node_count);
    stored_ = vote ? vote->get_prefix() : memory::LogPrefix{};
    if (is_starving) {
      record_report();
    }
    return is_starving;
  }

  void record_report() {
    report_expiry_ = memory_.get_remote().get_time() + timeouts_.get_echo_timeout();
  }
  // Whether any replica, possibly a liar, has recently reported starvation.
  [[nodiscard]] bool has_report() const { return memory_.get_remote().get_time() < report_expiry_; }

 private:
  const learner::MemoryClient& memory_;
  const AdaptiveTimeouts& timeouts_;
  // What may have been decided at the last check.
  memory::LogPrefix stored_;
  TimePoint next_check_time_;
  TimePoint report_expiry_;
};

}  // namespace fenceline::consensus
