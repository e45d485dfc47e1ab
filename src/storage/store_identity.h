// Where a store is: its machine, and its directory on that machine. A copy of the files has another
// identity. A block snapshot that is restored in place has the same.
//
// Thread: any. read_store_identity blocks.
#pragma once

#include <filesystem>

#include "base/fields.h"
#include "fenceline/result.h"

namespace fenceline::storage {

// The default value is the unknown identity. Both members survive a reboot.
struct StoreIdentity {
  // A hash of /etc/machine-id, which may be absent.
  uint64_t machine = 0;
  // A hash of the directory's inode number and, if the file system keeps it, its creation time.
  uint64_t directory = 0;
  FENCELINE_FIELDS(machine, directory)

  friend bool operator==(StoreIdentity, StoreIdentity) = default;
};

[[nodiscard]] Result<StoreIdentity> read_store_identity(
    const std::filesystem::path& data_directory);

}  // namespace fenceline::storage
