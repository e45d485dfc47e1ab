// Chooses how to read a memory node: over the network if it runs, and otherwise from its disk.
//
// Thread: any. The functions block.
#pragma once

#include "history/node_reader.h"

namespace fenceline::history {

struct SourceOptions {
  std::filesystem::path cluster_directory;
  // Reads the history only from data directories.
  bool is_offline = false;
  // Selects the key file that decrypts orders, and that connects without the operator's key.
  std::string subscriber_name;
};

struct NodeSource {
  NodeReader reader;
  learner::NodeView view;
  bool is_offline = false;
  // Nothing shows that this store is the node's current one: the node does not answer, or its peers
  // have not confirmed it since its start.
  bool may_be_outdated = false;
  // The directory has no high-water mark, which would show that the node wrote nothing later.
  bool lacks_mark = false;
  // Recovery found damage, so the view can end before the records that the node stored.
  bool is_damaged = false;
  // The disk is damaged or was not synced, so it can lack writes that the node reported.
  bool may_lack_writes = false;
};

// The last slot of the history of `generation` that a retention rule has removed from a node.
// It is 0 if there is none, or if the node does not answer.
[[nodiscard]] uint64_t read_last_expired_slot(NodeReader& reader,
                                              const config::Generation& generation);

// Returns each memory node's source, or the reason that it has none.
[[nodiscard]] Result<std::vector<Result<NodeSource>>> open_node_sources(
    const config::ClusterConfig& config, const SourceOptions& options);
// The same with only the nodes that answer over the network, whatever `options.is_offline` says.
[[nodiscard]] Result<std::vector<Result<NodeSource>>> open_running_sources(
    const config::ClusterConfig& config, const SourceOptions& options);

}  // namespace fenceline::history
