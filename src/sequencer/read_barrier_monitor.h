// A follower's handling of read barriers that a client had to retry: it forwards them to the
// leader, and times those of read-only clients until they are decided.
//
// Invariant: it sends at a lower rate than a correct leader accepts from one follower, so no client
// can make that leader look like a censor. Untimed barriers cannot take the tokens of timed ones.
// Limit: kMaxTimedBarriers, one per client. Further requests are ignored; the client repeats them.
// Thread: the core thread.
#pragma once

#include <map>

#include "sequencer/peer_protocol.h"
#include "sequencer/replica_context.h"
#include "sequencer/token_bucket.h"

namespace fenceline::sequencer {

class ReadBarrierMonitor {
 public:
  explicit ReadBarrierMonitor(wire::Host& host) : host_(host) {}

  // Durations are values of ProgressClock::get_time.
  void add_barrier(const ForwardedReadBarrier& barrier, Duration now);
  // Sends `barrier` if the rate limit allows, and does not time it.
  void forward_once(wire::LinkId leader_link, const ForwardedReadBarrier& barrier);
  void remove_barrier(ClientId client, const Nonce& nonce);
  void clear_barriers() { barriers_.clear(); }
  // Forwards the barriers that are due. Returns the start of the oldest, or `now` if there is none.
  Duration forward_barriers(std::optional<wire::LinkId> leader_link, Duration now);

 private:
  struct TimedBarrier {
    Nonce nonce{};
    Duration start{};
    Duration next_send{};
  };

  wire::Host& host_;
  std::map<ClientId, TimedBarrier> barriers_;
  TokenBucket timed_budget_{4 * kBarrierForwardingInterval, kMaxTimedBarriers};
  TokenBucket untimed_budget_{kBarrierForwardingInterval, kMaxTimedBarriers};
};

}  // namespace fenceline::sequencer
