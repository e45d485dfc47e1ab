#include "engine/api/snapshot_lock.h"

#include <fcntl.h>
#include <unistd.h>

#include <mutex>
#include <set>

#include "base/error.h"

namespace fenceline::engine {
namespace {

// A record lock does not exclude its own process, which loses it by closing any descriptor of the
// file. So a second engine of this process must fail before it opens the file.
struct ProcessLocks {
  std::mutex mutex;
  std::set<std::string> keys;
};

// It is never destroyed, because an engine can be a static object.
ProcessLocks& get_process_locks() {
  static auto* const kLocks = new ProcessLocks;
  return *kLocks;
}

bool insert_key(const std::string& key) {
  const std::scoped_lock guard(get_process_locks().mutex);
  return get_process_locks().keys.insert(key).second;
}

}  // namespace

Result<std::unique_ptr<SnapshotLock>> SnapshotLock::acquire(const std::filesystem::path& path) {
  const std::string lock_path = path.string() + ".lock";
  const auto make_conflict_error = [&] {
    return make_error(ErrorCode::kInvalidArgument,
                      "another engine uses snapshot_path {}; give each copy its own",
                      path.string());
  };
  std::error_code error;
  const std::filesystem::path canonical_path = std::filesystem::weakly_canonical(lock_path, error);
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot create {}: {}", lock_path, error.message());
  }
  std::string key = fmt::format("{} {}", ::getpid(), canonical_path.string());
  if (!insert_key(key)) {
    return make_conflict_error();
  }
  std::unique_ptr<SnapshotLock> lock(new SnapshotLock(std::move(key)));
  lock->file_ = FileDescriptor(::open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!lock->file_.is_open()) {
    return make_system_error("cannot create " + lock_path);
  }
  const struct flock whole_file { .l_type = F_WRLCK, .l_whence = SEEK_SET };
  if (::fcntl(lock->file_.get(), F_SETLK, &whole_file) != 0) {
    return errno == EAGAIN || errno == EACCES ? make_conflict_error()
                                              : make_system_error("cannot lock " + lock_path);
  }
  return lock;
}

SnapshotLock::~SnapshotLock() {
  file_ = {};
  const std::scoped_lock guard(get_process_locks().mutex);
  get_process_locks().keys.erase(key_);
}

}  // namespace fenceline::engine
