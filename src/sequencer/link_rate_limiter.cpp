#include "sequencer/link_rate_limiter.h"

#include "sequencer/bundle_limits.h"
#include "sequencer/delay_meter.h"
#include "sequencer/peer_table.h"

namespace fenceline::sequencer {
namespace {

using Seconds = std::chrono::duration<double>;

// A ping may take this much more than kRoundTripsPerPing idle ones. A follower allows a bundle
// more of both.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(1);
constexpr int kRoundTripsPerPing = 3;
constexpr int kSamplesPerBaseRoundTrip = 256;
// Twice the periods in which the lowest rate drains five windows from a link of 1 Gbit/s.
constexpr double kMaxFutilePeriodCount = 16;
constexpr Duration kHoldDown = std::chrono::seconds(10);

}  // namespace

TimePoint LinkRateLimiter::poll() {
  const TimePoint now = memory_.get_time();
  const Duration elapsed = now - std::exchange(poll_time_, now);
  // Far below the lowest limit, none can help, and each ping would expose a lossy link to a stall.
  const bool has_relays = now < relay_time_ + 5 * kSampleDuration && now >= hold_down_end_ &&
                          now < busy_time_ + kStatusInterval;
  poll_ping(elapsed, has_relays ? 2 * kMaxQueueDelay : kStatusInterval);
  if (now >= period_start_ + kSampleDuration) {
    finish_period(has_relays);
  }
  if (!rate_) {
    budget_bytes_ = 0;
    return kNoDeadline;
  }
  const double max_bytes = *rate_ * Seconds(kMaxQueueDelay).count() + kMaxBundleBytes + kKiB;
  budget_bytes_ = std::min(budget_bytes_ + *rate_ * Seconds(elapsed).count(), max_bytes);
  return now + kMaxQueueDelay / 4;
}

void LinkRateLimiter::poll_ping(Duration elapsed, Duration interval) {
  if (ping_) {
    const Duration age = ping_->get_age();
    const Duration base = base_round_trip_.value_or(age);
    overdue_ping_time_ +=
        std::clamp(age - kRoundTripsPerPing * base - kMaxQueueDelay, Duration::zero(), elapsed);
    if (ping_->count_replies() > 0) {
      base_round_trip_ = std::min(age, base + (age - base) / kSamplesPerBaseRoundTrip);
      ping_.reset();
    }
  }
  // A ping is lost with its link.
  if (poll_time_ >= ping_time_ + (ping_ ? kStatusInterval : interval) &&
      memory_.has_active_majority()) {
    ping_.emplace(memory_, ByteView());
    ping_time_ = poll_time_;
  }
}

void LinkRateLimiter::finish_period(bool has_relays) {
  const Duration duration = poll_time_ - std::exchange(period_start_, poll_time_);
  const double decided_rate =
      static_cast<double>(std::exchange(decided_bytes_, 0)) / Seconds(duration).count();
  // Weighted by time, as a follower's lateness is: the shortest ping would miss large bursts.
  const bool has_queue = 4 * std::exchange(overdue_ping_time_, {}) > duration;
  futile_period_count_ = std::max(futile_period_count_ - 1 / kMaxFutilePeriodCount, 0.0);
  const auto min_rate =
      static_cast<double>(memory_.get_config().tuning.min_leader_bytes_per_second);
  busy_time_ = 2 * decided_rate >= min_rate ? poll_time_ : busy_time_;
  if (has_relays && has_queue) {
    const double rate = std::min(rate_.value_or(decided_rate), decided_rate) * 7 / 8;
    rate_ = std::max(rate, min_rate);
    futile_period_count_ += rate < min_rate ? 1 : 0;
    if (futile_period_count_ >= kMaxFutilePeriodCount) {
      hold_down_end_ = poll_time_ + kHoldDown;
      rate_.reset();
    }
  } else if (rate_ && *rate_ > 4 * decided_rate) {
    rate_.reset();
  } else if (rate_) {
    *rate_ *= has_relays ? 1.03 : 1.125;
  }
}

}  // namespace fenceline::sequencer
