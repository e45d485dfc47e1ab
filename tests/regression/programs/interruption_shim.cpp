// A preloaded library that kills the process just before its KILL_AT_CALL-th call, counted from 1,
// that connects a socket, or that syncs, renames or removes a file. With PAUSE_AT_CALL it stops
// the process instead. With KILL_AT_RENAME it kills the process just before it first renames a file
// to a path that contains that text.
#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>

namespace {

std::atomic<long> call_count = 0;

bool is_selected_call(const char* variable_name, long call_number) {
  const char* value = std::getenv(variable_name);
  return value != nullptr && std::strtol(value, nullptr, 10) == call_number;
}

template <typename... Arguments>
int forward_call(const char* function_name, Arguments... arguments) {
  const long call_number = ++call_count;
  if (is_selected_call("KILL_AT_CALL", call_number)) {
    ::kill(::getpid(), SIGKILL);
  } else if (is_selected_call("PAUSE_AT_CALL", call_number)) {
    std::raise(SIGSTOP);
  }
  return reinterpret_cast<int (*)(Arguments...)>(::dlsym(RTLD_NEXT, function_name))(arguments...);
}

}  // namespace

extern "C" {

int connect(int descriptor, const sockaddr* address, socklen_t size) {
  // A command dials all nodes of a role at once, so every fifth connection is a distinct step.
  static std::atomic<long> connection_count = 0;
  return connection_count++ % 5 == 0 ? forward_call("connect", descriptor, address, size)
                                     : reinterpret_cast<decltype(&connect)>(::dlsym(
                                           RTLD_NEXT, "connect"))(descriptor, address, size);
}

int fsync(int descriptor) { return forward_call("fsync", descriptor); }

int fdatasync(int descriptor) { return forward_call("fdatasync", descriptor); }

int rename(const char* source, const char* target) noexcept {
  if (const char* text = std::getenv("KILL_AT_RENAME");
      text != nullptr && std::strstr(target, text) != nullptr) {
    ::kill(::getpid(), SIGKILL);
  }
  return forward_call("rename", source, target);
}

int remove(const char* path) noexcept { return forward_call("remove", path); }
}
