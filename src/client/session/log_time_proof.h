// What an acknowledgment proves about the log's time, which never decreases. A lying leader and a
// lying ingress decide an order without any correct replica, so only its client can keep it from
// being dated at the start of an outage.
//
// Invariant: an order that was accepted by get_expiry_time gets a timestamp at most kMaxBackdating
// before its acceptance. A clock that is ahead only shortens the proof's lifetime. Value types,
// usable on any thread.
#pragma once

#include <algorithm>

#include "session/client_protocol.h"

namespace fenceline::client {

inline constexpr Duration kMaxBackdating = std::chrono::seconds(5);
static_assert(kMaxBackdating > session::kMaxClockLag);

// The replicas' clock, continued on the monotonic clock. It shows a lag of the log's time that the
// host's clock hides, because it is behind or has stepped back.
class ClockBound {
 public:
  // `max_time` is the highest clock in the statuses for a query that began at `query_time`. They
  // include a correct replica's, so liars can only raise it.
  void record_status(const wire::Host& host, TimePoint query_time, WallTime max_time) {
    // The latency of a status can include an outage, so it is not added to a host's clock that is
    // already at `max_time`.
    const WallTime query_wall_time = host.get_wall_time() - (host.get_time() - query_time);
    time_ = max_time > host.get_wall_time() ? max_time : std::min(max_time, query_wall_time);
    local_time_ = query_time;
  }

  // By how much the clock at `local_time` exceeds `timestamp`, up to kMaxClockLag.
  [[nodiscard]] Duration get_lag(TimePoint local_time, WallTime timestamp) const {
    const WallTime min_time = timestamp - (local_time - local_time_);
    return std::clamp(time_, min_time, min_time + session::kMaxClockLag) - min_time;
  }

 private:
  WallTime time_;
  TimePoint local_time_;
};

struct LogTimeProof {
  // When the acknowledged entry or move was first sent, and the timestamp that it got.
  TimePoint send_time;
  WallTime timestamp;

  // A lower bound of get_expiry_time that reads no clock.
  [[nodiscard]] TimePoint get_min_expiry_time() const {
    return send_time + kMaxBackdating - session::kMaxClockLag;
  }
  [[nodiscard]] TimePoint get_expiry_time(const ClockBound& bound, const wire::Host& host) const {
    const WallTime send_wall_time = host.get_wall_time() - (host.get_time() - send_time);
    return send_time + kMaxBackdating -
           std::clamp(send_wall_time - timestamp, bound.get_lag(send_time, timestamp),
                      session::kMaxClockLag);
  }
};

}  // namespace fenceline::client
