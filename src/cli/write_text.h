// Writes to a standard stream. Unlike stdio, it waits if another process has set O_NONBLOCK.
#pragma once

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>

namespace fenceline::cli {

// Returns false and sets errno if a write fails.
[[nodiscard]] inline bool write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t size = ::write(descriptor, text.data(), text.size()); size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN || errno == EINTR) {
      pollfd request{descriptor, POLLOUT, 0};
      ::poll(&request, 1, -1);
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace fenceline::cli
