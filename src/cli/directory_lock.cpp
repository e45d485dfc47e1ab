#include "cli/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/error.h"
#include "cli/write_text.h"

namespace fenceline::cli {

Result<FileDescriptor> lock_cluster_directory(const std::filesystem::path& directory) {
  FileDescriptor lock(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open()) {
    return make_system_error("cannot open the cluster directory " + directory.string());
  }
  if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    write_diagnostic("fenceline: waiting for another command that changes {}\n",
                     directory.string());
  }
  if (::flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error("cannot lock " + directory.string());
  }
  return lock;
}

}  // namespace fenceline::cli
