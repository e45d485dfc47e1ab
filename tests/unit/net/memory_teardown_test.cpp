#include "node/memory_teardown.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace fenceline::node {
namespace {

TEST(DeferMemoryTeardown, ItsProcessHoldsNoDescriptorAndExitsAfterTheKilledParent) {
#ifdef FENCELINE_HAS_SANITIZER
  GTEST_SKIP() << "a sanitizer cannot follow a process that shares its memory";
#endif
  // Makes this process inherit the orphan.
  ASSERT_EQ(::prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  std::array<int, 2> pipe{};
  ASSERT_EQ(::pipe2(pipe.data(), O_CLOEXEC), 0);
  const pid_t parent = ::fork();
  if (parent == 0) {
    defer_memory_teardown();
    ::close(pipe[1]);
    ::pause();
  }
  ::close(pipe[1]);
  char byte = 0;
  EXPECT_EQ(::read(pipe[0], &byte, 1), 0);
  ::close(pipe[0]);

  ::kill(parent, SIGKILL);
  ASSERT_EQ(::waitpid(parent, nullptr, 0), parent);
  int status = -1;
  EXPECT_GT(::waitpid(-1, &status, __WALL), 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace fenceline::node
