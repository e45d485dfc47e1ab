// A preloaded library that fails with EROFS when a file is opened for writing relative to a
// directory descriptor, while the file FAULT_FLAG exists.
#include <dlfcn.h>
#include <linux/fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int openat(int directory, const char* name, int flags, int mode) {
  if (directory >= 0 && (flags & O_ACCMODE) != O_RDONLY &&
      ::access(std::getenv("FAULT_FLAG"), F_OK) == 0) {
    errno = EROFS;
    return -1;
  }
  return reinterpret_cast<decltype(&openat)>(::dlsym(RTLD_NEXT, "openat"))(directory, name, flags,
                                                                           mode);
}
