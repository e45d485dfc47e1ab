// The start of a replica or memory-node process from its cluster directory.
//
// Thread: the caller's becomes the core thread.
#pragma once

#include <filesystem>

#include "node/node_runtime.h"

namespace fenceline::node {

using NodeMain =
    std::function<Result<>(NodeRuntime&, const config::ClusterConfig&, const crypto::PrivateKey&)>;

// Loads the configuration and the key of `self`, binds its ports, and calls `run_core`.
// `listen_host` is the argument of NodeRuntime::create.
[[nodiscard]] Result<> run_node(const std::filesystem::path& directory, Principal self,
                                const std::string& listen_host, const NodeMain& run_core);

}  // namespace fenceline::node
