#include "learner/read_channel.h"

#include <gtest/gtest.h>

#include "reader_fixture.h"

namespace fenceline::consensus {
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

  ReadChannel channel{client.get_remote()};
};

TEST_F(ReadChannelTest, TimeoutFollowsTheLatencyOfTheLastRead) {
  EXPECT_EQ(complete_read(150ms), 3);
  EXPECT_EQ(complete_read(150ms), 1);
  EXPECT_EQ(complete_read(1ms), 1);
  EXPECT_EQ(complete_read(60ms), 2);
}

}  // namespace
}  // namespace fenceline::consensus
