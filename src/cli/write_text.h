// Writes to a standard stream. Unlike stdio, it waits if another process has set O_NONBLOCK.
#pragma once

#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <tuple>

#include <fmt/core.h>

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

// Writes to standard error.
template <typename... Arguments>
void write_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::ignore =
      write_text(STDERR_FILENO, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace fenceline::cli
