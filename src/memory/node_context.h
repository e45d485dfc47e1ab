// What the parts of a memory node share. MemoryCore owns it.
//
// Thread: the memory node's.
#pragma once

#include "base/error.h"
#include "memory/node_state.h"
#include "memory/record_reader.h"
#include "wire/endpoint.h"

namespace fenceline::memory {

// Registers and history wait while this much is queued on their link, so that a table or a sync
// reply never has much ahead of it.
inline constexpr size_t kBulkBacklogBytes = 512 * kKiB;

[[nodiscard]] inline tl::unexpected<Error> make_disk_full_error() {
  return make_error(ErrorCode::kNoSpace, "the disk is full; free space and repeat the command");
}

struct NodeContext {
  wire::Host& host;
  // With the operator's node replacements applied.
  config::ClusterConfig config;
  MemoryNodeId id;
  NodeState& state;
  RecordReader reader;
  // Where the store is now. Offline readers leave it unknown.
  storage::StoreIdentity store_identity;
  // The store reaches its mark, but may be one that the node has left: see confirm_store. Meanwhile
  // the node shows itself as waiting. This never becomes true after the start.
  bool is_store_unconfirmed = false;
  // See StandbyGate. The second is true while the node knows of a standby and lacks the first.
  bool has_site_permission = false;
  bool is_awaiting_standby = false;
  // Those of the cluster file, until a promotion names the current ones.
  std::vector<StandbyMirror> site_mirrors = list_site_mirrors(config);

  // Whether readers other than the operator see the node as waiting, whatever its control state.
  [[nodiscard]] bool is_withheld() const { return is_store_unconfirmed || is_awaiting_standby; }

  // As NodeState::install_checkpoint. The age of the trimmed batches counts from now.
  [[nodiscard]] bool install_checkpoint(const Checkpoint& checkpoint, ByteView encoded,
                                        RecordSpan parts = {}) const {
    if (!state.install_checkpoint(checkpoint, encoded, parts)) {
      return false;
    }
    state.get_history().raise_newest_timestamp(host.get_wall_time());
    return true;
  }
};

}  // namespace fenceline::memory
