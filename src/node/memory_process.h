// The memory-node process: a MemoryCore and its store, on a real disk and real sockets.
//
// Thread: the caller's becomes the core thread.
#pragma once

#include <filesystem>

#include "config/cluster_config.h"

namespace fenceline::node {

// Creates the store of a new cluster's node in the cluster directory `directory`.
[[nodiscard]] Result<> format_memory_node(const std::filesystem::path& directory,
                                          const config::ClusterConfig& config, MemoryNodeId id);

// Runs the node until SIGTERM or SIGINT, then syncs what it has committed.
[[nodiscard]] Result<> run_memory_node(const std::filesystem::path& directory, MemoryNodeId id,
                                       const std::string& listen_host);

}  // namespace fenceline::node
