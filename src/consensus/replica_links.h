// A replica's links to the other replicas and from the operator. It dials each replica at its
// current address, tells it the known moves, and closes the links of a replaced key.
// Thread: the core thread.
#pragma once

#include <map>

#include "learner/remote_memory.h"

namespace fenceline::consensus {

class ReplicaLinks {
 public:
  // Per replica. Each link holds a descriptor and buffers, so a further one closes the oldest.
  static constexpr int kMaxIncomingLinks = 4;

  ReplicaLinks(const learner::RemoteMemory& memory, ReplicaId self);

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing);
  // Returns the replica whose outgoing link this was, if any.
  std::optional<ReplicaId> on_link_down(wire::LinkId link);
  void poll();

  [[nodiscard]] std::optional<Principal> find_peer(wire::LinkId link) const;
  [[nodiscard]] std::optional<wire::LinkId> get_link(ReplicaId replica) const {
    return outgoing_links_.at(replica.value);
  }
  template <typename Message>
  void send_to_all(const Message& message) const {
    for (const auto& link : outgoing_links_) {
      if (link) {
        memory_.get_host().send(*link, message);
      }
    }
  }
  // After a replica's host reboots, the link to it stays half-open until the transport notices,
  // while the link that it has dialed already works.
  template <typename Message>
  void send_on_incoming_links(const Message& message) const {
    for (const auto& [link, peer] : peers_) {
      if (peer.principal.role == Role::kReplica && link != outgoing_links_[peer.principal.index]) {
        memory_.get_host().send(link, message);
      }
    }
  }

  // Sends a Resignation on every current and future link to a replica.
  void send_resignation();
  void on_resignation(wire::LinkId link) { peers_.at(link).has_resigned = true; }
  // Several processes can hold one key, so a resignation ends with its link, and the process at the
  // replica's address overrides the others.
  [[nodiscard]] bool has_resigned(ReplicaId replica) const;
  // This replica and the connected ones, except those that resigned.
  [[nodiscard]] learner::NodeSet get_available_replicas() const;

  // Sends a Candidacy on every current and future link to a replica.
  void send_candidacy(uint64_t term);
  void on_candidacy(wire::LinkId link, uint64_t term) { peers_.at(link).candidacy_term = term; }
  // The available replicas that have sent a Candidacy in `min_term` or later.
  [[nodiscard]] learner::NodeSet get_candidates(uint64_t min_term) const;

 private:
  struct Peer {
    Principal principal;
    // A replica's key when the link came up.
    crypto::PublicKey key{};
    bool has_resigned = false;
    std::optional<uint64_t> candidacy_term;
  };

  void close_excess_link(Principal replica);
  void dial_replicas();

  const learner::RemoteMemory& memory_;
  ReplicaId self_;
  std::map<wire::LinkId, Peer> peers_;
  std::array<std::optional<wire::LinkId>, kMaxNodeCount> outgoing_links_;
  bool has_resigned_ = false;
  std::optional<uint64_t> candidacy_term_;
  size_t membership_version_ = 0;
};

}  // namespace fenceline::consensus
