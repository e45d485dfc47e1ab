// Keeps retention from removing history that an archive lacks. An archiving mirror has a hold if
// the node's cluster file lists it, or once the mirror, the operator or a peer has named it.
//
// Invariants: a stored hold only rises, in the order of ArchiveHold, so the nodes converge. Unlike
// the holds of retention_holds.h, it outlasts links, restarts and a full disk.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"

namespace fenceline::memory {

// The hold of `mirror` in `holds`, or one of the whole history if `archive_number` is later.
[[nodiscard]] ArchiveHold get_archive_hold(const std::vector<ArchiveHold>& holds, MirrorId mirror,
                                           uint64_t archive_number);
// Returns whether that changed `holds`. A hold of an invalid mirror identifier is ignored.
bool raise_archive_hold(std::vector<ArchiveHold>& holds, const ArchiveHold& hold);
// Returns `holds` with those of the archives that `config` lists.
[[nodiscard]] std::vector<ArchiveHold> add_configured_holds(std::vector<ArchiveHold> holds,
                                                            const config::ClusterConfig& config);

// Stores the `report` of `sender`, and replies with the stored hold. Returns false if the operator
// has signed the sender's key for another mirror.
[[nodiscard]] bool handle_archive_report(NodeContext& context, wire::LinkId link, Principal sender,
                                         const ArchiveHold& report);

// The first batch that some archive may lack, or UINT64_MAX if there is no hold.
[[nodiscard]] uint64_t find_unarchived_batch(const NodeContext& context);

}  // namespace fenceline::memory
