// A blocking connection to one memory node, which either runs or is recovered from its disk inside
// this process. Both kinds speak memory/protocol/protocol.h, so each tool works on both.
// Frames are in the highest format that both sides speak.
//
// Thread: one at a time.
#pragma once

#include <filesystem>
#include <memory>

#include "config/cluster_config.h"
#include "wire/message.h"

namespace fenceline::history {

class NodeLink {
 public:
  virtual ~NodeLink() = default;

  // Sends `message` in the link's format. A format that lacks one of its fields omits that field.
  template <typename Message>
  [[nodiscard]] Result<> send_message(const Message& message) {
    return open_connection().and_then(
        [&] { return send_frame(wire::encode_message(message, get_format())); });
  }

  // Connects or reconnects if necessary, as send_frame does.
  [[nodiscard]] virtual Result<> open_connection() { return {}; }
  // Of the last connection.
  [[nodiscard]] virtual FormatLevel get_format() const { return wire::kCurrentFormat; }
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
