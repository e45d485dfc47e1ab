// The sequencer's view of the other replicas: their links, and the exchange of PeerStatus.
// Thread: the core thread.
#pragma once

#include "sequencer/clock_limiter.h"
#include "sequencer/peer_protocol.h"
#include "sequencer/replica_context.h"

namespace fenceline::sequencer {

// A status carries a clock statement, so several must fit in kMaxClockLead.
inline constexpr Duration kStatusInterval = session::kMaxClockLead / 4;

class PeerTable {
 public:
  explicit PeerTable(const ReplicaContext& context)
      : context_(context), peers_(context.config.get_replica_count()) {}

  void on_link_up(wire::LinkId link, ReplicaId replica, bool is_outgoing);
  void on_link_down(wire::LinkId link, ReplicaId replica);
  void on_status(wire::LinkId link, ReplicaId replica, const PeerStatus& status);
  // The log holds `statement`, which was signed at `min_signing_time` or later.
  void on_clock_statement(const session::ClockStatement& statement, TimePoint min_signing_time);

  // Requests prefer the link that this replica dialled, and replies the one that the peer did: a
  // restarted process dials before its peers notice the restart. Both return 0 without any link.
  [[nodiscard]] wire::LinkId get_request_link(ReplicaId replica) const;
  [[nodiscard]] wire::LinkId get_reply_link(ReplicaId replica) const;

  // Whether a witness quorum, this replica included, is known to be running.
  [[nodiscard]] bool has_witness_quorum() const;
  [[nodiscard]] session::ReplicaMask get_running_replicas() const;
  [[nodiscard]] ClientCapacity get_capacity(ReplicaId replica) const;
  // Whether statuses pass in both directions.
  [[nodiscard]] bool is_reachable(ReplicaId replica) const {
    return is_running(peers_[replica.value]) && peers_[replica.value].round_trip;
  }
  // Whether this replica and the reachable ones are more than half of all.
  [[nodiscard]] bool has_reachable_majority() const;
  // The longest round trip to a follower that a lying `leader` and its accomplices cannot inflate.
  [[nodiscard]] Duration get_round_trip(ReplicaId leader) const;
  // The clock that this replica states. With f = 0, a ClockLimiter bounds it.
  [[nodiscard]] WallTime get_stated_time() const;
  [[nodiscard]] ClockLimiter& get_clock_limiter() { return clock_limiter_; }

  // Sends this replica's status if it is due, and then returns its clock statement. A step of the
  // wall clock, a change of `capacity` and the first decision after an outage make it due at once.
  [[nodiscard]] std::optional<session::ClockStatement> publish_status(uint64_t decided_batch_count,
                                                                      Duration lease_time,
                                                                      ClientCapacity capacity);
  [[nodiscard]] TimePoint get_deadline() const { return next_status_time_; }

 private:
  struct Peer {
    wire::LinkId outgoing_link;
    wire::LinkId incoming_link;
    // The peer has dialled again without closing its link, so `outgoing_link` may be half-open too.
    bool may_have_rebooted = false;
    // The last status counts until its link closes, or until `status_expiry`.
    wire::LinkId status_link;
    TimePoint status_expiry = TimePoint::min();
    ClientCapacity capacity = ClientCapacity::kNone;
    // The peer's monotonic clock minus this one's, less the delay of its last status. It wraps.
    uint64_t clock_offset_ns = 0;
    std::optional<Duration> round_trip;
  };

  void send_status(wire::LinkId link, const Peer& peer);
  [[nodiscard]] bool is_running(const Peer& peer) const {
    return context_.host.get_time() < peer.status_expiry;
  }

  const ReplicaContext& context_;
  // Indexed by replica, this one included.
  std::vector<Peer> peers_;
  std::optional<PeerStatus> status_;
  ClockLimiter clock_limiter_;
  bool is_clock_limited_ = false;
  // The log ignores the clock of `status_`, because its batch count is not new.
  bool is_batch_count_repeated_ = false;
  TimePoint next_status_time_;
};

}  // namespace fenceline::sequencer
