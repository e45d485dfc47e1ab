// The directory that holds a gateway's index. One process at a time writes it. Thread: any.
#pragma once

#include <filesystem>

#include "base/file_descriptor.h"
#include "fenceline/result.h"

namespace fenceline::gateway {

// Creates `directory` if it is missing. The lock lasts as long as the result.
[[nodiscard]] Result<FileDescriptor> lock_index_directory(const std::filesystem::path& directory);

// The files of one index. Only `primary` can hold message counts that the log no longer supplies.
struct IndexPaths {
  explicit IndexPaths(const std::filesystem::path& primary_path);

  // Renames the closed `path`, which is damaged or has an abandoned history. If an earlier file has
  // that name, `path` is only its incomplete replacement, and is removed.
  static void set_aside(const std::filesystem::path& path);
  // Requires that `primary` holds all message counts.
  void remove_replaced_files() const;

  std::filesystem::path primary;
  // Holds the slots after a gap, while the log cannot continue `primary`.
  std::filesystem::path partial;
};

// Writes a snapshot of each index in `input_directory`, whose gateway may be running, to
// `output_directory`. A file of the same name is replaced once its snapshot is complete and its
// counts are intact. Returns the number of damaged chunks of messages.
[[nodiscard]] Result<uint64_t> copy_index(const std::filesystem::path& input_directory,
                                          const std::filesystem::path& output_directory);

}  // namespace fenceline::gateway
