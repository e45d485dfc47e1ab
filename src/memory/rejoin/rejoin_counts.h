// Each node counts its rejoins, and its peers store that count. A store with a lower count is one
// that the node has left.
//
// Invariant: q peers have stored a rejoin before the node votes again, so any q - 1 peers with
// intact disks include one of them. A peer that loses its disk relearns the counts as it rejoins.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"
#include "memory/rejoin/peer_table.h"

namespace fenceline::memory {

// Stores the highest count that any peer knows of each other node. Returns false if the disk is
// full.
bool merge_rejoin_counts(NodeContext& context, const PeerTable& peers);

// The highest count of `node` that a peer has stored in this generation.
[[nodiscard]] uint32_t find_witnessed_rejoin_count(const NodeState& state, const PeerTable& peers,
                                                   MemoryNodeId node);

// Whether a peer knows of a rejoin of this node that its store lacks.
[[nodiscard]] bool lacks_witnessed_rejoin(const NodeContext& context, const PeerTable& peers);

}  // namespace fenceline::memory
