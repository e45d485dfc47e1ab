// The process of a mirror: its store in the cluster directory, and its core on a NodeRuntime.
//
// Thread: the caller's becomes the core thread.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "fenceline/result.h"

namespace fenceline::node {

// Runs until SIGTERM or SIGINT. See NodeRuntime::create for `listen_host`.
[[nodiscard]] Result<> run_mirror(const std::filesystem::path& directory, MirrorId id,
                                  const std::string& listen_host = {});

}  // namespace fenceline::node
