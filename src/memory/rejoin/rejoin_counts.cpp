#include "memory/rejoin/rejoin_counts.h"

#include <algorithm>

namespace fenceline::memory {

bool merge_rejoin_counts(NodeContext& context, const PeerTable& peers) {
  for (MemoryNodeId node; node.value < context.config.get_memory_node_count(); ++node.value) {
    const uint32_t count = find_witnessed_rejoin_count(context.state, peers, node);
    if (node != context.id && count > context.state.get_control().get_rejoin_count(node)) {
      ControlState control = context.state.get_control();
      control.set_rejoin_count(node, count);
      if (!context.state.write_control(control)) {
        return false;
      }
    }
  }
  return true;
}

uint32_t find_witnessed_rejoin_count(const NodeState& state, const PeerTable& peers,
                                     MemoryNodeId node) {
  uint32_t count = 0;
  for (const auto& [id, peer] : peers) {
    // A sealed peer can have taken the generation of a copied checkpoint, and kept its counts.
    if (peer.status.generation.get_number() == state.get_generation().get_number() &&
        !peer.status.control.is_sealed()) {
      count = std::max(count, peer.status.control.get_rejoin_count(node));
    }
  }
  return count;
}

bool lacks_witnessed_rejoin(const NodeContext& context, const PeerTable& peers) {
  return context.state.get_control().get_rejoin_count(context.id) <
         find_witnessed_rejoin_count(context.state, peers, context.id);
}

}  // namespace fenceline::memory
