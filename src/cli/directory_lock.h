// Serializes the commands that change one cluster directory.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "fenceline/result.h"

namespace fenceline::cli {

// Waits for the exclusive lock of `directory`, which lasts while the result is open.
[[nodiscard]] Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory);

}  // namespace fenceline::cli
