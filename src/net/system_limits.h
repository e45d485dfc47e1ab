// The descriptors and cores that this process may use.
//
// Thread: any.
#pragma once

#include <cstddef>
#include <filesystem>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace fenceline::net {

// Raises the soft limit on open descriptors to the hard limit. Fails, naming the remedy, if that is
// below `required_count`.
[[nodiscard]] Result<> raise_descriptor_limit(size_t required_count);

// Renumbers `descriptor` above all ordinary ones if raise_descriptor_limit has run. Linux closes a
// killed process's descriptors from the highest down, so peers notice the crash of a leader without
// waiting 20 microseconds for each of its client sockets.
[[nodiscard]] FileDescriptor move_to_high_descriptor(FileDescriptor descriptor);

// Like make_system_error, and names the remedy if errno says that no descriptor is left.
[[nodiscard]] tl::unexpected<Error> make_descriptor_error(std::string_view operation);

struct CpuQuota {
  // In whole cores; SIZE_MAX if there is no quota.
  size_t core_count = SIZE_MAX;
  // The same for all processes that share the quota: the inode of its control group.
  uint64_t group_id = 0;
};

// The lowest CPU quota of this process's control group (version 1 or 2) and its ancestors. `root`
// is the directory that holds proc and sys.
[[nodiscard]] CpuQuota read_cpu_quota(const std::filesystem::path& root);

// The cores in the affinity mask, or the control group's CPU quota if that is lower.
[[nodiscard]] size_t get_usable_core_count();

}  // namespace fenceline::net
