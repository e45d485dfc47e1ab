// When a client started. It is the only evidence against an opening by a process that was paused
// before its first status, and whose orders have no numbers that would expose a repetition. No such
// evidence is conclusive, so it only ever refuses an opening.
//
// A session that is older than the client is a predecessor's, whatever the wall clocks show.
// Otherwise it is a successor's if the replicas' clock or the hosts' clocks say so: superseding a
// successor can repeat orders, whereas yielding to a predecessor costs a new connection.
//
// A replica that lags understates a session's age, but each quorum has one that acknowledged the
// opening. So the highest stated age, which a liar can raise, also identifies a predecessor if the
// hosts' clocks agree with it.
//
// Each status bounds the start on the replicas' clock: it is a stated time minus the client's age
// at the statement. The host's clock selects a value within the bounds. They include those of a
// correct replica, so liars cannot shift a correct value.
//
// The start is also the only evidence that a client's orders are older than the end of a suspension
// of which it saw nothing. Thread: the core's.
#pragma once

#include <algorithm>

#include "client/session/session_nonce.h"
#include "client/timeouts.h"
#include "session/client_protocol.h"
#include "session/queries.h"

namespace fenceline::client {

// A client's start, relative to the end of its last suspension.
enum class StartOrder : uint8_t { kBeforeResumption, kUnknown, kAfterResumption };

class StartTime {
 public:
  explicit StartTime(const wire::Host& host)
      : host_(host),
        uptime_(host.get_uptime()),
        local_wall_time_(host.get_wall_time()),
        time_(local_wall_time_) {}

  // The client's orders are `duration` older than this object. It must precede record_status.
  void backdate_start(Duration duration) {
    uptime_ -= duration;
    local_wall_time_ -= duration;
    time_ -= duration;
  }

  [[nodiscard]] Duration get_age() const { return get_age(host_.get_uptime()); }
  [[nodiscard]] Duration get_age(Duration uptime) const { return uptime - uptime_; }

  // A quorum has stated times from `min_time` to `max_time`, and ages of the latest session up to
  // `max_session_age` and of the resumption up to `max_resumption_age`, to a query that began when
  // get_age returned `query_age`.
  void record_status(Duration query_age, WallTime min_time, WallTime max_time,
                     Duration max_session_age, Duration max_resumption_age = {}) {
    ++status_count_;
    latency_ = get_age() - query_age;
    can_session_be_older_ = max_session_age > query_age;
    can_resumption_be_older_ = max_resumption_age > query_age;
    lower_bound_ = std::max(min_time, WallTime{}) - get_age();
    upper_bound_ = std::max(max_time, WallTime{}) - query_age;
    time_ = std::min(std::max(time_, lower_bound_), upper_bound_);
  }

  // Whether a faster status could change the result of is_successor or compare_with_resumption, or
  // correct a wrong clock.
  [[nodiscard]] bool needs_another_status(const session::ClientStatus& status) const {
    const OpeningTime other = get_opening_time(status.session_nonce);
    const bool is_time_uncertain = other.time > std::max(lower_bound_, time_ - latency_) &&
                                   other.time < std::min(upper_bound_, time_ + latency_);
    const bool is_age_uncertain = can_session_be_older_ && is_later(other);
    const bool is_order_uncertain =
        status.min_session_age <= get_age() && (is_time_uncertain || is_age_uncertain);
    // An outage delays a status before the replicas state their clocks, so it leaves a correct
    // clock near the lower bound, and hides a fast one below the upper bound.
    const bool is_clock_suspect =
        time_ != local_wall_time_ || time_ - lower_bound_ > timeouts::kMaxPreciseStatusLatency;
    const bool is_imprecise = is_clock_suspect && latency_ > timeouts::kMaxPreciseStatusLatency;
    const bool is_resumption_uncertain =
        can_resumption_be_older_ &&
        compare_with_resumption(status, /*has_orders=*/true) == StartOrder::kUnknown;
    return status_count_ < kMaxStatusCount &&
           (is_order_uncertain || is_imprecise || is_resumption_uncertain);
  }

  // Whether the clocks date the client of the latest session after this one. A time in the future
  // does not count, so that it cannot block the identifier.
  [[nodiscard]] bool is_successor(const session::ClientStatus& status) const {
    const OpeningTime other = get_opening_time(status.session_nonce);
    const bool is_predecessor = status.min_session_age > get_age() ||
                                (can_session_be_older_ && other.time <= get_host_start_time(other));
    return !is_predecessor && is_later(other);
  }

  // Whether the latest session is open, and both the replicas' clock and the hosts' clocks date its
  // client after this one.
  [[nodiscard]] bool is_confirmed_successor(const session::ClientStatus& status) const {
    const OpeningTime other = get_opening_time(status.session_nonce);
    return status.is_session_open && is_successor(status) && is_in_lifetime(other.time, time_) &&
           is_in_lifetime(other.time, get_host_start_time(other));
  }

  // The lowest stated age can prove a later start. No age proves an earlier one, since a replica
  // that lags, restarts or lies understates it. Within its largest error, the resumption's
  // timestamp counts only against a client with waiting orders, and only if no age contradicts it.
  [[nodiscard]] StartOrder compare_with_resumption(const session::ClientStatus& status,
                                                   bool has_orders) const {
    if (status.resumption_time == WallTime{} || status.min_resumption_age > get_age() ||
        time_ - session::kMaxClockLag > status.resumption_time) {
      return StartOrder::kAfterResumption;
    }
    const Duration max_error =
        has_orders && !can_resumption_be_older_ ? Duration::zero() : session::kMaxClockLag;
    return time_ + max_error < status.resumption_time ? StartOrder::kBeforeResumption
                                                      : StartOrder::kUnknown;
  }

  // The time for the nonce.
  [[nodiscard]] OpeningTime get_time() const {
    const auto offset = std::chrono::floor<std::chrono::milliseconds>(local_wall_time_ - time_);
    return {time_, static_cast<int32_t>(std::clamp<int64_t>(offset.count(), INT32_MIN, INT32_MAX))};
  }

 private:
  static constexpr uint64_t kMaxStatusCount = 3;

  // The start by the host's clock, shifted by the same offset as `other.time`.
  [[nodiscard]] WallTime get_host_start_time(OpeningTime other) const {
    return local_wall_time_ - std::chrono::milliseconds(other.host_offset_ms);
  }

  [[nodiscard]] bool is_in_lifetime(WallTime time, WallTime start_time) const {
    return time > start_time && time <= start_time + get_age();
  }

  [[nodiscard]] bool is_later(OpeningTime other) const {
    return is_in_lifetime(other.time, time_) ||
           is_in_lifetime(other.time, get_host_start_time(other));
  }

  const wire::Host& host_;
  Duration uptime_;
  WallTime local_wall_time_;
  WallTime time_;
  uint64_t status_count_ = 0;
  // These five are of the last status.
  bool can_session_be_older_ = false;
  bool can_resumption_be_older_ = false;
  Duration latency_{};
  WallTime lower_bound_;
  WallTime upper_bound_;
};

}  // namespace fenceline::client
