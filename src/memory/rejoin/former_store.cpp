#include "memory/rejoin/former_store.h"

#include <algorithm>

#include "memory/rejoin/rejoin_counts.h"

namespace fenceline::memory {

void withhold_store(NodeContext& context, DiskTrust trust, std::string_view message) {
  ControlState control = context.state.get_control();
  control.start_waiting(trust);
  context.state.override_control(control);
  context.state.write_control(control);
  context.host.write_log(wire::LogLevel::kWarning, message);
}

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
