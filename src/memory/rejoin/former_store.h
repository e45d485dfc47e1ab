// Recognizes a store that the node left when it moved to another host. Such a store can still reach
// its high-water mark, so only what the node has done elsewhere shows that it is old.
//
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"
#include "memory/rejoin/peer_table.h"

namespace fenceline::memory {

// What the store's own files show.
[[nodiscard]] DiskTrust assess_disk(const storage::Store& store);

// Whether the node last voted with this store in another directory or on another machine, where the
// original may still exist.
[[nodiscard]] bool is_store_copied(const NodeContext& context);
// Whether that was another machine. A mark that was copied along then proves nothing.
[[nodiscard]] bool is_store_from_other_machine(const NodeContext& context);
// Stores the current identity once the node votes.
void record_store_identity(NodeContext& context);

// Whether the node votes, although a peer has seen a later rejoin or checkpoint on it.
[[nodiscard]] bool is_voting_with_former_store(const NodeContext& context, const PeerTable& peers);

// Clears NodeContext::is_store_unconfirmed once `peers` include a witness of any later rejoin.
void confirm_store(NodeContext& context, const PeerTable& peers);

// Makes the node wait with `trust`, and logs `message`.
void withhold_store(NodeContext& context, DiskTrust trust, std::string_view message);
// Makes the node wait, and rejoin as one with an old disk.
void mark_store_outdated(NodeContext& context);

}  // namespace fenceline::memory
