#include "sequencer/peer_table.h"

#include <fmt/core.h>

namespace fenceline::sequencer {
namespace {

// One late status must not stop the leader.
constexpr Duration kStatusExpiry = 3 * kStatusInterval;

uint64_t count_nanoseconds(TimePoint time) { return time.time_since_epoch().count(); }

}  // namespace

void PeerTable::on_link_up(wire::LinkId link, ReplicaId replica, bool is_outgoing) {
  Peer& peer = peers_[replica.value];
  peer.may_have_rebooted =
      !is_outgoing && (peer.may_have_rebooted || peer.incoming_link.value != 0);
  (is_outgoing ? peer.outgoing_link : peer.incoming_link) = link;
  send_status(link, peer);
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
  send_status(get_request_link(replica), peer);
}

void PeerTable::on_status(wire::LinkId link, ReplicaId replica, const PeerStatus& status) {
  Peer& peer = peers_[replica.value];
  const TimePoint now = context_.host.get_time();
  peer.status_link = link;
  peer.may_have_rebooted = peer.may_have_rebooted && link != peer.outgoing_link;
  peer.status_expiry = now + kStatusExpiry;
  peer.capacity = status.capacity;
  peer.clock_offset_ns = count_nanoseconds(status.send_time) - count_nanoseconds(now);
  peer.round_trip.reset();
  if (status.echo_time) {
    // A longer one measures a pause or a partition.
    peer.round_trip = now - std::clamp(*status.echo_time, now - kStatusExpiry, now);
    if (now - *peer.round_trip == status.echo_time) {
      clock_limiter_.record_sample(replica, status.wall_time, *status.echo_time);
    }
  }
}

void PeerTable::on_clock_statement(const session::ClockStatement& statement,
                                   TimePoint min_signing_time) {
  if (statement.replica != context_.self) {
    clock_limiter_.record_log_sample(statement.replica, statement.time, min_signing_time);
  }
}

WallTime PeerTable::get_stated_time() const {
  const WallTime wall_time = context_.host.get_wall_time();
  return context_.config.max_byzantine_replicas > 0
             ? wall_time
             : clock_limiter_.limit_time(wall_time, context_.host.get_time());
}

wire::LinkId PeerTable::get_request_link(ReplicaId replica) const {
  const Peer& peer = peers_[replica.value];
  return peer.outgoing_link.value == 0 || peer.may_have_rebooted ? get_reply_link(replica)
                                                                 : peer.outgoing_link;
}

wire::LinkId PeerTable::get_reply_link(ReplicaId replica) const {
  const Peer& peer = peers_[replica.value];
  return peer.incoming_link.value != 0 ? peer.incoming_link : peer.outgoing_link;
}

bool PeerTable::has_witness_quorum() const {
  return std::ranges::count_if(peers_, [this](const Peer& peer) { return is_running(peer); }) >=
         context_.config.get_quorums().witness;
}

bool PeerTable::has_reachable_majority() const {
  size_t count = 0;
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    count += replica == context_.self || is_reachable(replica) ? 1 : 0;
  }
  return 2 * count > peers_.size();
}

session::ReplicaMask PeerTable::get_running_replicas() const {
  session::ReplicaMask replicas = 0;
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    replicas |= is_running(peers_[replica.value]) ? session::to_mask(replica) : 0;
  }
  return replicas;
}

ClientCapacity PeerTable::get_capacity(ReplicaId replica) const {
  const Peer& peer = peers_[replica.value];
  return is_running(peer) ? peer.capacity : ClientCapacity::kNone;
}

Duration PeerTable::get_round_trip(ReplicaId leader) const {
  std::array<Duration, kMaxNodeCount> round_trips{};
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    if (const Peer& peer = peers_[replica.value]; replica != leader && is_running(peer)) {
      round_trips[replica.value] = peer.round_trip.value_or(Duration::zero());
    }
  }
  const size_t accomplice_count = std::max(context_.config.max_byzantine_replicas, 1U) - 1;
  std::ranges::sort(round_trips, std::greater());
  return round_trips[accomplice_count];
}

void PeerTable::send_status(wire::LinkId link, const Peer& peer) {
  if (!status_) {
    return;
  }
  PeerStatus status = *status_;
  status.send_time = context_.host.get_time();
  status.wall_time = context_.host.get_wall_time();
  if (is_running(peer)) {
    status.echo_time =
        TimePoint(Duration(count_nanoseconds(status.send_time) + peer.clock_offset_ns));
  }
  context_.host.send(link, status);
}

std::optional<session::ClockStatement> PeerTable::publish_status(uint64_t decided_batch_count,
                                                                 Duration lease_time,
                                                                 ClientCapacity capacity) {
  const TimePoint now = context_.host.get_time();
  const WallTime wall_time = get_stated_time();
  const bool has_new_decision = decided_batch_count > (status_ ? status_->clock.batch_count : 0);
  if (status_ && now < next_status_time_ && !(is_batch_count_repeated_ && has_new_decision) &&
      capacity == status_->capacity &&
      status_->clock.generation == context_.state.get_generation() &&
      std::chrono::abs(wall_time - status_->clock.time) < kStatusInterval) {
    return std::nullopt;
  }
  const Duration lead = context_.host.get_wall_time() - wall_time;
  if (!std::exchange(is_clock_limited_, lead > session::kMaxClockLead) && is_clock_limited_) {
    context_.host.write_log(
        wire::LogLevel::kWarning,
        fmt::format(
            "the wall clock is {} s ahead of {}, so the log follows "
            "theirs; correct it, or restart this replica if theirs were wrong",
            lead / std::chrono::seconds(1),
            clock_limiter_.has_peer_sample() ? "every other replica's" : "the memory nodes'"));
  }
  next_status_time_ = now + kStatusInterval;
  is_batch_count_repeated_ = !has_new_decision;
  status_ = PeerStatus{context_.get_signer().sign_clock(decided_batch_count, wall_time, lease_time,
                                                        context_.state.get_generation()),
                       context_.state.get_entry_count(), capacity};
  on_status({}, context_.self, *status_);
  for (ReplicaId replica; replica.value < peers_.size(); ++replica.value) {
    send_status(get_reply_link(replica), peers_[replica.value]);
  }
  return status_->clock;
}

}  // namespace fenceline::sequencer
