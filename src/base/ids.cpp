#include "base/ids.h"

#include <fmt/core.h>

namespace fenceline {

std::string to_string(Principal principal) {
  switch (principal.role) {
    case Role::kReplica:
      return fmt::format("replica-{}", principal.index);
    case Role::kMemoryNode:
      return fmt::format("memory-{}", principal.index);
    case Role::kClient:
      return fmt::format("client-{}", principal.index);
    case Role::kMirror:
      return fmt::format("mirror-{}", principal.index);
    case Role::kOtherSite:
      return fmt::format("server {} of the other site", principal.index);
    case Role::kSubscriber:
      return "subscriber";
    case Role::kOperator:
      break;
  }
  return "operator";
}

const char* get_command_name(Role role) {
  if (role == Role::kMirror) {
    return "mirror";
  }
  return role == Role::kReplica ? "replica" : "memory";
}

std::string to_string(Epoch epoch) { return fmt::format("{}.{}", epoch.term, epoch.round); }

}  // namespace fenceline
