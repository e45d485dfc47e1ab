// Tells a replica to wait after an outage, or in a new log, until clock statements have brought the
// log's time up to date. Orders would otherwise be dated at the outage's start. A waiting replica
// neither submits, proposes nor acknowledges bundles, so a lying leader cannot skip the wait.
//
// Invariant: the wait outlasts the deposition of f leaders that withhold statements. It is bounded,
// and a wrong clock alone starts none, so wrong clocks do not stop trading.
// Thread: the core thread.
#pragma once

#include "sequencer/peer_table.h"

namespace fenceline::sequencer {

class ClockRecovery {
 public:
  // The statements of stopped replicas may have to expire first, and a vote against a leader that
  // withholds statements takes five leader timeouts.
  explicit ClockRecovery(const config::ClusterConfig& config)
      : max_wait_per_term_(std::max(session::kStatementLifetime + 3 * kStatusInterval,
                                    6 * config.tuning.leader_timeout)),
        max_restart_count_(config.max_byzantine_replicas) {}

  // This replica has applied a recent batch or heartbeat, and a witness quorum is running.
  // The log's time trails the local wall clock by `lag`.
  void record_service(TimePoint now, Duration lag) {
    if (lag < 2 * kStatusInterval) {
      deadline_ = now;
    } else if (is_interrupted(now)) {
      deadline_ = now + max_wait_per_term_;
      restart_count_ = 0;
    }
    last_service_time_ = now;
  }

  void on_term_change(TimePoint now) {
    if (now < deadline_ && restart_count_++ < max_restart_count_) {
      deadline_ = now + max_wait_per_term_;
    }
  }

  [[nodiscard]] bool should_wait(TimePoint now, Duration lag) const {
    return lag > session::kMaxClockLag && (is_interrupted(now) || now < deadline_);
  }

 private:
  [[nodiscard]] bool is_interrupted(TimePoint now) const {
    return now > last_service_time_ + session::kMaxClockLead;
  }

  Duration max_wait_per_term_;
  uint32_t max_restart_count_;
  uint32_t restart_count_ = 0;
  TimePoint last_service_time_ = TimePoint::min();
  TimePoint deadline_;
};

}  // namespace fenceline::sequencer
