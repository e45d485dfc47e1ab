// Restores a backup of a release before 0.4.0, which is a memory node's data directory.
//
// Thread: any. The functions block.
#pragma once

#include <filesystem>

#include "config/cluster_config.h"

namespace fenceline::migration {

[[nodiscard]] bool is_store_backup(const std::filesystem::path& directory);

// The data directory of node `id` must be empty, or hold only what an earlier call with the same
// backup wrote. No file is overwritten.
[[nodiscard]] Result<> restore_store_backup(const std::filesystem::path& backup_directory,
                                            const std::filesystem::path& cluster_directory,
                                            const config::ClusterConfig& config, MemoryNodeId id);

}  // namespace fenceline::migration
