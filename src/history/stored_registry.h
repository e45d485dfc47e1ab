// What the retained history shows of the registry, from its oldest checkpoint on.
//
// Limit: a key that was registered and replaced before that checkpoint, or within a lost range,
// leaves no trace.
// Thread: that of the snapshot. The function blocks.
#pragma once

#include "history/cluster_snapshot.h"
#include "history/registry_recovery.h"
#include "history/state_replay.h"

namespace fenceline::history {

struct StoredRegistry {
  // Ascending.
  std::vector<config::SignedRegistryChange> changes;
  // `changes` includes every change with a higher number that the history applied.
  uint64_t last_unknown_number = 0;
  // The client keys that any checkpoint holds.
  KeyHolders checkpoint_keys;
};

// Replays only the checkpoint intervals in which the registry changed, and leaves `replay` at the
// end of the decided history.
[[nodiscard]] Result<StoredRegistry> read_stored_registry(ClusterSnapshot& snapshot,
                                                          StateReplay& replay);

}  // namespace fenceline::history
