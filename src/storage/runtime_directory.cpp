#include "storage/runtime_directory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cerrno>

#include "base/error.h"
#include "base/files.h"
#include "config/cluster_directory.h"
#include "crypto/text_encoding.h"
#include "storage/high_water_mark.h"

namespace fenceline::storage {
namespace {

using Path = std::filesystem::path;

// Followed by "-<boot id>", except in format version 1.
constexpr std::string_view kMarkName = "mark";
// A symbolic link to the cluster directory.
constexpr std::string_view kOwnerLinkName = "cluster";

std::vector<Path> list_entries(const Path& directory, std::string_view name_prefix) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with(name_prefix)) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

bool is_own_directory(const Path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == ::geteuid();
}

// The parent is usually world-writable, and whoever can write the mark can forge log records.
Result<> create_private_directory(const Path& path) {
  std::error_code reported_by_mkdir;
  std::filesystem::create_directories(path.parent_path(), reported_by_mkdir);
  if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    return make_system_error(
        fmt::format("create {} (runtime_directory in cluster.toml)", path.string()));
  }
  if (!is_own_directory(path)) {
    return make_error(ErrorCode::kUnauthorized,
                      "{} is not a directory of this user; remove it or change its owner",
                      path.string());
  }
  return {};
}

Result<FileDescriptor> lock_directory(const Path& path, int lock_operation) {
  FileDescriptor directory(::open(path.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open() || ::flock(directory.get(), lock_operation) != 0) {
    return make_system_error("lock " + path.string());
  }
  return directory;
}

bool belongs_to_cluster(const Path& runtime_directory, const config::ClusterConfig& config) {
  return runtime_directory.filename().string().find(crypto::encode_hex(config.id)) !=
         std::string::npos;
}

bool is_orphaned(const Path& runtime_directory) {
  std::error_code error;
  const Path owner = std::filesystem::read_symlink(runtime_directory / kOwnerLinkName, error);
  if (error) {
    return false;
  }
  const Result<config::ClusterConfig> config = config::load_config(owner);
  return config ? !belongs_to_cluster(runtime_directory, *config)
                : config.error().code == ErrorCode::kNotFound;
}

// A shared mark would make each copy's disk look old to the other.
Result<> validate_owner(const Path& cluster_directory, const config::ClusterConfig& config,
                        MemoryNodeId id) {
  const Path runtime_directory = config::get_runtime_directory(config, id);
  std::error_code error;
  const Path owner = std::filesystem::read_symlink(runtime_directory / kOwnerLinkName, error);
  if (error || std::filesystem::equivalent(owner, cluster_directory, error) ||
      !std::filesystem::exists(config::get_data_directory(owner, id), error)) {
    return {};
  }
  const Result<config::ClusterConfig> other = config::load_config(owner);
  const config::NodeConfig& node = config.memory_nodes[id.value];
  if (other && other->find_principal(node.key) == to_principal(id) &&
      other->memory_nodes[id.value].get_address() != node.get_address()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} belongs to memory-{} in {}, which has another address; set another "
                      "runtime_directory in cluster.toml of the copy, or move its data away",
                      runtime_directory.string(), id.value, owner.string());
  }
  return {};
}

bool may_hold_unsynced_records(const Path& runtime_directory) {
  const Result<std::string> mark = find_mark_path(runtime_directory).and_then([](const Path& path) {
    return read_file(path, FileAccess::kOwnerOnly);
  });
  return mark ? HighWaterMark::has_staged_bytes(copy_bytes(to_byte_view(*mark)))
              : mark.error().code != ErrorCode::kNotFound;
}

}  // namespace

Result<Path> find_mark_path(const Path& runtime_directory) {
  // A version 1 mark has no boot id, but no file of a tmpfs outlives its boot.
  struct statfs file_system {};
  if (Path path = runtime_directory / kMarkName;
      ::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC) {
    return path;
  }
  const Result<std::string> boot_id =
      read_file("/proc/sys/kernel/random/boot_id", FileAccess::kPublic);
  FENCELINE_RETURN_IF_ERROR(boot_id);
  return runtime_directory /
         fmt::format("{}-{}", kMarkName, boot_id->substr(0, boot_id->find('\n')));
}

Result<Path> prepare_mark_path(const Path& runtime_directory) {
  FENCELINE_RETURN_IF_ERROR(create_private_directory(runtime_directory));
  Result<Path> mark_path = find_mark_path(runtime_directory);
  FENCELINE_RETURN_IF_ERROR(mark_path);
  for (const Path& path : list_entries(runtime_directory, kMarkName)) {
    if (path != *mark_path) {
      ::unlink(path.c_str());
    }
  }
  return mark_path;
}

Result<FileDescriptor> lock_runtime_directory(const Path& cluster_directory,
                                              const config::ClusterConfig& config,
                                              MemoryNodeId id) {
  const Path runtime_directory = config::get_runtime_directory(config, id);
  FENCELINE_RETURN_IF_ERROR(create_private_directory(runtime_directory));
  Result<FileDescriptor> lock = lock_directory(runtime_directory, LOCK_SH);
  FENCELINE_RETURN_IF_ERROR(lock);
  FENCELINE_RETURN_IF_ERROR(validate_owner(cluster_directory, config, id));
  const Path link = runtime_directory / kOwnerLinkName;
  ::unlink(link.c_str());
  if (::symlink(std::filesystem::absolute(cluster_directory).c_str(), link.c_str()) != 0) {
    return make_system_error("create " + link.string());
  }
  return lock;
}

void remove_orphaned_runtime_directories(const config::ClusterConfig& config) {
  for (const Path& path : list_entries(config.runtime_directory, "fenceline-")) {
    // The other nodes of a cluster that was moved still name its former directory.
    if (!is_own_directory(path) || belongs_to_cluster(path, config)) {
      continue;
    }
    const Result<FileDescriptor> lock = lock_directory(path, LOCK_EX | LOCK_NB);
    if (lock && is_orphaned(path) && !may_hold_unsynced_records(path)) {
      std::error_code retried_at_next_start;
      std::filesystem::remove_all(path, retried_at_next_start);
    }
  }
}

}  // namespace fenceline::storage
