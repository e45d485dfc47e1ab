// What a PacketSocket learns about its peer from TCP, on a loopback connection.
#include "gateway/packet_socket.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <thread>

#include <gtest/gtest.h>

#include "net/socket.h"

namespace fenceline::gateway {
namespace {

using namespace std::literals;
using Clock = std::chrono::steady_clock;

class PacketSocketTest : public testing::Test {
 protected:
  // Connects `member_`, and returns the gateway's end after `accept_delay`.
  std::unique_ptr<PacketSocket> connect_member(Duration accept_delay = {}) {
    const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
    EXPECT_EQ(::bind(listener.get(), generic_address, sizeof(address)), 0);
    EXPECT_EQ(::listen(listener.get(), 1), 0);
    address.sin_port = htons(net::get_local_port(listener.get()));
    EXPECT_EQ(::connect(member_.get(), generic_address, sizeof(address)), 0);
    std::this_thread::sleep_for(accept_delay);
    FileDescriptor descriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    return std::make_unique<PacketSocket>(poller_, DetachedSocket{std::move(descriptor)}, [] {});
  }

  std::string receive_bytes(size_t size) {
    std::string bytes(size, '?');
    EXPECT_EQ(::recv(member_.get(), bytes.data(), size, MSG_WAITALL), size);
    return bytes;
  }

  // An acknowledgment causes no event.
  static bool wait_until(const std::function<bool()>& condition) {
    const TimePoint deadline = Clock::now() + 60s;
    while (!condition() && Clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
    return condition();
  }

  Poller poller_ = Poller::create().value();
  FileDescriptor member_{::socket(AF_INET, SOCK_STREAM, 0)};
};

TEST_F(PacketSocketTest, OpenPeerConfirmsLoginAccepted) {
  const auto socket = connect_member();
  socket->send_acceptance("name");
  EXPECT_EQ(receive_bytes(7), "\0\5Aname"s);
  EXPECT_TRUE(wait_until([&] { return socket->is_peer_confirmed(); }));
}

TEST_F(PacketSocketTest, ClosedPeerDoesNotConfirmLoginAccepted) {
  const auto socket = connect_member();
  member_ = {};
  socket->send_acceptance("name");
  EXPECT_FALSE(socket->is_peer_confirmed());
}

TEST_F(PacketSocketTest, ConnectTimeExcludesTheWaitInTheAcceptQueue) {
  const TimePoint start_time = Clock::now();
  const TimePoint connect_time = connect_member(/*accept_delay=*/300ms)->get_connect_time();
  EXPECT_LT(connect_time, Clock::now() - 150ms);
  EXPECT_GT(connect_time, start_time - 10s);
}

}  // namespace
}  // namespace fenceline::gateway
