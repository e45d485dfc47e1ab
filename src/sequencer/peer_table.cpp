#include "sequencer/peer_table.h"

namespace fenceline::sequencer {
namespace {

// One late status must not stop the leader.
constexpr int kIntervalsPerStatusExpiry = 3;

}  // namespace

void PeerTable::on_link_up(wire::LinkId link, ReplicaId replica, bool is_outgoing) {
  Peer& peer = peers_[replica.value];
  (is_outgoing ? peer.outgoing_link : peer.incoming_link) = link;
  if (status_) {
    context_.host.send(link, *status_);
  }
}

void PeerTable::on_link_down(wire::LinkId link, ReplicaId replica) {
  Peer& peer = peers_[replica.value];
  if (peer.status_link == link) {
    peer.status_expiry = TimePoint::min();
  }
  for (wire::LinkId* known_link : {&peer.outgoing_link, &peer.incoming_link}) {
    if (*known_link == link) {
      *known_link = {};
    }
  }
  // The peer discards a status that came on `link`.
  if (status_) {
    context_.host.send(get_request_link(replica), *status_);
  }
}

void PeerTable::on_status(wire::LinkId link, ReplicaId replica, const PeerStatus& status) {
  Peer& peer = peers_[replica.value];
  peer.status_link = link;
  peer.status_expiry = context_.host.get_time() + kIntervalsPerStatusExpiry * kStatusInterval;
  peer.capacity = status.capacity;
}

wire::LinkId PeerTable::get_request_link(ReplicaId replica) const {
  const Peer& peer = peers_[replica.value];
  return peer.outgoing_link.value != 0 ? peer.outgoing_link : peer.incoming_link;
}

wire::LinkId PeerTable::get_reply_link(ReplicaId replica) const {
  const Peer& peer = peers_[replica.value];
  return peer.incoming_link.value != 0 ? peer.incoming_link : peer.outgoing_link;
}

bool PeerTable::has_witness_quorum() const {
  return std::ranges::count_if(peers_, [this](const Peer& peer) { return is_running(peer); }) >=
         context_.config.get_quorums().witness;
}

ClientCapacity PeerTable::get_capacity(ReplicaId replica) const {
  const Peer& peer = peers_[replica.value];
  return is_running(peer) ? peer.capacity : ClientCapacity::kNone;
}

std::optional<ClockStatement> PeerTable::publish_status(uint64_t applied_batch_count,
                                                        Duration lease_time,
                                                        ClientCapacity capacity) {
  const TimePoint now = context_.host.get_time();
  const WallTime wall_time = context_.host.get_wall_time();
  if (status_ && now < next_status_time_ && capacity == status_->capacity &&
      std::chrono::abs(wall_time - status_->clock.time) < kStatusInterval) {
    return std::nullopt;
  }
  next_status_time_ = now + kStatusInterval;
  status_ = PeerStatus{context_.get_signer().sign_clock(applied_batch_count, wall_time, lease_time),
                       context_.state.get_entry_count(), capacity};
  on_status({}, context_.self, *status_);
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    context_.host.send(get_reply_link(replica), *status_);
  }
  return status_->clock;
}

}  // namespace fenceline::sequencer
