// A preloaded library that fails openat for writing with EROFS, while the file FAULT_FLAG exists.
#include <dlfcn.h>
#include <linux/fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

extern "C" int openat(int directory, const char* name, int flags, int mode) {
  if (directory != AT_FDCWD && (flags & O_ACCMODE) != O_RDONLY &&
      ::access(std::getenv("FAULT_FLAG"), F_OK) == 0) {
    errno = EROFS;
    return -1;
  }
  return reinterpret_cast<decltype(&openat)>(::dlsym(RTLD_NEXT, "openat"))(directory, name, flags,
                                                                           mode);
}
