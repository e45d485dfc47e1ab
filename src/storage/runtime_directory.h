// A memory node's runtime directory: the name of its mark, and the removal of the directories that
// deleted clusters left behind.
//
// Invariant: no mark of an earlier boot is used, on any file system. Its pages reach a disk late
// and in any order, so after a power cut it would vouch for a log that lacks committed records.
// Thread: any. Everything here blocks.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "config/cluster_config.h"

namespace fenceline::storage {

// The path of this boot's mark, which need not exist.
[[nodiscard]] Result<std::filesystem::path> find_mark_path(
    const std::filesystem::path& runtime_directory);

// Creates `runtime_directory`, removes the marks of earlier boots, and returns find_mark_path.
[[nodiscard]] Result<std::filesystem::path> prepare_mark_path(
    const std::filesystem::path& runtime_directory);

// Records `cluster_directory` as the owner of the runtime directory of node `id`. The result
// protects that directory from remove_orphaned_runtime_directories while it is open. Fails if the
// owner is a copy of the cluster that runs the same node at another address.
[[nodiscard]] Result<FileDescriptor> lock_runtime_directory(
    const std::filesystem::path& cluster_directory, const config::ClusterConfig& config,
    MemoryNodeId id);

// Removes the unlocked runtime directories of other clusters whose owner has no cluster file or
// holds a different cluster. A directory whose mark holds unsynced records stays.
void remove_orphaned_runtime_directories(const config::ClusterConfig& config);

}  // namespace fenceline::storage
