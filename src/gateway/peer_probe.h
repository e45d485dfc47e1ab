// Tests whether the member of a login that has waited, as in a paused gateway, still has its end of
// the connection. It sends TCP keepalive probes, which the member's application does not see.
//
// Thread: any, one at a time.
#pragma once

#include "base/time.h"

namespace fenceline::gateway {

class PeerProbe {
 public:
  enum class State { kPending, kAnswered, kTimedOut };

  // Starts no probe, and is kAnswered, if the member's TCP has just sent a segment. `socket` must
  // stay open while the probe is pending.
  PeerProbe(int socket, TimePoint now);

  // A reset counts as an answer, since the socket reports it.
  [[nodiscard]] State poll_state(TimePoint now);

 private:
  int socket_;
  TimePoint start_time_;
  State state_ = State::kAnswered;
  // The socket's own TCP_KEEPIDLE.
  int idle_seconds_ = 0;
};

}  // namespace fenceline::gateway
