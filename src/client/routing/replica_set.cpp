#include "client/routing/replica_set.h"

#include "config/config_signatures.h"
#include "session/session_crypto.h"

namespace fenceline::client {

using session::ReplicaMask;
using session::to_mask;

ReplicaSet::ReplicaSet(ClientContext& context)
    : context_(context),
      quorum_size_(context.config->get_quorums().witness),
      nodes_(context.config->get_replica_count()) {
  // Deriving every MAC key now keeps key agreements out of a failover.
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    set_node({index}, context.config->replicas[index]);
  }
}

ReplicaMask ReplicaSet::apply_replacements(const session::NodeReplacements& replacements) {
  if (replacements.changes.size() > 2 * kMaxNodeCount) {
    ++context_.counters.rejected_frames;
    return 0;
  }
  ReplicaMask changed_replicas = 0;
  for (const config::SignedRegistryChange& change : replacements.changes) {
    const auto* action = std::get_if<config::ReplaceNode>(&change.statement.action);
    const config::NodeConfig* known = action != nullptr ? find_known_node(action->node) : nullptr;
    if (known == nullptr ||
        !config::is_later_key_version(action->replacement.key_version, known->key_version)) {
      continue;
    }
    if (!change.is_authentic(*context_.config)) {
      ++context_.counters.rejected_frames;
    } else if (action->node.role == Role::kReplica) {
      set_node({action->node.index}, action->replacement);
      changed_replicas |= to_mask({action->node.index});
    } else {
      publish_node(action->node, action->replacement);
    }
  }
  return changed_replicas;
}

ReplicaMask ReplicaSet::apply_moves(const config::ReplicaMoves& message) {
  const auto moves = config::select_newer_moves(*context_.config, nodes_, message);
  if (!moves) {
    ++context_.counters.rejected_frames;
    return 0;
  }
  ReplicaMask changed_replicas = 0;
  for (const auto& [replica, node] : *moves) {
    set_node(replica, node);
    changed_replicas |= to_mask(replica);
  }
  return changed_replicas;
}

ReplicaMask ReplicaSet::apply_presented_key(Principal peer, const wire::CertifiedKey& key) {
  const auto node = config::apply_newer_key(*context_.config, peer, nodes_[peer.index], key);
  if (!node) {
    return 0;
  }
  set_node({peer.index}, *node);
  return to_mask({peer.index});
}

const config::NodeConfig* ReplicaSet::find_known_node(Principal node) const {
  if (!context_.config->has_node(node)) {
    return nullptr;
  }
  if (node.role == Role::kReplica) {
    return &nodes_[node.index];
  }
  const config::ClusterConfig* latest =
      context_.latest_config != nullptr ? &context_.latest_config->get_config() : nullptr;
  return latest != nullptr && latest->has_node(node) ? &latest->get_node(node) : nullptr;
}

void ReplicaSet::publish_node(Principal node, const config::NodeConfig& entry) const {
  if (context_.latest_config != nullptr) {
    context_.latest_config->record_node(node, entry);
  }
}

void ReplicaSet::set_node(ReplicaId id, const config::NodeConfig& node) {
  publish_node(to_principal(id), node);
  nodes_[id.value] = node;
  mac_keys_[id.value] = session::derive_mac_key(context_.key, node.key, context_.config->id);
  replaced_replicas_ &= ~to_mask(id);
  exclude_keys_below(id, node.key_version);
  if (context_.replaced_keys != nullptr &&
      context_.replaced_keys->contains_key(id, node.key_version)) {
    replaced_replicas_ |= to_mask(id);
  }
}

void ReplicaSet::exclude_keys_below(ReplicaId replica, uint64_t key_version) {
  uint64_t& min_version = min_key_versions_[replica.value];
  min_version = std::max(min_version, key_version);
  replaced_replicas_ |= nodes_[replica.value].key_version < min_version ? to_mask(replica) : 0;
  if (context_.replaced_keys != nullptr) {
    // A read-only cluster directory must not stop trading.
    std::ignore = context_.replaced_keys->add_keys_below(replica, key_version);
  }
}

bool ReplicaSet::is_current_key(ReplicaId replica, const wire::CertifiedKey& key) const {
  if (replica.value >= nodes_.size() || key.version < min_key_versions_[replica.value]) {
    return false;
  }
  const uint64_t known_version = nodes_[replica.value].key_version;
  return config::is_later_key_version(key.version, known_version) ||
         (key.version == known_version && (replaced_replicas_ & to_mask(replica)) == 0);
}

crypto::Mac ReplicaSet::compute_mac(ReplicaId replica, ByteView message) const {
  const std::optional<crypto::MacKey>& key = mac_keys_[replica.value];
  return key ? key->compute_mac(message) : crypto::Mac{};
}

ReplicaMask ReplicaSet::verify_macs(ByteView message, ReplicaMask replicas, ByteView macs) const {
  if (macs.size() != std::popcount(replicas) * sizeof(crypto::Mac)) {
    return 0;
  }
  wire::Reader reader(macs);
  ReplicaMask valid_replicas = 0;
  for (uint32_t index = 0; index < kMaxNodeCount && (replicas >> index) != 0; ++index) {
    const std::optional<crypto::MacKey>& key = mac_keys_[index];
    crypto::Mac mac;
    if ((replicas & to_mask({index})) != 0 && reader.read(mac) && key &&
        key->verify_mac(message, mac)) {
      valid_replicas |= to_mask({index});
    }
  }
  return valid_replicas & ~replaced_replicas_;
}

}  // namespace fenceline::client
