// Tells a leader to withhold bundles after an outage, or in a new log, until clock statements have
// brought the log's time up to date. The orders would otherwise be dated at the outage's start.
//
// Invariant: the wait ends kMaxWait after service resumes, and a wrong clock alone starts none, so
// wrong clocks do not stop trading. Thread: the core thread.
#pragma once

#include "sequencer/peer_table.h"

namespace fenceline::sequencer {

// The log's time trails a correct clock by a status interval and the skew of the other clocks.
inline constexpr Duration kMaxClockLag = 2 * kMaxClockLead;

class ClockRecovery {
 public:
  // This replica has applied a recent batch or heartbeat, and a witness quorum is running.
  // The log's time trails the local wall clock by `lag`.
  void record_service(TimePoint now, Duration lag) {
    if (lag < 2 * kStatusInterval) {
      deadline_ = now;
    } else if (is_interrupted(now)) {
      deadline_ = now + kMaxWait;
    }
    last_service_time_ = now;
  }

  [[nodiscard]] bool should_wait(TimePoint now, Duration lag) const {
    return lag > kMaxClockLag && (is_interrupted(now) || now < deadline_);
  }

 private:
  // The statements of stopped replicas may have to expire first.
  static constexpr Duration kMaxWait = kStatementLifetime + 3 * kStatusInterval;

  [[nodiscard]] bool is_interrupted(TimePoint now) const {
    return now > last_service_time_ + kMaxClockLead;
  }

  TimePoint last_service_time_ = TimePoint::min();
  TimePoint deadline_;
};

}  // namespace fenceline::sequencer
