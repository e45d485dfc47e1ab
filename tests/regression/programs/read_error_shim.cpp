// A preloaded library that fails pread on the files whose path contains FAULT_PATH, while the file
// FAULT_FLAG exists. FAULT_ERRNO replaces EIO. FAULT_OFFSET limits the fault to reads of that byte.
#include <dlfcn.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

long get_number(const char* variable_name, long default_value) {
  const char* text = std::getenv(variable_name);
  return text != nullptr ? std::stol(text) : default_value;
}

bool should_fail(int descriptor, size_t size, off_t offset) {
  const off_t fault_offset = get_number("FAULT_OFFSET", offset);
  if (::access(std::getenv("FAULT_FLAG"), F_OK) != 0 || fault_offset < offset ||
      fault_offset >= offset + static_cast<off_t>(size)) {
    return false;
  }
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  return path.find(std::getenv("FAULT_PATH")) != std::string::npos;
}

}  // namespace

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (should_fail(descriptor, size, offset)) {
    errno = static_cast<int>(get_number("FAULT_ERRNO", EIO));
    return -1;
  }
  return reinterpret_cast<decltype(&pread)>(::dlsym(RTLD_NEXT, "pread"))(descriptor, buffer, size,
                                                                         offset);
}
