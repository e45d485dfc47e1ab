// A blocking connection to one memory node, which either runs or is recovered from its disk inside
// this process. Both kinds speak memory/protocol/protocol.h, so each tool works on both.
// Frames are in wire::get_oldest_format.
//
// Thread: one at a time.
#pragma once

#include <filesystem>
#include <memory>

#include "config/cluster_config.h"

namespace fenceline::history {

class NodeLink {
 public:
  virtual ~NodeLink() = default;

  // Reconnects if necessary.
  [[nodiscard]] virtual Result<> send_frame(ByteView frame) = 0;
  // Fails if the connection was lost since the last send_frame, or if the node stays silent.
  [[nodiscard]] virtual Result<Bytes> receive_frame() = 0;
  // Whether the recovery of the disk in this process found damage.
  [[nodiscard]] virtual bool has_found_damage() const { return false; }
};

// Connects to the running node `id` with the identity `key`.
[[nodiscard]] Result<std::unique_ptr<NodeLink>> open_remote_link(
    const config::ClusterConfig& config, MemoryNodeId id, const crypto::PrivateKey& key);

// The same for a memory node or a mirror.
[[nodiscard]] Result<std::unique_ptr<NodeLink>> open_remote_link(
    const config::ClusterConfig& config, Principal server, const crypto::PrivateKey& key);

// Serves the data directory of node `id` in the cluster directory `directory`, without changing it.
// The link has the operator's permissions.
[[nodiscard]] Result<std::unique_ptr<NodeLink>> open_offline_link(
    const config::ClusterConfig& config, MemoryNodeId id, const std::filesystem::path& directory);

}  // namespace fenceline::history
