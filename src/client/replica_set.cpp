#include "client/replica_set.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "config/config_signatures.h"
#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using sequencer::ReplicaMask;
using sequencer::to_mask;

// Without standby connections, a link to a follower closes this long after its last use.
constexpr Duration kIdleLinkTimeout = std::chrono::seconds(3);

}  // namespace

ReplicaSet::ReplicaSet(ClientContext& context, bool has_standby_connections)
    : context_(context),
      has_standby_connections_(has_standby_connections),
      nodes_(context.config.replicas) {
  for (uint32_t index = 0; index < context.config.get_replica_count(); ++index) {
    const config::NodeConfig& node = context.config.replicas[index];
    // Deriving every key now keeps key agreements out of a failover.
    replicas_.push_back(
        {.id = {index},
         .mac_key = sequencer::derive_mac_key(context.key, node.key, context.config.id)});
  }
  if (has_standby_connections) {
    dial_all_replicas();
  } else {
    dial_replica(replicas_.front());
  }
}

void ReplicaSet::on_link_up(wire::LinkId link, ReplicaId replica) {
  remove_link(replica);
  replicas_[replica.value].link = link;
  connection_errors_.clear_error(to_principal(replica));
  if (link_count_++ == 0) {
    term_start_time_ = context_.host.get_time();
  }
}

void ReplicaSet::on_link_down(wire::LinkId link) {
  if (const std::optional<ReplicaId> id = find_replica(link)) {
    remove_link(*id);
    if (!admission_) {
      dial_all_replicas();
    }
  }
}

void ReplicaSet::remove_link(ReplicaId id) {
  Replica& replica = replicas_[id.value];
  if (!replica.link) {
    return;
  }
  replica.link.reset();
  replica.admission_id = 0;
  storage_full_reporters_ &= ~to_mask(id);
  --link_count_;
  select_leader();
}

void ReplicaSet::on_connect_failed(Principal peer, const Error& error) {
  connection_errors_.record_error(peer, error);
  if (!admission_) {
    dial_all_replicas();
  }
}

void ReplicaSet::on_leader_hint(ReplicaId sender, const sequencer::LeaderHint& hint) {
  const ReplicaId leader = context_.config.get_leader(hint.term);
  replicas_[sender.value].term = hint.term;
  replicas_[sender.value].admission_id = sender == leader ? hint.admission_id : 0;
  storage_full_reporters_ &= ~to_mask(sender);
  storage_full_reporters_ |= hint.is_storage_full ? to_mask(sender) : 0;

  std::array<uint64_t, kMaxNodeCount> terms{};
  std::transform(replicas_.begin(), replicas_.end(), terms.begin(),
                 [](const Replica& replica) { return replica.term; });
  raise_term(select_credible_maximum(terms));
  select_leader();
  if (!admission_) {
    dial_replica(replicas_[leader.value]);
  }
}

void ReplicaSet::on_node_replacements(const sequencer::NodeReplacements& replacements) {
  if (replacements.changes.size() > 2 * kMaxNodeCount) {
    ++context_.counters.rejected_frames;
    return;
  }
  for (const config::SignedRegistryChange& change : replacements.changes) {
    const auto* action = std::get_if<config::ReplaceNode>(&change.statement.action);
    if (action == nullptr || action->node.role != Role::kReplica ||
        action->node.index >= nodes_.size() ||
        action->replacement.key_version <= nodes_[action->node.index].key_version) {
      continue;
    }
    if (change.is_authentic(context_.config)) {
      replace_replica({action->node.index}, action->replacement);
    } else {
      ++context_.counters.rejected_frames;
    }
  }
}

void ReplicaSet::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  if (const auto node = config::apply_newer_key(context_.config, peer, nodes_[peer.index], key)) {
    replace_replica({peer.index}, *node);
  }
}

void ReplicaSet::replace_replica(ReplicaId id, const config::NodeConfig& node) {
  nodes_[id.value] = node;
  Replica& replica = replicas_[id.value];
  replica.mac_key = sequencer::derive_mac_key(context_.key, node.key, context_.config.id);
  disconnect_replica(replica);
  dial_replica(replica);
}

TimePoint ReplicaSet::poll() {
  if (!admission_) {
    return kNoDeadline;
  }
  if (context_.host.get_time() >= idle_time_) {
    idle_time_ = kNoDeadline;
    disconnect_replicas(admission_->link);
  }
  return idle_time_;
}

