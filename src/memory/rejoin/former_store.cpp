#include "memory/rejoin/former_store.h"

#include <algorithm>

#include "memory/rejoin/rejoin_counts.h"

namespace fenceline::memory {
namespace {

bool holds_own_key(const NodeContext& context, const ControlState& control) {
  uint64_t known_version = 0;
  for (const NodeChange& entry : control.node_changes) {
    const auto* action = std::get_if<config::ReplaceNode>(&entry.change.statement.action);
    if (action != nullptr && action->node == to_principal(context.id)) {
      known_version = std::max(known_version, action->replacement.key_version);
    }
  }
  return known_version >= context.config.memory_nodes[context.id.value].key_version;
}

void withhold_store(NodeContext& context, DiskTrust trust, std::string_view message) {
  ControlState control = context.state.get_control();
  control.start_waiting(trust);
  context.state.override_control(control);
  context.state.write_control(control);
  context.host.write_log(wire::LogLevel::kWarning, message);
}

}  // namespace

DiskTrust assess_disk(const storage::Store& store) {
  switch (store.get_condition()) {
    case storage::DiskCondition::kCurrent:
      return DiskTrust::kSynced;
    case storage::DiskCondition::kMarkMissing:
      return store.may_lack_commits() ? DiskTrust::kLossy : DiskTrust::kSynced;
    case storage::DiskCondition::kDamaged:
      return DiskTrust::kLossy;
    default:
      return DiskTrust::kOutdated;
  }
}

bool is_store_copied(const NodeContext& context) {
  const storage::StoreIdentity recorded = context.state.get_control().store_identity;
  return recorded != storage::StoreIdentity{} &&
         context.store_identity != storage::StoreIdentity{} && recorded != context.store_identity;
}

bool is_store_from_other_machine(const NodeContext& context) {
  return is_store_copied(context) &&
         context.state.get_control().store_identity.machine != context.store_identity.machine;
}

void record_store_identity(NodeContext& context) {
  const ControlState& current = context.state.get_control();
  if (!current.is_waiting && !context.is_store_unconfirmed &&
      context.store_identity != storage::StoreIdentity{} &&
      current.store_identity != context.store_identity) {
    ControlState control = current;
    control.store_identity = context.store_identity;
    context.state.write_control(control);
  }
}

void check_own_key(NodeContext& context) {
  const storage::Store& store = context.state.get_store();
  const ControlState& control = context.state.get_control();
  if (store.get_metadata().empty() || store.get_metadata()[0] > 2 || control.is_sealed() ||
      store.get_condition() > storage::DiskCondition::kMarkMissing ||
      (control.is_waiting && control.may_have_old_disk()) || holds_own_key(context, control)) {
    return;
  }
  withhold_store(context, DiskTrust::kKeyUnknown,
                 "this disk lacks the replacement of the node's key; it counts as old unless all "
                 "peers answer and lack it too");
}

void resolve_unknown_key(NodeContext& context, const PeerTable& peers) {
  const auto lacks_replacement = [&](const auto& entry) {
    const ControlState& other = entry.second.status.control;
    return (other.has_intact_disk() || other.disk_trust == DiskTrust::kKeyUnknown) &&
           !holds_own_key(context, other);
  };
  const ControlState& current = context.state.get_control();
  // The node's own copy of the replacement came from a peer.
  if (current.disk_trust == DiskTrust::kKeyUnknown && current.is_waiting &&
      !holds_own_key(context, current) &&
      peers.size() + 1 == context.config.get_memory_node_count() &&
      std::ranges::all_of(peers, lacks_replacement)) {
    ControlState control = current;
    control.disk_trust = assess_disk(context.state.get_store());
    context.state.write_control(control);
  }
}

bool is_voting_with_former_store(const NodeContext& context, const PeerTable& peers) {
  const ControlState& control = context.state.get_control();
  const auto has_seen_later_trim = [&](const auto& entry) {
    return context.state.get_trim_point().is_before(entry.second.status.receiver_trim_point);
  };
  return !control.is_waiting &&
         (lacks_witnessed_rejoin(context, peers) ||
          (!control.restart_epoch && std::ranges::any_of(peers, has_seen_later_trim)));
}

void confirm_store(NodeContext& context, const PeerTable& peers) {
  const auto has_intact_disk = [](const auto& entry) {
    return entry.second.status.control.has_intact_disk();
  };
  if (context.state.get_control().is_waiting) {
    // Rejoin takes over, once readers see the node as waiting.
    context.is_store_unconfirmed &= !context.state.get_published_control().is_waiting;
  } else if (peers.size() + 1 == context.config.get_memory_node_count() ||
             std::ranges::count_if(peers, has_intact_disk) + 1 >=
                 context.config.get_quorums().memory_majority) {
    context.is_store_unconfirmed = false;
  }
}

void mark_store_outdated(NodeContext& context) {
  withhold_store(context, DiskTrust::kOutdated,
                 "this node has run on another disk since it wrote this one; rejoining as a "
                 "node with an old disk");
}

}  // namespace fenceline::memory
