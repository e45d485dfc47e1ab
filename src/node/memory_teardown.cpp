#include "node/memory_teardown.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/signal_blocker.h"

namespace fenceline::node {
namespace {

// It shares the parent's thread-local storage, so it makes only system calls that cannot fail.
int wait_for_parent(void* argument) {
  pollfd parent{.fd = STDIN_FILENO, .events = POLLIN};
  ::syscall(SYS_prctl, PR_SET_NAME, "fenceline-exit");
  ::syscall(SYS_dup2, *static_cast<const int*>(argument), parent.fd);
  ::syscall(SYS_close_range, parent.fd + 1, ~0U, 0);
  ::syscall(SYS_poll, &parent, 1, -1);
  return 0;
}

}  // namespace

void defer_memory_teardown() {
  alignas(std::max_align_t) static std::array<uint8_t, 64 * kKiB> stack;
  static int parent_number = -1;
  const FileDescriptor parent(static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0)));
  if (!parent.is_open()) {
    return;
  }
  parent_number = parent.get();
  const SignalBlocker signal_blocker;
  ::clone(wait_for_parent, stack.end(), CLONE_VM, &parent_number);
}

}  // namespace fenceline::node
