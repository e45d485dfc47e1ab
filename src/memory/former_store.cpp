#include "memory/former_store.h"

#include <algorithm>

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

bool lacks_reported_checkpoint(const NodeState& state, const PeerTable& peers) {
  const ControlState& control = state.get_control();
  return !control.is_waiting && !control.restart_epoch &&
         std::ranges::any_of(peers, [&](const auto& entry) {
           return state.get_trim_point().is_before(entry.second.status.receiver_trim_point);
         });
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
