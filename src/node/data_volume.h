// Tells a data volume that is not mounted yet from a disk that was replaced. Both show an empty
// data directory, so a file in the cluster directory records the volume's mount point.
//
// Thread: any. The functions block.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "fenceline/result.h"

namespace fenceline::node {

// Fails if the data directory of node `id` is empty, and its recorded volume is not mounted.
[[nodiscard]] Result<> check_data_volume(const std::filesystem::path& cluster_directory,
                                         MemoryNodeId id);

// Records the volume of the existing data directory, unless it also holds `cluster_directory`.
[[nodiscard]] Result<> record_data_volume(const std::filesystem::path& cluster_directory,
                                          MemoryNodeId id);

}  // namespace fenceline::node
