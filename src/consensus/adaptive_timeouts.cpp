#include "consensus/adaptive_timeouts.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace fenceline::consensus {
namespace {

// After halving, the leader timeout is at least this multiple of the period's longest gap.
constexpr int kShrinkMargin = 3;
// An opening takes five round trips.
constexpr int kRoundTripsPerTimeout = 5 * kShrinkMargin;
constexpr int kHeartbeatsPerTimeout = 5;
// In a dense stream the leader timeout is this multiple of the longest gap, and at least one
// heartbeat interval.
constexpr int kDenseStreamMargin = 4;
// A lazy echo waits for its interval, then for the write that makes it durable, then for a sample.
constexpr int kHeartbeatsPerEcho = 3;

}  // namespace

void AdaptiveTimeouts::record_failure() {
  max_factor_ = INT64_MAX;
  if (!std::exchange(dense_stream_gap_, std::nullopt) &&
      2 * get_leader_timeout() <= max_leader_timeout_) {
    factor_ *= 2;
    FENCELINE_CHECK(get_leader_timeout() <= max_leader_timeout_);
  }
  period_.reset();
}

void AdaptiveTimeouts::record_slow_round_trip() {
  const int64_t previous_factor = factor_;
  record_failure();
  slow_round_trip_count_ += factor_ > previous_factor ? 1 : 0;
}

void AdaptiveTimeouts::revert_slow_round_trips(Duration round_trip) {
  for (; slow_round_trip_count_ > 0 && factor_ > 2 &&
         round_trip * kRoundTripsPerTimeout <= get_leader_timeout() / 2;
       --slow_round_trip_count_) {
    factor_ /= 2;
  }
}

void AdaptiveTimeouts::on_term_change(Duration silence) {
  max_factor_ = INT64_MAX;
  // A short term is followed by a full one, in case a correct leader needs that.
  if (silence > 2 * kShortLeaderTimeout && silence + get_leader_timeout() > kMaxTimeoutSum) {
    max_factor_ = std::max<int64_t>(kShortLeaderTimeout / min_leader_timeout_, 1);
  }
}

void AdaptiveTimeouts::record_progress(TimePoint now) {
  if (!period_) {
    period_ = Period{now, now};
    last_long_gap_time_ = now;
  }
  if (2 * (now - period_->last_progress) >= get_heartbeat_interval()) {
    last_long_gap_time_ = now;
  }
  period_->longest_gap = std::max(period_->longest_gap, now - period_->last_progress);
  period_->last_progress = now;
  const bool has_gap = 2 * period_->longest_gap >= get_heartbeat_interval();
  if (dense_stream_gap_) {
    dense_stream_gap_ =
        has_gap ? std::nullopt : std::optional(std::max(*dense_stream_gap_, period_->longest_gap));
  }
  if (now - period_->start < kShrinkPeriod) {
    return;
  }
  max_factor_ = INT64_MAX;
  dense_stream_gap_ = factor_ == 1 && !has_gap ? std::optional(period_->longest_gap) : std::nullopt;
  if (factor_ > 1 && period_->longest_gap * kShrinkMargin <= get_leader_timeout() / 2) {
    factor_ /= 2;
    slow_round_trip_count_ = std::max(slow_round_trip_count_ - 1, 0);
    FENCELINE_CHECK(get_leader_timeout() >= min_leader_timeout_);
  }
  period_ = Period{now, now};
}

Duration AdaptiveTimeouts::get_heartbeat_interval() const {
  return std::max(min_leader_timeout_ / kHeartbeatsPerTimeout, kMinHeartbeatInterval);
}

Duration AdaptiveTimeouts::get_heartbeat_delay(Duration last_gap) const {
  const Duration interval = get_heartbeat_interval();
  // The followers need a whole period to find the stream dense.
  if (!period_ || period_->last_progress - last_long_gap_time_ < kShrinkPeriod / 2) {
    return interval;
  }
  return std::clamp(2 * std::min(last_gap, interval), interval / kDenseStreamMargin, interval);
}

Duration AdaptiveTimeouts::scale_timeout(Duration timeout) const {
  if (!dense_stream_gap_) {
    return timeout * std::min(factor_, max_factor_);
  }
  const Duration leader_timeout =
      std::clamp(kDenseStreamMargin * *dense_stream_gap_,
                 min_leader_timeout_ / kHeartbeatsPerTimeout, min_leader_timeout_);
  return std::chrono::round<Duration>(std::chrono::duration<double>(timeout) / min_leader_timeout_ *
                                      leader_timeout);
}

Duration AdaptiveTimeouts::get_echo_timeout() const {
  return kMinEchoTimeout + kHeartbeatsPerEcho * get_heartbeat_interval();
}

// With the default tuning, a term that uses it is no longer than one at the highest timeout.
Duration AdaptiveTimeouts::get_opening_budget() const {
  const int64_t scale = std::max<int64_t>(min_leader_timeout_ / config::Tuning().leader_timeout, 1);
  return max_leader_timeout_ * scale;
}

void HoldDown::record_path(bool is_fast, TimePoint now) {
  if (std::exchange(is_fast_, is_fast) == is_fast) {
    return;
  }
  if (is_fast) {
    return_time_ = now;
    return;
  }
  const bool is_flapping = return_time_ && now < *return_time_ + kHoldDownResetPeriod;
  duration_ = is_flapping ? std::clamp(2 * duration_, kMinHoldDown, kMaxHoldDown) : kMinHoldDown;
}

}  // namespace fenceline::consensus
