#include "base/version.h"

#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>

#include <fmt/core.h>

namespace fenceline {
namespace {

// It is never destroyed, because a background thread can connect during exit.
std::string& get_program_name() {
  static auto* const name = new std::string(program_invocation_short_name);
  return *name;
}

}  // namespace

std::string get_version() { return FENCELINE_VERSION; }

std::string get_process_name() {
  constexpr size_t kMaxProgramLength = 64;
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), HOST_NAME_MAX);
  return fmt::format("{}@{}/{}", get_program_name().substr(0, kMaxProgramLength), host.data(),
                     ::getpid());
}

void set_program_name(std::string name) { get_program_name() = std::move(name); }

}  // namespace fenceline
