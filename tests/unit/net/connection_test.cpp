#include "net/connection.h"

#include <sys/socket.h>

#include <set>

#include "host_fixture.h"

namespace fenceline::net {
namespace {

class ConnectionTest : public HostTest, public LinkObserver {
  void on_frame(wire::LinkId /*link*/, ByteView /*frame*/) override {}
  void on_backlog_changed(wire::LinkId /*link*/, size_t /*backlog_bytes*/) override {}
  void on_link_failed(wire::LinkId /*link*/, CloseCause /*cause*/) override {}

 protected:
  // Without I/O threads, the server leaves its UDP port to the test.
  void SetUp() override {
    server->listen({.link_class = LinkClass::kClient});
    const SocketAddress address = parse_address(server->address).value();
    ASSERT_EQ(::bind(socket.get(), address.get(), address.size), 0);
    stream = dial_stream(*server).value().stream;
  }

  std::unique_ptr<RecordingNode> server = create_node();
  FileDescriptor socket{::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)};
  std::shared_ptr<TlsStream> stream;
};

TEST_F(ConnectionTest, FrameBehindOthersCausesALaterProbe) {
  Connection connection(*loop, *this,
                        {.link_class = LinkClass::kClient,
                         .stream = stream,
                         .heartbeats = std::make_shared<HeartbeatMonitor>(
                             true, std::chrono::hours(1), loop->get_time()),
                         .datagram_route = DatagramRoute{},
                         .cleanup_queue = &dialer->get_cleanup_queue()});
  const auto receive_probe = [&] {
    Bytes datagram(kMaxDatagramBytes);
    return ::recv(socket.get(), datagram.data(), datagram.size(), 0) == kDatagramOverheadBytes;
  };
  connection.allocate_frame(1)[0] = 41;
  connection.allocate_unreliable_frame(1)[0] = 42;
  connection.flush();
  EXPECT_FALSE(receive_probe());
  EXPECT_TRUE(run_until(receive_probe));
}

TEST_F(ConnectionTest, NodeLinkWhosePeerOffersADatagramRouteRepeatsNoNonce) {
  Connection connection(*loop, *this,
                        {.stream = stream,
                         .heartbeats = std::make_shared<HeartbeatMonitor>(
                             true, std::chrono::hours(1), loop->get_time()),
                         .node_channel = std::make_shared<NodeChannel>(*stream, TlsRole::kClient),
                         .datagram_route = DatagramRoute{},
                         .cleanup_queue = &dialer->get_cleanup_queue()});
  std::set<uint64_t> sequences;
  const auto send_until_channel_probes = [&] {
    for (int count = 0; count <= OrderedChannel::kMinDenseSendCount; ++count) {
      connection.allocate_unreliable_frame(1)[0] = 42;
      connection.flush();
    }
    Bytes datagram(kMaxDatagramBytes);
    const ssize_t size = ::recv(socket.get(), datagram.data(), datagram.size(), 0);
    if (DatagramHeader header; size > 0 && wire::Reader(datagram).read(header)) {
      EXPECT_TRUE(sequences.insert(header.sequence).second) << header.sequence;
    }
    return size == kDatagramOverheadBytes + ChannelHeader::kEncodedBytes;
  };
  EXPECT_TRUE(run_until(send_until_channel_probes));
}

}  // namespace
}  // namespace fenceline::net
