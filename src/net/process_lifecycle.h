// Keeps this module safe across fork() and exit() in a process that it does not control.
//
// Invariants: a child never acts on a socket or an epoll instance that it shares with its parent.
// No background thread is within a round during fork(), which would leave OpenSSL's locks held in
// the child, or once exit() has reached OpenSSL's cleanup.
//
// Thread: any.
#pragma once

#include <cstdint>

#include <absl/functional/function_ref.h>

namespace fenceline::net {

// Remembers which process constructed it.
class ProcessToken {
 public:
  ProcessToken();

  // Whether this is a copy that fork() made. It makes no system call.
  [[nodiscard]] bool is_inherited() const;

 private:
  uint64_t fork_depth_;
};

// Calls `run_round` while fork() and exit() wait. Returns false instead if the process is exiting.
[[nodiscard]] bool run_background_round(absl::FunctionRef<void()> run_round);

// Makes exit() end the background rounds before it runs the handlers that are registered so far.
void stop_background_rounds_at_exit();

}  // namespace fenceline::net
