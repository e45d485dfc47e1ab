#include "learner/fresh_read.h"

#include <algorithm>

#include "base/check.h"

namespace fenceline::learner {

NodeSet FreshRead::poll_synced_nodes() {
  const NodeSet fenced = candidates_ & memory_->select_nodes([&](const NodeView& node) {
    return node.is_active() && node.get_table().epoch >= min_epoch_;
  });
  if (fenced.count() < memory_->get_config().get_quorums().memory_majority) {
    return {};
  }
  // A node that joins restarts the read of all, so that every majority of the result was seen
  // fenced before any of its members was read.
  const bool has_new_member = std::ranges::any_of(memory_->get_node_ids(), [&](MemoryNodeId node) {
    return fenced[node.value] && syncs_[node.value].link != memory_->get_link(node);
  });
  NodeSet synced;
  for (const MemoryNodeId node : memory_->get_node_ids()) {
    Sync& sync = syncs_[node.value];
    if (!fenced[node.value]) {
      sync = {};
    } else if (has_new_member) {
      sync = {memory_->get_link(node), memory_->start_sync(node)};
    } else {
      FENCELINE_CHECK(sync.link == memory_->get_link(node));
      synced[node.value] = memory_->has_synced(node, sync.request_id);
    }
  }
  return synced;
}

}  // namespace fenceline::learner
