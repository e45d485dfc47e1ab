// A preloaded library that blocks pwrite64, which SQLite uses, while the file FAULT_FLAG exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

extern "C" ssize_t pwrite64(int descriptor, const void* buffer, size_t size, off64_t offset) {
  while (::access(std::getenv("FAULT_FLAG"), F_OK) == 0) {
    ::usleep(10'000);
  }
  return ::syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
