#include <openssl/ssl.h>
#include <sys/socket.h>

#include <filesystem>
#include <random>

#include "host_fixture.h"
#include "net/framing.h"

namespace fenceline::net {
namespace {

std::vector<Bytes> generate_frames(size_t frame_count, size_t max_size) {
  std::mt19937 random(1);
  std::vector<Bytes> frames{Bytes{10}, Bytes(max_size, 1)};
  while (frames.size() < frame_count) {
    // A random frame of one byte could be a status request.
    Bytes& frame = frames.emplace_back(
        std::max<size_t>(2, random() % (frames.size() % 10 == 0 ? max_size : 200)));
    std::generate(frame.begin(), frame.end(), std::ref(random));
  }
  return frames;
}

ptrdiff_t count_open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

// The parameter is the server's number of I/O threads.
class LinkTrafficTest : public HostTest, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    server->listen({.link_class = LinkClass::kClient, .io_threads = {GetParam()}});
    client->connect_to(*server);
    ASSERT_TRUE(run_until([&] { return !client->opened_links.empty(); }));
  }

  std::unique_ptr<RecordingNode> server = create_node();
  std::unique_ptr<RecordingNode> client = create_node();
};

TEST_P(LinkTrafficTest, FramesOfEverySizeArriveInOrder) {
  const std::vector<Bytes> expected = generate_frames(1000, wire::kMaxClientFrameBytes);
  for (const Bytes& frame : expected) {
    client->send_frame(frame);
    server->send_frame(frame);
  }
  ASSERT_TRUE(run_until(
      [&] { return server->frames.size() + client->frames.size() == 2 * expected.size(); }));
  EXPECT_TRUE(server->frames == expected);
  EXPECT_TRUE(client->frames == expected);
}

TEST_P(LinkTrafficTest, FrameSentAtLinkUpArrives) {
  size_t greeted_count = 1;
  server->handle_poll = [&] {
    if (std::exchange(greeted_count, server->opened_links.size()) != server->opened_links.size()) {
      server->send_frame(Bytes{42});
    }
    return kNoDeadline;
  };
  std::vector<std::unique_ptr<RecordingNode>> clients(20);
  for (auto& node : clients) {
    node = create_node();
    node->connect_to(*server);
    ASSERT_TRUE(run_until([&] { return !node->frames.empty(); }));
    EXPECT_EQ(node->frames[0], Bytes{42});
  }
}

TEST_P(LinkTrafficTest, CloseSendsQueuedFramesAndDiscardsLaterOnes) {
  server->send_frame(Bytes{10});
  server->host.close_link(server->opened_links[0]);
  server->send_frame(Bytes{11});
  EXPECT_THAT(server->closed_links, testing::IsEmpty());
  ASSERT_TRUE(run_until([&] { return !client->closed_links.empty(); }));
  EXPECT_THAT(client->frames, testing::ElementsAre(Bytes{10}));
  EXPECT_EQ(server->closed_links.size(), 1U);
}

TEST_P(LinkTrafficTest, StoppedReadingPushesBackAndLosesNothing) {
  server->host.set_reading(server->opened_links[0], false);
  server->host.request_poll();
  const Bytes frame(32 * kKiB, 2);
  size_t sent_count = 0;
  ASSERT_TRUE(run_until([&] {
    client->send_frame(frame);
    ++sent_count;
    return client->get_backlog_bytes() > kMiB;
  }));
  EXPECT_LT(server->frames.size(), sent_count);

  size_t polled_backlog_bytes = SIZE_MAX;
  client->handle_poll = [&] {
    polled_backlog_bytes = client->get_backlog_bytes();
    return kNoDeadline;
  };
  server->host.set_reading(server->opened_links[0], true);
  server->host.request_poll();
  EXPECT_TRUE(
      run_until([&] { return server->frames.size() == sent_count && polled_backlog_bytes == 0; }));
}

TEST_P(LinkTrafficTest, StalledHostThreadPushesBackAndLosesNothing) {
  const std::unique_ptr<TlsStream> stream = dial_stream(*server).value().stream;
  const Bytes plaintext = wire::encode(Bytes(32 * kKiB));
  // More than the socket buffers and the event channel hold together.
  constexpr size_t kFrameCount = 2048;
  for (size_t count = 0; count < kFrameCount; ++count) {
    stream->send(plaintext);
    stream->send_backlog();
  }
  EXPECT_GT(stream->get_backlog_bytes(), 0U);
  EXPECT_TRUE(run_until([&] {
    stream->send_backlog();
    return server->frames.size() == kFrameCount;
  }));
}

TEST_P(LinkTrafficTest, FramesContinueAcrossAKeyUpdate) {
  const std::unique_ptr<TlsStream> stream = dial_stream(*server).value().stream;
  const Bytes plaintext = wire::encode(Bytes(64 * kKiB - sizeof(uint32_t)));
  const auto transfer_frame = [&] {
    server->frames.clear();
    stream->send(plaintext);
    return run_until([&] {
      stream->send_backlog();
      return !server->frames.empty();
    });
  };
  for (size_t size = 0; size < RecordLayer::kMaxBytesPerKey; size += plaintext.size()) {
    ASSERT_TRUE(transfer_frame());
  }
  EXPECT_TRUE(transfer_frame());
}

TEST_P(LinkTrafficTest, LinkThatIsNotReadStillReportsItsClose) {
  server->host.set_reading(server->opened_links[0], false);
  server->send_frame(Bytes{10});
  ASSERT_TRUE(run_until([&] { return !client->frames.empty(); }));
  client.reset();
  ASSERT_TRUE(run_until([&] { return !server->closed_links.empty(); }));
  EXPECT_EQ(server->get_close_count(CloseCause::kPeer), 1U);
}

