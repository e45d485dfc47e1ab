// A preloaded library that fails one pread64 of an SQLite file with EIO, and deletes the file
// FAULT_FLAG that requested it.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  if (path.extension() == ".sqlite" && ::unlink(std::getenv("FAULT_FLAG")) == 0) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, descriptor, buffer, size, offset);
}
