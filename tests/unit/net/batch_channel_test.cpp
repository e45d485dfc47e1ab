#include "net/batch_channel.h"

#include <gtest/gtest.h>

#include "net/loop_thread.h"
#include "wire/codec.h"

namespace fenceline::net {
namespace {

TEST(BatchChannelTest, FullRingKeepsThePendingBatchUntilThereIsSpace) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Bytes received;
  BatchChannel channel(
      *loop, [&] { EXPECT_TRUE(channel.publish()); }, *loop,
      [&](ByteView batch) { append_bytes(received, batch); });
  Bytes expected;
  for (size_t index = 0; index < BatchChannel::kSlotCount + 3; ++index) {
    expected.push_back(index);
    channel.get_pending_batch().allocate_bytes(1)[0] = index;
    EXPECT_EQ(channel.publish(), index < BatchChannel::kSlotCount);
  }
  while (loop->run_once(TimePoint())) {
  }
  EXPECT_EQ(received, expected);
}

TEST(BatchChannelTest, BuffersShrinkAfterABurst) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  BatchChannel channel(
      *loop, [] {}, *loop, [](ByteView /*batch*/) {});
  for (const size_t size : {100 * kKiB, size_t{100}}) {
    for (size_t count = 0; count < 3 * BatchChannel::kSlotCount; ++count) {
      std::ignore = channel.get_pending_batch().allocate_bytes(size);
      ASSERT_TRUE(channel.publish());
      loop->run_once(TimePoint());
    }
  }
  EXPECT_LT(channel.get_pending_batch().capacity(), 2 * kKiB);
}

TEST(BatchChannelTest, ValuesCrossThreadsInOrder) {
  constexpr uint32_t kValueCount = 200000;
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  LoopThread consumer(EventLoop::create().value());
  uint32_t expected = 0;
  const auto check_batch = [&](ByteView batch) {
    wire::Reader reader(batch);
    for (uint32_t value = 0; reader.read(value); ++expected) {
      EXPECT_EQ(value, expected);
    }
    if (expected == kValueCount) {
      loop->stop();
    }
  };
  BatchChannel channel(
      *loop, [&] { channel.publish(); }, consumer.get_loop(), check_batch);
  consumer.start("consumer", ThreadPriority::kNormal);
  for (uint32_t value = 0; value < kValueCount; ++value) {
    wire::Writer(channel.get_pending_batch().allocate_bytes(sizeof(value))).write(value);
    channel.publish();
  }
  loop->run();
  consumer.stop();
  EXPECT_EQ(expected, kValueCount);
}

}  // namespace
}  // namespace fenceline::net
