#include "migration/unknown_key.h"

#include <algorithm>

#include "memory/rejoin/former_store.h"

namespace fenceline::migration {
namespace {

using memory::ControlState;
using memory::DiskTrust;
using memory::NodeChange;
using memory::NodeContext;
using memory::PeerTable;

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

}  // namespace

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
    control.disk_trust = memory::assess_disk(context.state.get_store());
    context.state.write_control(control);
  }
}

}  // namespace fenceline::migration
