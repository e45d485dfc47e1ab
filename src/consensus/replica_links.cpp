#include "consensus/replica_links.h"

#include "consensus/replica_protocol.h"

namespace fenceline::consensus {

ReplicaLinks::ReplicaLinks(const learner::RemoteMemory& memory, ReplicaId self)
    : memory_(memory), self_(self) {
  dial_replicas();
}

void ReplicaLinks::on_link_up(wire::LinkId link, Principal peer, bool is_outgoing) {
  if (peer.role != Role::kReplica) {
    peers_[link] = {peer};
    return;
  }
  peers_[link] = {peer, memory_.get_membership().get_node(peer).key};
  if (has_resigned_) {
    memory_.get_host().send(link, Resignation{});
  }
  if (candidacy_term_) {
    memory_.get_host().send(link, Candidacy{*candidacy_term_});
  }
  if (is_outgoing) {
    outgoing_links_[peer.index] = link;
    if (const auto message = memory_.get_membership().list_moves(); !message.moves.empty()) {
      memory_.get_host().send(link, message);
    }
  } else {
    close_excess_link(peer);
  }
}

void ReplicaLinks::close_excess_link(Principal replica) {
  const auto is_incoming = [&](const auto& entry) {
    return entry.second.principal == replica && entry.first != outgoing_links_[replica.index];
  };
  if (std::ranges::count_if(peers_, is_incoming) > kMaxIncomingLinks) {
    const auto oldest = std::ranges::find_if(peers_, is_incoming);
    memory_.get_host().close_link(oldest->first);
    peers_.erase(oldest);
  }
}

std::optional<ReplicaId> ReplicaLinks::on_link_down(wire::LinkId link) {
  const std::optional<Principal> peer = find_peer(link);
  peers_.erase(link);
  if (!peer || peer->role != Role::kReplica || outgoing_links_[peer->index] != link) {
    return std::nullopt;
  }
  outgoing_links_[peer->index].reset();
  return ReplicaId{peer->index};
}

void ReplicaLinks::poll() {
  const learner::Membership& membership = memory_.get_membership();
  if (membership_version_ == membership.get_version()) {
    return;
  }
  membership_version_ = membership.get_version();
  for (const auto& [link, peer] : peers_) {
    if (peer.principal.role == Role::kReplica &&
        peer.key != membership.get_node(peer.principal).key) {
      memory_.get_host().close_link(link);
    }
  }
  dial_replicas();
  send_to_all(membership.list_moves());
}

std::optional<Principal> ReplicaLinks::find_peer(wire::LinkId link) const {
  const auto found = peers_.find(link);
  return found == peers_.end() ? std::nullopt : std::optional(found->second.principal);
}

void ReplicaLinks::send_resignation() {
  has_resigned_ = true;
  send_to_all(Resignation{});
  send_on_incoming_links(Resignation{});
}

bool ReplicaLinks::has_resigned(ReplicaId replica) const {
  if (replica == self_) {
    return has_resigned_;
  }
  if (const std::optional<wire::LinkId> link = get_link(replica)) {
    return peers_.at(*link).has_resigned;
  }
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    return entry.second.principal == to_principal(replica) && entry.second.has_resigned;
  });
}

learner::NodeSet ReplicaLinks::get_available_replicas() const {
  learner::NodeSet available;
  for (ReplicaId replica; replica.value < outgoing_links_.size(); ++replica.value) {
    available[replica.value] = (replica == self_ || get_link(replica)) && !has_resigned(replica);
  }
  return available;
}

void ReplicaLinks::send_candidacy(uint64_t term) {
  candidacy_term_ = term;
  send_to_all(Candidacy{term});
  send_on_incoming_links(Candidacy{term});
}

learner::NodeSet ReplicaLinks::get_candidates(uint64_t min_term) const {
  learner::NodeSet candidates;
  for (const auto& [link, peer] : peers_) {
    if (peer.candidacy_term >= min_term) {
      candidates.set(peer.principal.index);
    }
  }
  candidates[self_.value] = candidacy_term_ >= min_term;
  return candidates & get_available_replicas();
}

void ReplicaLinks::dial_replicas() {
  for (uint32_t index = 0; index < memory_.get_config().get_replica_count(); ++index) {
    if (index != self_.value) {
      const Principal peer = to_principal(ReplicaId{index});
      const config::NodeConfig& target = memory_.get_membership().get_node(peer);
      memory_.get_host().connect(peer, target.get_address(), target.key);
    }
  }
}

}  // namespace fenceline::consensus
