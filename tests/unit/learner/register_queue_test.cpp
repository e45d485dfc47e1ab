#include "learner/register_queue.h"

#include <gtest/gtest.h>

namespace fenceline::learner {
namespace {

constexpr uint64_t kFirstIndex = 100;
constexpr uint64_t kEndIndex = 200;

// From empty to larger than a chunk.
Bytes make_value(uint64_t index) { return Bytes(index % 10 * 8 * kKiB, index); }

RegisterQueue make_queue() {
  RegisterQueue queue;
  queue.restart_at(kFirstIndex);
  for (uint64_t index = kFirstIndex; index < kEndIndex; ++index) {
    queue.append_register(make_value(index));
  }
  return queue;
}

TEST(RegisterQueue, RunsCoverEveryRegisterInOrder) {
  const RegisterQueue queue = make_queue();
  size_t remaining_bytes = queue.get_size_from(0);
  for (uint64_t index = kFirstIndex; index < kEndIndex;) {
    EXPECT_EQ(queue.get_size_from(index), remaining_bytes);
    const RegisterQueue::Run run = queue.get_run(index);
    ASSERT_EQ(run.registers.count_registers(), run.count);
    for (const ByteView value : run.registers) {
      ASSERT_EQ(copy_bytes(value), make_value(index++));
    }
    remaining_bytes -= run.registers.bytes.size();
  }
  EXPECT_EQ(remaining_bytes, 0);
}

TEST(RegisterQueue, TrimBelowKeepsTheGivenIndex) {
  RegisterQueue queue = make_queue();
  queue.trim_below(152);
  EXPECT_FALSE(queue.contains(149));
  EXPECT_EQ(copy_bytes(queue.get_register(152)), make_value(152));
}

TEST(RegisterQueue, TrimToSizeKeepsTheNewest) {
  RegisterQueue queue = make_queue();
  queue.trim_to_size(kMiB);
  EXPECT_GE(queue.get_size_from(0), kMiB);
  EXPECT_LT(queue.get_size_from(0), kMiB + 128 * kKiB);
  EXPECT_TRUE(queue.contains(kEndIndex - 1));
}

}  // namespace
}  // namespace fenceline::learner
