#include "node/data_volume.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/error.h"
#include "base/files.h"
#include "config/cluster_directory.h"

namespace fenceline::node {
namespace {

namespace fs = std::filesystem;

fs::path get_record_path(const fs::path& cluster_directory, MemoryNodeId id) {
  return cluster_directory / fmt::format("memory-{}.volume", id.value);
}

// Empty if there is no record.
fs::path read_recorded_mount_point(const fs::path& cluster_directory, MemoryNodeId id) {
  return read_file(get_record_path(cluster_directory, id), FileAccess::kPublic).value_or("");
}

// Kernels before 5.8 lack the attribute, which only a bind mount within one file system needs.
bool is_mount_point(const fs::path& path) {
  struct statx status {};
  struct statx parent {};
  return ::statx(AT_FDCWD, path.c_str(), 0, 0, &status) == 0 &&
         ::statx(AT_FDCWD, path.parent_path().c_str(), 0, 0, &parent) == 0 &&
         ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
          status.stx_dev_major != parent.stx_dev_major ||
          status.stx_dev_minor != parent.stx_dev_minor);
}

fs::path find_mount_point(const fs::path& directory) {
  std::error_code error;
  fs::path path = fs::canonical(directory, error);
  while (path.has_relative_path() && !is_mount_point(path)) {
    path = path.parent_path();
  }
  return path;
}

}  // namespace

Result<> check_data_volume(const fs::path& cluster_directory, MemoryNodeId id) {
  const fs::path mount_point = read_recorded_mount_point(cluster_directory, id);
  std::error_code error;
  // A subdirectory, such as that of an interrupted `restore`, is no store.
  const bool has_files = std::any_of(
      fs::directory_iterator(config::get_data_directory(cluster_directory, id), error),
      fs::directory_iterator(), [&](const auto& entry) { return !entry.is_directory(error); });
  if (mount_point.empty() || has_files || is_mount_point(mount_point)) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the data volume of memory-{} is not mounted at {}; mount it, or delete {} to "
                    "start with an empty store without it",
                    id.value, mount_point.string(),
                    get_record_path(cluster_directory, id).string());
}

Result<> record_data_volume(const fs::path& cluster_directory, MemoryNodeId id) {
  fs::path mount_point = find_mount_point(config::get_data_directory(cluster_directory, id));
  if (!mount_point.has_relative_path() || mount_point == find_mount_point(cluster_directory)) {
    mount_point.clear();
  }
  return mount_point == read_recorded_mount_point(cluster_directory, id)
             ? Result<>()
             : write_file(get_record_path(cluster_directory, id), mount_point.string(),
                          FileAccess::kPublic);
}

}  // namespace fenceline::node