void ReplicaSet::close_links() {
  for (const Replica& replica : replicas_) {
    if (const std::optional<wire::LinkId> link = replica.link) {
      context_.host.close_link(*link);
      remove_link(replica.id);
    }
  }
}

void ReplicaSet::disconnect_replicas(std::optional<wire::LinkId> retained_link) {
  for (Replica& replica : replicas_) {
    if (!replica.link || replica.link != retained_link) {
      disconnect_replica(replica);
    }
  }
}

void ReplicaSet::disconnect_replica(Replica& replica) {
  if (std::exchange(replica.is_dialed, false)) {
    context_.host.disconnect(to_principal(replica.id));
    connection_errors_.clear_error(to_principal(replica.id));
    remove_link(replica.id);
  }
}

std::optional<ReplicaId> ReplicaSet::find_replica(wire::LinkId link) const {
  const auto found = std::find_if(replicas_.begin(), replicas_.end(),
                                  [&](const Replica& replica) { return replica.link == link; });
  return found == replicas_.end() ? std::nullopt : std::optional(found->id);
}

Error ReplicaSet::describe_timeout() const {
  if (is_storage_full()) {
    return {ErrorCode::kNoSpace,
            "the disks of the memory nodes are full; free space or set a retention rule"};
  }
  Error error{ErrorCode::kTimeout,
              fmt::format("timed out with {} of {} replicas connected; run `fenceline status`",
                          link_count_, replicas_.size())};
  if (const std::optional<Error> cause = get_connection_error()) {
    error.message += fmt::format(" (last connection error: {})", cause->message);
  }
  return error;
}

bool ReplicaSet::is_quorum(ReplicaMask replicas) const {
  return static_cast<uint32_t>(std::popcount(replicas)) >= context_.config.get_quorums().witness;
}

uint64_t ReplicaSet::select_credible_maximum(
    const std::array<uint64_t, kMaxNodeCount>& claims) const {
  uint64_t maximum = 0;
  for (const uint64_t claim : claims) {
    ReplicaMask supporters = 0;
    for (const Replica& replica : replicas_) {
      supporters |= claims[replica.id.value] >= claim ? to_mask(replica.id) : 0;
    }
    maximum = claim > maximum && is_quorum(supporters) ? claim : maximum;
  }
  return maximum;
}

ReplicaMask ReplicaSet::verify_macs(const sequencer::Acknowledgment& acknowledgment,
                                    const crypto::Digest& digest) const {
  if (acknowledgment.macs.size() != std::popcount(acknowledgment.replicas) * sizeof(crypto::Mac)) {
    return 0;
  }
  const sequencer::MacInput input =
      sequencer::make_mac_input({acknowledgment.entry, acknowledgment.term, digest});
  wire::Reader macs(acknowledgment.macs);
  ReplicaMask valid_replicas = 0;
  for (const Replica& replica : replicas_) {
    crypto::Mac mac;
    if ((acknowledgment.replicas & to_mask(replica.id)) != 0 && macs.read(mac) && replica.mac_key &&
        replica.mac_key->verify_mac(input, mac)) {
      valid_replicas |= to_mask(replica.id);
    }
  }
  return valid_replicas;
}

void ReplicaSet::raise_term(uint64_t term) {
  if (term > term_) {
    term_ = term;
    term_start_time_ = context_.host.get_time();
    select_leader();
  }
}

// A liar can claim any later term that it would lead, so the lowest claim that is not outdated
// wins.
void ReplicaSet::select_leader() {
  admission_.reset();
  for (const Replica& replica : replicas_) {
    if (replica.link && replica.admission_id != 0 && replica.term >= term_ &&
        (!admission_ || replica.term < admission_->term)) {
      admission_ = Admission{*replica.link, replica.term, replica.admission_id};
    }
  }
}

void ReplicaSet::dial_replica(Replica& replica) {
  if (!has_standby_connections_) {
    idle_time_ = context_.host.get_time() + kIdleLinkTimeout;
  }
  if (!std::exchange(replica.is_dialed, true)) {
    const config::NodeConfig& node = nodes_[replica.id.value];
    context_.host.connect(to_principal(replica.id), node.get_client_address(), node.key);
  }
}

void ReplicaSet::dial_all_replicas() {
  for (Replica& replica : replicas_) {
    dial_replica(replica);
  }
}

}  // namespace fenceline::client