TEST_P(LinkTrafficTest, PeerThatNeverReadsIsClosedAtTheBacklogLimit) {
  const Result<AuthenticatedStream> peer = dial_stream(*server);
  const Bytes frame(wire::kMaxClientFrameBytes, 2);
  ASSERT_TRUE(run_until([&] {
    server->send_frame(frame);
    return !server->closed_links.empty();
  }));
  EXPECT_EQ(server->get_close_count(CloseCause::kBacklogLimit), 1U);
}

TEST_P(LinkTrafficTest, OversizedFrameClosesItsLink) {
  client->send_frame(Bytes(wire::kMaxClientFrameBytes + 1));
  ASSERT_TRUE(run_until([&] { return !client->closed_links.empty(); }));
  EXPECT_EQ(server->get_close_count(CloseCause::kOversizedFrame), 1U);
  EXPECT_THAT(server->frames, testing::IsEmpty());
}

TEST_P(LinkTrafficTest, ForgedRecordClosesItsLink) {
  const std::unique_ptr<TlsStream> stream = dial_stream(*server).value().stream;
  const std::array<uint8_t, 5 + 32> record{0x17, 0x03, 0x03, 0x00, 32};
  ASSERT_GT(::send(stream->get_descriptor(), record.data(), record.size(), 0), 0);
  ASSERT_TRUE(run_until([&] { return !server->closed_links.empty(); }));
  EXPECT_EQ(server->get_close_count(CloseCause::kInvalidRecord), 1U);
}

TEST_P(LinkTrafficTest, SendingToAClosedPeerRaisesNoSignal) {
  const std::unique_ptr<TlsStream> stream = dial_stream(*server).value().stream;
  server.reset();
  ASSERT_TRUE(run_until([&] {
    stream->send(Bytes(4));
    return stream->get_failure().has_value();
  }));
  EXPECT_EQ(stream->get_failure(), CloseCause::kPeer);
}

TEST_P(LinkTrafficTest, DescriptorsReturnToTheBaselineAfterReconnects) {
  const ptrdiff_t baseline_count = count_open_descriptors();
  std::vector<std::unique_ptr<RecordingNode>> clients(50);
  for (auto& node : clients) {
    node = create_node();
    node->connect_to(*server);
  }
  for (size_t round = 1; round <= 3; ++round) {
    ASSERT_TRUE(
        run_until([&] { return server->opened_links.size() >= round * (clients.size() + 1); }));
    server->host.close_all_links();
  }
  clients.clear();
  EXPECT_TRUE(run_until([&] { return count_open_descriptors() <= baseline_count; }));
}

TEST_P(LinkTrafficTest, OnlyTouchedOrDueEndpointsArePolled) {
  const std::unique_ptr<RecordingNode> idle_node = create_node();
  const std::unique_ptr<RecordingNode> periodic_node = create_node();
  periodic_node->handle_poll = [&] { return loop->get_time() + std::chrono::milliseconds(1); };
  client->send_frame(Bytes{10});
  ASSERT_TRUE(run_until([&] { return !server->frames.empty() && periodic_node->poll_count >= 5; }));
  EXPECT_EQ(idle_node->poll_count, 1U);
}

class NodeLinkTest : public HostTest {
 protected:
  // Another process can hold the UDP port that has the number of the link's TCP port.
  void SetUp() override {
    for (int attempt_count = 0; attempt_count < 10 && !is_on_datagrams(); ++attempt_count) {
      server = create_node();
      client = create_node();
      expected.clear();
      server->listen();
      client->connect_to(*server);
      ASSERT_TRUE(run_until([&] { return !client->opened_links.empty(); }));
      send_dense_traffic(std::chrono::seconds(3));
    }
    ASSERT_TRUE(is_on_datagrams());
  }

  [[nodiscard]] bool is_on_datagrams() const {
    return server && server->host.collect_metrics().get_value("node_links_on_datagrams") == 1;
  }
  void send_frame(size_t size) {
    Bytes& frame = expected.emplace_back(size);
    wire::Writer(frame).write(expected.size());
    server->send_frame(frame);
  }
  void send_dense_traffic(Duration timeout) {
    for (const TimePoint deadline = loop->get_time() + timeout;
         !is_on_datagrams() && loop->get_time() < deadline;) {
      for (int index = 0; index < 4 * OrderedChannel::kMinDenseSendCount; ++index) {
        send_frame(100);
        loop->run_once(TimePoint{});
      }
    }
  }

  std::unique_ptr<RecordingNode> server;
  std::unique_ptr<RecordingNode> client;
  std::vector<Bytes> expected;
};

TEST_F(NodeLinkTest, LargeFrameReturnsItToTheStreamForAWhile) {
  send_frame(OrderedChannel::kMaxFrameRunBytes);
  ASSERT_TRUE(run_until([&] { return client->frames.size() == expected.size(); }));
  EXPECT_FALSE(is_on_datagrams());
  send_dense_traffic(std::chrono::seconds(60));
  EXPECT_TRUE(is_on_datagrams());
  ASSERT_TRUE(run_until([&] { return client->frames.size() == expected.size(); }));
  EXPECT_TRUE(client->frames == expected);
}

TEST_F(NodeLinkTest, CloseDeliversTheFramesOfTheLastDatagram) {
  send_frame(100);
  server->host.close_link(server->opened_links[0]);
  ASSERT_TRUE(run_until([&] { return !client->closed_links.empty(); }));
  EXPECT_TRUE(client->frames == expected);
}

INSTANTIATE_TEST_SUITE_P(IoThreads, LinkTrafficTest, testing::Values(0, 2),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace fenceline::net
