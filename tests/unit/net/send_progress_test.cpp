// What a host reports about output that the network drops.
#include "net/send_progress.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include "host_fixture.h"

namespace fenceline::net {
namespace {

using namespace std::chrono_literals;

class SendProgressTest : public HostTest {
 protected:
  // Returns a node with unsent output on its link, which `server` does not read.
  std::unique_ptr<RecordingNode> create_blocked_sender(RecordingNode& server) {
    auto node = create_node();
    const size_t link_count = server.opened_links.size();
    node->connect_to(server);
    EXPECT_TRUE(run_until(
        [&] { return !node->opened_links.empty() && server.opened_links.size() > link_count; }));
    server.host.set_reading(server.opened_links.back(), false);
    EXPECT_TRUE(run_until([&] {
      const bool is_blocked = node->get_backlog_bytes() > kMiB;
      node->send_frame(Bytes(256 * kKiB, 1));
      return is_blocked;
    }));
    return node;
  }

  static wire::SendProgress get_progress(const RecordingNode& node) {
    return node.host.get_send_progress(node.outgoing_link);
  }
};

TEST_F(SendProgressTest, DroppedSegmentsCountAsUnsent) {
  const wire::Address address{kLoopbackHost, allocate_port()};
  const FileDescriptor listener = open_listener(address, LinkClass::kClient).value();
  const FileDescriptor sender = start_connect(address, LinkClass::kClient).value();
  ASSERT_TRUE(run_until([&] { return is_readable(listener.get()); }));
  const FileDescriptor receiver(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  sock_filter drop_instruction = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_instruction};
  ASSERT_EQ(::setsockopt(receiver.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)), 0);

  const Bytes output(12'000);
  ASSERT_EQ(::send(sender.get(), output.data(), output.size(), 0), std::ssize(output));
  EXPECT_TRUE(
      run_until([&] { return read_send_progress(sender.get()).unsent_bytes == output.size(); }));
}

TEST_F(SendProgressTest, BlockedLinkReportsTheDeliveriesOfAnotherLinkToItsPeer) {
  const auto server = create_node();
  server->listen();
  const auto blocked_node = create_blocked_sender(*server);
  const uint64_t blocked_bytes = get_progress(*blocked_node).delivered_bytes;
  // A busy machine can make a sample expire, and the next sender then takes a new one.
  EXPECT_TRUE(run_until([&] {
    const auto node = create_blocked_sender(*server);
    std::ignore = get_progress(*node);
    server->host.set_reading(server->opened_links.back(), true);
    EXPECT_TRUE(run_until(
        [&] { return get_progress(*node).unsent_bytes == 0 && node->get_backlog_bytes() == 0; }));
    server->frames.clear();
    return get_progress(*blocked_node).delivered_bytes > blocked_bytes + kMiB;
  }));
}

TEST(SendProgressAggregatorTest, AddsOnlyRecentDeliveriesOfCongestedLinksToTheSamePeer) {
  const auto get_total_bytes = [](const crypto::PublicKey& key) {
    return SendProgressAggregator().aggregate_sample(key, {}, {}).delivered_bytes;
  };
  const crypto::PublicKey peer_key{1};
  const crypto::PublicKey other_key{2};
  const uint64_t other_bytes = get_total_bytes(other_key);
  SendProgressAggregator aggregator;
  const auto count_added_bytes = [&](wire::SendProgress progress, Duration time) {
    const uint64_t previous_bytes = get_total_bytes(peer_key);
    std::ignore = aggregator.aggregate_sample(peer_key, progress, TimePoint(time));
    return get_total_bytes(peer_key) - previous_bytes;
  };
  EXPECT_EQ(count_added_bytes({.delivered_bytes = 100}, 0ms), 0);
  EXPECT_EQ(count_added_bytes({.delivered_bytes = 200, .unsent_bytes = 50}, 100ms), 0);
  EXPECT_EQ(count_added_bytes({.delivered_bytes = 230, .unsent_bytes = 20}, 200ms), 30);
  EXPECT_EQ(count_added_bytes({.delivered_bytes = 250}, 1s), 0);
  EXPECT_EQ(get_total_bytes(other_key), other_bytes);
}

}  // namespace
}  // namespace fenceline::net
