#include "net/ordered_channel.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "net/framing.h"

namespace fenceline::net {
namespace {

using namespace std::chrono_literals;

// One side of a link, with the input that the test has not yet passed to its channel.
class Side final : public ChannelTransport {
 public:
  void write_stream(ByteView bytes) override {
    append_bytes(peer->stream_input, bytes);
    stream_bytes += bytes.size();
  }
  bool read_stream() override {
    const std::optional<size_t> size = split_frames(
        stream_input, SIZE_MAX, [&](ByteView frame) { channel.receive_stream_frame(*this, frame); },
        [&](uint64_t offset) { return channel.rewind_input(offset); });
    EXPECT_EQ(size, stream_input.size());
    return !std::exchange(stream_input, {}).empty();
  }
  [[nodiscard]] bool has_stream_backlog() const override { return false; }
  void write_datagram(const ChannelHeader& header, ByteView frames) override {
    append_bytes(peer->datagram_input.emplace_back(wire::encode(header)), frames);
    datagram_frame_bytes += frames.size();
  }
  void deliver_frame(ByteView frame) override {
    uint64_t number = 0;
    ASSERT_TRUE(wire::Reader(frame).read(number));
    EXPECT_EQ(number, delivered_count++);
  }

  void send_frames(TimePoint now, size_t frame_count = 1, size_t frame_bytes = 100) {
    OutputBuffer frames;
    for (size_t index = 0; index < frame_count; ++index) {
      wire::Writer(append_frame(frames, frame_bytes)).write(sent_count++);
    }
    channel.send_frames(*this, frames.get_bytes(), now);
  }
  void read_datagrams(TimePoint now) {
    for (const Bytes& datagram : std::exchange(datagram_input, {})) {
      channel.receive_datagram(*this, datagram, now);
    }
  }

  OrderedChannel channel;
  Side* peer = nullptr;
  Bytes stream_input;
  std::deque<Bytes> datagram_input;
  uint64_t sent_count = 0;
  uint64_t delivered_count = 0;
  size_t stream_bytes = 0;
  size_t datagram_frame_bytes = 0;
};

class OrderedChannelTest : public testing::Test {
 protected:
  void SetUp() override {
    sender.peer = &receiver;
    receiver.peer = &sender;
  }

  void advance_time(Duration duration) {
    now += duration;
    for (Side* side : {&receiver, &sender}) {
      side->read_datagrams(now);
      side->read_stream();
      side->channel.poll(*side, now);
    }
  }
  void send_dense_traffic(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; advance_time(100us)) {
      sender.send_frames(now);
    }
  }
  void start_datagrams() {
    send_dense_traffic(10ms);
    ASSERT_TRUE(sender.channel.is_sending_datagrams());
  }

