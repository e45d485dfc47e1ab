// Fills a memory node's data directory from a backup.
//
// Thread: any. The function blocks.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "fenceline/result.h"

namespace fenceline::history {

// The data directory of node `id` must be empty, or hold only what an earlier call with the same
// backup wrote. No file is overwritten.
[[nodiscard]] Result<> restore_backup(const std::filesystem::path& backup_directory,
                                      const std::filesystem::path& cluster_directory,
                                      MemoryNodeId id);

}  // namespace fenceline::history
