// A replica's timeouts. All scale by one factor, so the abort timeout stays the same fraction of
// the leader timeout, and an abort completes before followers suspect the leader.
//
// Invariant: the factor doubles on a failure and halves only after sustained progress with a wide
// margin, or once the slow round trips that raised it have ended. Slow progress never raises it, so
// a leader cannot increase it gradually. While decisions form a dense stream, a shorter silence
// already shows a failure, and the timeouts are 1/5 to 2/5 of the configured ones. Thread: the core
// thread.
#pragma once

#include "config/cluster_config.h"
#include "consensus/timeouts.h"

namespace fenceline::consensus {

class AdaptiveTimeouts {
 public:
  explicit AdaptiveTimeouts(const config::Tuning& tuning, uint32_t max_byzantine_replicas = 2)
      : min_leader_timeout_(tuning.leader_timeout),
        min_abort_timeout_(tuning.abort_timeout),
        max_leader_timeout_(2 * kMaxLeaderTimeout / std::max(max_byzantine_replicas, 2U)) {}

  // A term timed out.
  void record_failure();
  // A memory round trip took longer than the timeouts allow for.
  void record_slow_round_trip();
  // A leader was silent although a memory round trip took only `round_trip`. Reverts the doublings
  // of record_slow_round_trip, as far as `round_trip` allows and down to a factor of 2.
  void revert_slow_round_trips(Duration round_trip);
  // The previous leader was silent for `silence`. If a second such term would exceed
  // kMaxTimeoutSum, this term gets short timeouts until it fails or has decided for kShrinkPeriod.
  void on_term_change(Duration silence);
  // A decision arrived.
  void record_progress(TimePoint now);

  [[nodiscard]] Duration get_leader_timeout() const { return scale_timeout(min_leader_timeout_); }
  [[nodiscard]] Duration get_abort_timeout() const { return scale_timeout(min_abort_timeout_); }
  // For heartbeats and lazy echoes. It does not adapt, since the receivers' factors may be lower.
  [[nodiscard]] Duration get_heartbeat_interval() const;
  // The time to the next heartbeat if the last two writes were `last_gap` apart. It rises in steps
  // when a dense stream ends, so that the followers' timeouts rise ahead of it.
  [[nodiscard]] Duration get_heartbeat_delay(Duration last_gap) const;
  // How long the echoes of a working follower may trail the decisions. It does not adapt either.
  [[nodiscard]] Duration get_echo_timeout() const;
  // The initial duration of an OpeningBudget.
  [[nodiscard]] Duration get_opening_budget() const;

 private:
  struct Period {
    TimePoint start;
    TimePoint last_progress;
    Duration longest_gap{};
  };

  [[nodiscard]] Duration scale_timeout(Duration timeout) const;

  Duration min_leader_timeout_;
  Duration min_abort_timeout_;
  Duration max_leader_timeout_;
  int64_t factor_ = 1;
  // See on_term_change.
  int64_t max_factor_ = INT64_MAX;
  // The doublings of `factor_` that slow round trips caused.
  int slow_round_trip_count_ = 0;
  // The longest gap of the last whole period and the time since, if the stream is dense: that gap
  // is below half a heartbeat interval.
  std::optional<Duration> dense_stream_gap_;
  // The end of the last gap that was too long for a dense stream.
  TimePoint last_long_gap_time_;
  std::optional<Period> period_;
};

// How long a fast quorum must keep up before the leader returns to the fast path. The duration
// doubles when the fast path fails again soon after a return.
class HoldDown {
 public:
  // Every replica records the path of each decision, so the duration survives a leader change.
  void record_path(bool is_fast, TimePoint now);
  // Zero before the first abort.
  [[nodiscard]] Duration get_duration() const { return duration_; }

 private:
  bool is_fast_ = false;
  Duration duration_{};
  std::optional<TimePoint> return_time_;
};

}  // namespace fenceline::consensus
