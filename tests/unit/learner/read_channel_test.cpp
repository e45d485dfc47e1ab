#include "learner/read_channel.h"

#include <gtest/gtest.h>

#include "reader_fixture.h"

namespace fenceline::learner {
namespace {

using namespace std::chrono_literals;

struct ReadChannelTest : ReaderFixture, testing::Test {
  // Reads from a node that answers after `latency`, and returns the number of requests sent.
  int complete_read(Duration latency) {
    int request_count = 0;
    do {
      channel.send_request(NodeSet(1), memory::HistoryRequest{});
      ++request_count;
      host.advance_time(latency);
    } while (channel.poll_idle());
    const auto requests = host.take_sent<memory::HistoryRequest>(get_memory_link(0));
    send_from({0}, memory::HistoryReply{.request_id = requests.back().request_id});
    EXPECT_TRUE(channel.take_reply<memory::HistoryReply>());
    channel.finish_read();
    return request_count;
  }

  // Returns the request's identifier.
  uint64_t send_request(uint32_t node) {
    channel.send_request(NodeSet().set(node), memory::HistoryRequest{});
    return host.take_sent<memory::HistoryRequest>(get_memory_link(node)).back().request_id;
  }

  // Receives `byte_count` bytes every 10 ms. Returns whether the read times out within `duration`.
  bool wait_for_timeout(Duration duration, uint64_t byte_count = 0) {
    for (; duration > 0ms && !channel.poll_idle(); duration -= 10ms) {
      host.advance_time(10ms);
      host.received_byte_count += byte_count;
    }
    return channel.poll_idle();
  }

  bool deliver_reply(uint32_t node, uint64_t request_id) {
    send_from({node}, memory::HistoryReply{.request_id = request_id});
    return channel.take_reply<memory::HistoryReply>() && channel.get_node().value == node;
  }

  ReadChannel channel{client.get_remote()};
};

TEST_F(ReadChannelTest, TimeoutFollowsTheLatencyOfTheLastRead) {
  EXPECT_EQ(complete_read(150ms), 3);
  EXPECT_EQ(complete_read(150ms), 1);
  EXPECT_EQ(complete_read(1ms), 1);
  EXPECT_EQ(complete_read(60ms), 2);
}

TEST_F(ReadChannelTest, DoesNotTimeOutWhileTheLinkDelivers) {
  send_request(0);
  EXPECT_FALSE(wait_for_timeout(20s, kKiB));
  EXPECT_TRUE(wait_for_timeout(2s));
}

TEST_F(ReadChannelTest, FewBytesDoNotPostponeTheTimeout) {
  send_request(0);
  EXPECT_TRUE(wait_for_timeout(50ms, 30));
}

TEST_F(ReadChannelTest, OtherFramesPostponeTheTimeoutOnlyUntilAPingReturns) {
  send_request(0);
  ASSERT_FALSE(wait_for_timeout(50ms, kKiB));
  const auto pings = host.take_sent<memory::PingRequest>(get_memory_link(0));
  ASSERT_EQ(pings.size(), 1U);
  send_from({0}, memory::PingReply{pings[0].request_id});
  EXPECT_TRUE(wait_for_timeout(50ms, kKiB));
}

// Node 0 delivers a long reply at 10 Mbit/s, and any node could serve the read.
struct SourceProbeTest : ReadChannelTest {
  static constexpr uint64_t kBytesPerStep = 12'500;

  SourceProbeTest() {
    channel.send_request(NodeSet(0b11111), memory::HistoryRequest{});
    EXPECT_FALSE(wait_for_timeout(50ms, kBytesPerStep));
  }

  // Returns the number of pings that it has answered.
  size_t answer_pings(uint32_t node) {
    const auto pings = host.take_sent<memory::PingRequest>(get_memory_link(node));
    for (const memory::PingRequest& ping : pings) {
      EXPECT_EQ(ping.should_pad_reply, node != 0);
      send_from({node}, memory::PingReply{ping.request_id});
    }
    return pings.size();
  }
};

TEST_F(SourceProbeTest, LeavesANodeThatIsMuchSlowerThanAnother) {
  host.advance_time(1ms);
  ASSERT_EQ(answer_pings(1), 1);
  ASSERT_TRUE(channel.poll_idle());
  channel.send_request(NodeSet(0b11111), memory::HistoryRequest{});
  EXPECT_EQ(host.take_sent<memory::HistoryRequest>(get_memory_link(1)).size(), 1);
}

TEST_F(SourceProbeTest, StaysAndProbesRarelyIfTheReadersOwnLinkIsSlow) {
  size_t probe_count = 0;
  for (int step = 0; step < 200; ++step) {
    ASSERT_FALSE(channel.poll_idle());
    // The padding of a probe takes 26 ms on the reader's link.
    host.advance_time(30ms);
    host.received_byte_count += 3 * kBytesPerStep;
    probe_count += answer_pings(1) + answer_pings(2) + answer_pings(3) + answer_pings(4);
  }
  EXPECT_GT(probe_count, 4);
  EXPECT_LE(8 * (probe_count - 1) * memory::kReplyPaddingBytes, host.received_byte_count);
}

TEST_F(SourceProbeTest, ProbesTheNextNodeIfOneHangs) {
  ASSERT_FALSE(wait_for_timeout(210ms, kBytesPerStep));
  host.advance_time(1ms);
  ASSERT_EQ(answer_pings(2), 1);
  EXPECT_TRUE(channel.poll_idle());
}

TEST_F(SourceProbeTest, IgnoresTheProbeIfNothingIsQueuedOnTheLink) {
  host.advance_time(1ms);
  ASSERT_GT(answer_pings(0), 0);
  ASSERT_EQ(answer_pings(1), 1);
  EXPECT_FALSE(channel.poll_idle());
}

TEST_F(ReadChannelTest, UsesALateReplyAndIgnoresThatOfTheRepeatedRequest) {
  const uint64_t first_id = send_request(0);
  ASSERT_TRUE(wait_for_timeout(1s));
  const uint64_t second_id = send_request(1);
  EXPECT_TRUE(deliver_reply(0, first_id));
  EXPECT_FALSE(deliver_reply(1, second_id));
  EXPECT_TRUE(deliver_reply(0, first_id));
}

TEST_F(ReadChannelTest, LateRefusalDoesNotCancelTheRepeatedRequest) {
  const uint64_t first_id = send_request(0);
  ASSERT_TRUE(wait_for_timeout(1s));
  const uint64_t second_id = send_request(1);
  ASSERT_TRUE(deliver_reply(0, first_id));
  channel.fail_read();
  EXPECT_TRUE(deliver_reply(1, second_id));
}

}  // namespace
}  // namespace fenceline::learner
