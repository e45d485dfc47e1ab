// Every timeout and interval of a Client, with its reason. The protocol's own limits, which the
// replicas share, are in session/ and config/. Constants and pure functions, for any thread.
#pragma once

#include "base/time.h"

namespace fenceline::client::timeouts {

// ---- Links ----

// The wait for a handshake before the next replica is dialed too, and the wait before a replica
// that failed is dialed again. It covers a handshake over 100 ms of round trip, and two replicas
// that drop packets cost 1 s.
inline constexpr Duration kDialInterval = std::chrono::milliseconds(500);
// A link that cannot carry one round trip in twice the time for a handshake is replaced. It also
// applies to a request on a shared connection, whose idle channels would keep it open.
inline constexpr Duration kLinkSilence = 2 * kDialInterval;
// A link with a longer round trip cannot keep a lease, and its replacement still comes in time.
inline constexpr Duration kLeaseLinkSilence = std::chrono::seconds(5);

// ---- Rebalancing ----

// The difference in latency that is worth a move, and so the most that a lying ingress can add to
// a client's median. It exceeds a durable write, which an order needs and a probe does not.
inline constexpr Duration kLatencyMargin = std::chrono::milliseconds(8);
// The window of a median latency. It is long enough that a failover does not shift the median, and
// short enough that a client leaves two slow liars in a row within 5 s.
inline constexpr Duration kLatencyWindow = std::chrono::seconds(1);
// The least delay of a rebalancing that is not urgent. Its jitter spreads the clients' handshakes.
inline constexpr Duration kRebalanceDelay = kLatencyWindow / 2;
// After a change of ingress and a further timeout, a client rebalances between these two delays.
// All clients of a failed replica then need a handshake, for their new standby link.
inline constexpr Duration kMinPostponement = kRebalanceDelay / 2;
inline constexpr Duration kMaxPostponement = 3 * kRebalanceDelay;
// A stay at a slow liar lasts 1 to 2 s, so the liar gets too few orders to shift a median. The
// duration doubles with each repetition.
inline constexpr Duration kMinAvoidance = std::chrono::seconds(10);
inline constexpr Duration kMaxAvoidance = 64 * kMinAvoidance;
// A hint is not urgent, and its handshake may queue behind those of all other clients.
inline constexpr Duration kHintedDial = kMinAvoidance / 2;
// A measured latency expires soon, since a lying leader or a burst may have caused it.
inline constexpr Duration kMinLatencyLifetime = 2 * kLatencyWindow;

// ---- Orders and sessions ----

// An entry is overdue this long after twice the last latency. A slow sync stays below it.
inline constexpr Duration kOverdueMargin = std::chrono::milliseconds(3);
// The longest that an order waits for an overdue entry. It stays below a retransmission's delay.
inline constexpr Duration kMaxOverdueInterval = std::chrono::milliseconds(40);
// The search for expired orders scans every order, so it runs at most this often.
inline constexpr Duration kMinExpiryInterval = std::chrono::milliseconds(1);
// An older backlog causes back-pressure. What an outage of any length adds to the queues then
// drains within 5 s, even if the cluster has only 40% to spare. A failover is shorter.
inline constexpr Duration kMaxBacklogAge = std::chrono::seconds(2);
// A status with a higher latency dates the client's start too coarsely, so it is queried again.
inline constexpr Duration kMaxPreciseStatusLatency = std::chrono::milliseconds(100);

// ---- Fractions and multiples of tuning.ingress_timeout, 500 ms by default ----

// With its doubling, it allows three attempts at each ingress.
constexpr Duration get_min_retransmission_delay(Duration ingress_timeout) {
  return ingress_timeout / 10;
}
// These two bound the latency from which the next retransmission delay derives. Even after an
// outage or a replay, a lost request is then resent before the ingress times out.
constexpr Duration get_max_entry_latency(Duration ingress_timeout) { return ingress_timeout / 4; }
constexpr Duration get_max_query_latency(Duration ingress_timeout) { return ingress_timeout / 8; }
// How long before a check of the ingress the LatencyProbe starts, so that its replies count.
constexpr Duration get_probe_lead_time(Duration ingress_timeout) { return ingress_timeout / 4; }
// How long before a check the link's send progress is sampled. Prompt requests need no sample.
constexpr Duration get_congestion_lead_time(Duration ingress_timeout) {
  return ingress_timeout / 2;
}
// For how long arriving bytes excuse an unanswered read. A liar can send bytes too.
constexpr Duration get_max_receive_time(Duration ingress_timeout) { return 3 * ingress_timeout; }

}  // namespace fenceline::client::timeouts
