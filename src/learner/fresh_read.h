// Makes node views current. A view lags its node; once the node has answered a sync, the view holds
// everything that was durable there when the sync was sent.
//
// Invariant: a sync goes only to a node that was already seen in `min_epoch` or higher, and counts
// only while that link, and therefore that incarnation of the node, lasts. With the epoch being
// opened as `min_epoch` this is the recovery read: the views then show the sealed logs in full.
// Thread: the core thread.
#pragma once

#include "learner/remote_memory.h"

namespace fenceline::learner {

class FreshRead {
 public:
  // No sync is sent until a memory majority of `candidates` has been seen in `min_epoch` or higher.
  explicit FreshRead(RemoteMemory& memory, Epoch min_epoch = {},
                     NodeSet candidates = NodeSet().set())
      : memory_(&memory), min_epoch_(min_epoch), candidates_(candidates) {}

  // Sends the syncs that are due, and returns the nodes whose views are current.
  [[nodiscard]] NodeSet poll_synced_nodes();

 private:
  struct Sync {
    wire::LinkId link;
    uint64_t request_id = 0;
  };

  RemoteMemory* memory_;
  Epoch min_epoch_;
  NodeSet candidates_;
  std::array<Sync, kMaxNodeCount> syncs_{};
};

}  // namespace fenceline::learner
