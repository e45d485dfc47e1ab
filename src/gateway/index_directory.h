// The directory that holds a gateway's index. One process at a time writes it. Thread: any.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "fenceline/result.h"

namespace fenceline::gateway {

// Creates `directory` if it is missing. The lock lasts as long as the result.
[[nodiscard]] Result<FileDescriptor> lock_index_directory(const std::filesystem::path& directory);

// Writes a snapshot of each index in `input_directory`, whose gateway may be running, to
// `output_directory`. A file of the same name is replaced once its snapshot is complete.
[[nodiscard]] Result<> copy_index(const std::filesystem::path& input_directory,
                                  const std::filesystem::path& output_directory);

}  // namespace fenceline::gateway
