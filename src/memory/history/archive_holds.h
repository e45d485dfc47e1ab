// Keeps retention from removing history that an archive lacks. An archiving mirror has a hold if
// the node's cluster file lists it, or once the mirror, the operator or a peer has named it.
//
// Invariants: a stored hold only rises, in the order of ArchiveHold, so the nodes converge. Unlike
// the holds of retention_holds.h, it outlasts links, restarts and a full disk.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"

namespace fenceline::memory {

// The hold of `mirror` in `control`, or one of the whole history if `archive_number` is later.
[[nodiscard]] ArchiveHold get_archive_hold(const ControlState& control, MirrorId mirror,
                                           uint64_t archive_number);
// Returns whether that changed `control`. A hold of an invalid mirror identifier is ignored.
bool raise_archive_hold(ControlState& control, const ArchiveHold& hold);

// Stores a mirror's `report`, and replies with the stored hold.
void handle_archive_report(NodeContext& context, wire::LinkId link, const ArchiveHold& report);

// The first batch that some archive may lack, or UINT64_MAX if there is no hold.
[[nodiscard]] uint64_t find_unarchived_batch(const NodeContext& context);

}  // namespace fenceline::memory