  TimePoint now = TimePoint{} + 1h;
  Side sender;
  Side receiver;
};

TEST_F(OrderedChannelTest, DenseTrafficLeavesTheStream) {
  start_datagrams();
  const size_t stream_bytes = sender.stream_bytes;
  send_dense_traffic(1s);
  EXPECT_EQ(sender.stream_bytes, stream_bytes);
  EXPECT_EQ(receiver.delivered_count, sender.sent_count);
}

TEST_F(OrderedChannelTest, SparseTrafficReturnsToTheStreamAndNeedsNoTimer) {
  start_datagrams();
  advance_time(5ms);
  const size_t datagram_frame_bytes = sender.datagram_frame_bytes;
  for (int index = 0; index < 100; ++index) {
    advance_time(5ms);
    sender.send_frames(now);
  }
  advance_time(5ms);
  EXPECT_EQ(sender.datagram_frame_bytes, datagram_frame_bytes);
  EXPECT_EQ(receiver.delivered_count, sender.sent_count);
  EXPECT_EQ(sender.channel.get_deadline(), kNoDeadline);
  EXPECT_EQ(receiver.channel.get_deadline(), kNoDeadline);
}

TEST_F(OrderedChannelTest, BlockedDatagramsDelayNoFrame) {
  for (int index = 0; index < 20'000; ++index) {
    sender.send_frames(now);
    receiver.datagram_input.clear();
    advance_time(100us);
    ASSERT_EQ(receiver.delivered_count, sender.sent_count);
  }
}

TEST_F(OrderedChannelTest, GapIsRepairedInOneRoundTrip) {
  start_datagrams();
  sender.send_frames(now);
  receiver.datagram_input.clear();
  sender.send_frames(now);
  advance_time(10us);
  advance_time(10us);
  EXPECT_EQ(receiver.delivered_count, sender.sent_count);
  EXPECT_FALSE(sender.channel.is_sending_datagrams());
}

TEST_F(OrderedChannelTest, LostLastDatagramIsResentAfterTheTimeout) {
  start_datagrams();
  advance_time(OrderedChannel::kAcknowledgmentDelay);
  sender.send_frames(now);
  receiver.datagram_input.clear();
  advance_time(OrderedChannel::kLossTimeout);
  advance_time(10us);
  EXPECT_EQ(receiver.delivered_count, sender.sent_count);
}

TEST_F(OrderedChannelTest, ReceiverThatDoesNotReadGetsAtMostAWindowOfDatagrams) {
  start_datagrams();
  const size_t datagram_frame_bytes = sender.datagram_frame_bytes;
  for (int index = 0; index < 1000; ++index) {
    sender.send_frames(now, 1, 8 * kKiB);
  }
  EXPECT_LE(sender.datagram_frame_bytes - datagram_frame_bytes, OrderedChannel::kWindowBytes);
  advance_time(10us);
  EXPECT_EQ(receiver.delivered_count, sender.sent_count);
}

TEST_F(OrderedChannelTest, PathThatPassesOnlyProbesIsTriedEverLessOften) {
  size_t attempt_count = 0;
  for (const TimePoint end_time = now + 60s; now < end_time; advance_time(500us)) {
    const bool was_sending_datagrams = sender.channel.is_sending_datagrams();
    sender.send_frames(now);
    attempt_count += !was_sending_datagrams && sender.channel.is_sending_datagrams() ? 1 : 0;
    std::erase_if(receiver.datagram_input, [](const Bytes& datagram) {
      return datagram.size() > ChannelHeader::kEncodedBytes;
    });
  }
  EXPECT_THAT(attempt_count, testing::AllOf(testing::Ge(10), testing::Le(16)));
}

TEST_F(OrderedChannelTest, RewindBeyondTheDeliveredFramesIsRefused) {
  sender.send_frames(now, 1, 96);
  advance_time(10us);
  EXPECT_TRUE(receiver.channel.rewind_input(100));
  EXPECT_FALSE(receiver.channel.rewind_input(101));
}

TEST_F(OrderedChannelTest, FramesArriveOnceAndInOrderUnderLossDuplicationAndReordering) {
  std::mt19937_64 random(1);
  const auto draw_chance = [&](uint64_t per_mille) { return random() % 1000 < per_mille; };
  for (int step = 0; step < 300'000; ++step) {
    const uint64_t fault_rate = step % 1000 < 900 ? 0 : 50;
    // Ends the backoff.
    if (step % 1000 == 0) {
      advance_time(OrderedChannel::kMaxBackoff);
    }
    now += std::chrono::microseconds(random() % (draw_chance(2) ? 20'000 : 200));
    Side& side = draw_chance(500) ? sender : receiver;
    side.send_frames(now, 1 + random() % 3,
                     8 + random() % (draw_chance(fault_rate) ? 40'000 : 200));
    std::deque<Bytes>& datagrams = side.peer->datagram_input;
    if (!datagrams.empty() && draw_chance(fault_rate)) {
      datagrams.pop_back();
    } else if (!datagrams.empty() && draw_chance(fault_rate)) {
      datagrams.push_back(datagrams.front());
    } else if (!datagrams.empty() && draw_chance(fault_rate)) {
      std::swap(datagrams.front(), datagrams.back());
    } else if (draw_chance(fault_rate)) {
      side.channel.return_to_stream(side);
    }
    if (draw_chance(600)) {
      side.read_datagrams(now);
    }
    if (draw_chance(300)) {
      side.read_stream();
    }
    side.channel.poll(side, now);
  }
  for (int round = 0; round < 3; ++round) {
    advance_time(OrderedChannel::kLossTimeout);
  }
  for (const Side* side : {&sender, &receiver}) {
    EXPECT_EQ(side->peer->delivered_count, side->sent_count);
    EXPECT_GT(side->datagram_frame_bytes, 5 * kMiB);
  }
}

}  // namespace
}  // namespace fenceline::net
