// What an acknowledgment proves about the log's time, which never decreases. A lying leader and a
// lying ingress decide an order without any correct replica, so only its client can keep it from
// being dated at the start of an outage.
//
// Invariant: an order that was accepted by get_expiry_time gets a timestamp at most kMaxBackdating
// before its acceptance. A client's clock that is behind can add up to kMaxClockLag to that; one
// that is ahead only shortens the proof's lifetime. A value type, usable on any thread.
#pragma once

#include <algorithm>

#include "session/client_protocol.h"

namespace fenceline::client {

inline constexpr Duration kMaxBackdating = std::chrono::seconds(5);
static_assert(kMaxBackdating > sequencer::kMaxClockLag);

struct LogTimeProof {
  // When the acknowledged entry or move was first sent, and the timestamp that it got.
  TimePoint send_time;
  WallTime timestamp;

  [[nodiscard]] TimePoint get_expiry_time(const wire::Host& host) const {
    const WallTime send_wall_time = host.get_wall_time() - (host.get_time() - send_time);
    return send_time + kMaxBackdating -
           std::clamp(send_wall_time - timestamp, Duration::zero(), sequencer::kMaxClockLag);
  }
};

}  // namespace fenceline::client
