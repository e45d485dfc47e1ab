#include "learner/membership.h"

#include <set>

#include "config/config_signatures.h"
#include "config/lost_history.h"

namespace fenceline::learner {
namespace {

uint64_t get_membership_number(const config::ReplaceNode& replacement) {
  return config::get_key_membership(replacement.replacement.key_version);
}

// The batches of `generation`'s history that the generations of membership `number` decided.
uint64_t count_shared_batches(const config::Generation& generation, uint64_t number) {
  uint64_t batch_count = 0;
  for (const config::SharedPrefix& prefix : config::list_generation_prefixes(generation)) {
    if (config::get_generation_membership(prefix.generation) == number) {
      batch_count = std::max(batch_count, prefix.batch_count);
    }
  }
  return batch_count;
}

}  // namespace

bool Membership::add_change(const config::SignedRegistryChange& change) {
  const auto* replacement = std::get_if<config::ReplaceNode>(&change.statement.action);
  if (replacement == nullptr || !config_.has_membership(get_membership_number(*replacement)) ||
      (is_in_current_membership(*replacement) && !config_.has_node(replacement->node))) {
    return false;
  }
  const auto known = replacements_.find(change.statement.number);
  if (known != replacements_.end()) {
    return wire::encode(known->second) == wire::encode(*replacement);
  }
  if (!change.is_authentic(config_)) {
    return false;
  }
  replacements_.emplace(change.statement.number, *replacement);
  if (is_in_current_membership(*replacement) &&
      replacement->replacement.key_version > get_node(replacement->node).key_version) {
    replaced_nodes_[replacement->node] = replacement->replacement;
  }
  return true;
}

bool Membership::add_key(Principal node, const wire::CertifiedKey& key) {
  const auto replacement = config::apply_newer_key(config_, node, get_node(node), key);
  if (replacement) {
    replaced_nodes_[node] = *replacement;
  }
  return replacement.has_value();
}

bool Membership::add_moves(const config::ReplicaMoves& message) {
  std::vector<config::NodeConfig> replicas;
  for (ReplicaId id; id.value < config_.get_replica_count(); ++id.value) {
    replicas.push_back(get_node(to_principal(id)));
  }
  const auto moves = config::select_newer_moves(config_, std::move(replicas), message);
  if (!moves) {
    return false;
  }
  for (const auto& [replica, node] : *moves) {
    replaced_nodes_[to_principal(replica)] = node;
    ++added_move_count_;
  }
  return true;
}

config::ReplicaMoves Membership::list_moves() const {
  config::ReplicaMoves message;
  for (ReplicaId id; id.value < config_.get_replica_count(); ++id.value) {
    message.add_move(id, get_node(to_principal(id)));
  }
  return message;
}

const config::NodeConfig& Membership::get_node(Principal node) const {
  const auto replaced = replaced_nodes_.find(node);
  return replaced == replaced_nodes_.end() ? config_.get_node(node) : replaced->second;
}

std::optional<Principal> Membership::find_principal(const crypto::PublicKey& key) const {
  std::optional<Principal> holder = config_.find_principal(key);
  for (const auto& [node, replacement] : replaced_nodes_) {
    if (replacement.key == key) {
      holder = node;
    }
  }
  const bool is_replaced = holder && config_.has_node(*holder) && get_node(*holder).key != key;
  return is_replaced ? std::nullopt : holder;
}

ReplicaKeys Membership::get_signing_keys(Epoch epoch,
                                         std::span<const memory::NodeChange> changes) const {
  ReplicaKeys keys;
  for (uint32_t index = 0; index < config_.get_replica_count(); ++index) {
    keys.push_back(get_initial_key({index}));
  }
  for (const auto& [change, applied_epoch] : changes) {
    const auto known = replacements_.find(change.statement.number);
    if (applied_epoch < epoch && known != replacements_.end() &&
        known->second.node.role == Role::kReplica && is_in_current_membership(known->second)) {
      keys[known->second.node.index] = known->second.replacement.key;
    }
  }
  return keys;
}

bool Membership::verify_checkpoint(const memory::CertifiedCheckpoint& certified,
                                   const config::Generation& generation) const {
  const memory::Checkpoint& checkpoint = certified.checkpoint;
  const uint64_t number = config::get_term_membership(checkpoint.prefix.epoch.term);
  const bool is_current = number == config_.get_membership_number();
  if (!config_.has_membership(number) ||
      (!is_current && checkpoint.batch_count > count_shared_batches(generation, number))) {
    return false;
  }
  const config::Membership membership = config_.get_membership(number);
  std::set<ReplicaId> signers;
  for (const memory::CheckpointSignature& entry : certified.signatures) {
    const Principal signer = to_principal(entry.replica);
    if (signer.index >= membership.replica_keys.size()) {
      continue;
    }
    std::vector keys{is_current ? get_node(signer).key : membership.replica_keys[signer.index]};
    for (const auto& [change_number, change] : replacements_) {
      if (change.node == signer && get_membership_number(change) == number) {
        keys.insert(keys.end(), {change.previous_key, change.replacement.key});
      }
    }
    if (std::ranges::any_of(keys, [&](const crypto::PublicKey& key) {
          return memory::verify_checkpoint(checkpoint, config_.id, key, entry.signature);
        })) {
      signers.insert(entry.replica);
    }
  }
  return signers.size() >= membership.get_quorums().witness;
}

bool Membership::is_in_current_membership(const config::ReplaceNode& replacement) const {
  return get_membership_number(replacement) == config_.get_membership_number();
}

const crypto::PublicKey& Membership::get_initial_key(ReplicaId replica) const {
  for (const auto& [number, change] : replacements_) {
    if (change.node == to_principal(replica) && is_in_current_membership(change)) {
      return change.previous_key;
    }
  }
  return config_.replicas[replica.value].key;
}

}  // namespace fenceline::learner
