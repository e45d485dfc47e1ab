// A follower's handling of read barriers that a client had to retry: it forwards them to the
// leader, and times those of read-only clients until they are decided.
//
// Invariant: it sends at a lower rate than a correct leader accepts from one follower, so no client
// can make that leader look like a censor. Untimed barriers cannot take the tokens of timed ones.
// Limits: kMaxTimedBarriers timers, and one barrier per client. Further clients wait in a FIFO, so
// a flood delays a barrier by at most one turn of every other client.
// Thread: the core thread.
#pragma once

#include <deque>
#include <map>

#include "sequencer/peer_protocol.h"
#include "sequencer/replica_context.h"
#include "sequencer/token_bucket.h"

namespace fenceline::sequencer {

class ReadBarrierMonitor {
 public:
  explicit ReadBarrierMonitor(wire::Host& host) : host_(host) {}

  void add_barrier(const ForwardedReadBarrier& barrier);
  // Sends `barrier` if the rate limit allows, and does not time it.
  void forward_once(wire::LinkId leader_link, const ForwardedReadBarrier& barrier);
  void remove_barrier(ClientId client, const Nonce& nonce);
  void clear_barriers();
  // Forwards the barriers that are due. Returns the start of the oldest, or `now` if there is none.
  // Durations are values of ProgressClock::get_time.
  Duration forward_barriers(std::optional<wire::LinkId> leader_link, Duration now);

 private:
  struct TimedBarrier {
    Nonce nonce{};
    Duration start{};
    Duration next_send{};
  };

  void start_timers(Duration now);

  wire::Host& host_;
  std::map<ClientId, TimedBarrier> barriers_;
  std::deque<ClientId> waiting_clients_;
  // For each of waiting_clients_. A decided barrier leaves an empty value.
  std::map<ClientId, std::optional<Nonce>> waiting_nonces_;
  TokenBucket timed_budget_{4 * kBarrierForwardingInterval, kMaxTimedBarriers};
  TokenBucket untimed_budget_{kBarrierForwardingInterval, kMaxTimedBarriers};
};

}  // namespace fenceline::sequencer
