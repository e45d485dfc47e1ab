// A manifest of store format 1 or 2 names no key version, so its store may be one that the node
// left when the operator replaced its key.
//
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"
#include "memory/rejoin/peer_table.h"

namespace fenceline::migration {

// Makes the node wait if its store has such a format, and lacks the replacement that gave the node
// its key. Call it before the node saves a snapshot.
void check_own_key(memory::NodeContext& context);

// Trusts such a store again once all peers show intact disks without that replacement, as they do
// after a restore of an earlier backup. A majority is no evidence: former stores can form one.
void resolve_unknown_key(memory::NodeContext& context, const memory::PeerTable& peers);

}  // namespace fenceline::migration
