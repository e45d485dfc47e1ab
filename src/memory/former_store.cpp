#include "memory/former_store.h"

#include <algorithm>

#include "memory/rejoin_counts.h"

namespace fenceline::memory {

bool predates_own_key(const NodeContext& context) {
  const storage::Store& store = context.state.get_store();
  const ControlState& control = context.state.get_control();
  if (store.get_metadata().empty() || store.get_metadata()[0] > 2 || control.is_sealed() ||
      store.get_condition() > storage::DiskCondition::kMarkMissing) {
    return false;
  }
  uint64_t known_version = 0;
  for (const NodeChange& entry : control.node_changes) {
    const auto* action = std::get_if<config::ReplaceNode>(&entry.change.statement.action);
    if (action != nullptr && action->node == to_principal(context.id)) {
      known_version = std::max(known_version, action->replacement.key_version);
    }
  }
  return known_version < context.config.memory_nodes[context.id.value].key_version;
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
  ControlState control = context.state.get_control();
  control.is_waiting = true;
  control.disk_trust = DiskTrust::kOutdated;
  context.state.override_control(control);
  context.state.write_control(control);
  context.host.write_log(
      wire::LogLevel::kWarning,
      "this node has run on another disk since it wrote this one; rejoining as a "
      "node with an old disk");
}

}  // namespace fenceline::memory
