// What a PacketSocket reports of the input before Login Accepted, on a local connection.
#include "gateway/packet_socket.h"

#include <sys/socket.h>

#include <array>

#include <gtest/gtest.h>

namespace fenceline::gateway {
namespace {

using namespace std::literals;

// No test polls, so all input is still in the kernel when read_early_input runs.
class PacketSocketTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    member_ = FileDescriptor(descriptors[0]);
    socket_ = std::make_unique<PacketSocket>(poller_,
                                             DetachedSocket{FileDescriptor(descriptors[1])}, [] {});
  }

  EarlyInput send_and_read(std::string_view bytes) {
    EXPECT_EQ(::send(member_.get(), bytes.data(), bytes.size(), 0), bytes.size());
    return socket_->read_early_input();
  }

  Poller poller_ = Poller::create().value();
  FileDescriptor member_;
  std::unique_ptr<PacketSocket> socket_;
};

TEST_F(PacketSocketTest, HeartbeatsAndDebugPacketsAreConsumed) {
  EXPECT_EQ(send_and_read("\0\1R\0\3+hi"sv), EarlyInput::kNoOrder);
  EXPECT_FALSE(socket_->peek_packet());
}

TEST_F(PacketSocketTest, LogoutStaysInTheInput) {
  EXPECT_EQ(send_and_read("\0\1R\0\1O"sv), EarlyInput::kNoOrder);
  EXPECT_EQ(socket_->peek_packet().value_or(Packet{}).type, PacketType::kLogoutRequest);
}

TEST_F(PacketSocketTest, PartOfAnOrderIsNeverReportedAsNoOrder) {
  for (const std::string_view part : {"\0"sv, "\3"sv, "U"sv, "a"sv}) {
    EXPECT_EQ(send_and_read(part), EarlyInput::kIncomplete);
  }
  EXPECT_EQ(send_and_read("b"), EarlyInput::kOrder);
}

TEST_F(PacketSocketTest, OrderBehindAFullReadIsFound) {
  std::string bytes;
  // These packets take exactly the 64 KiB of one read.
  for (int index = 0; index < 16'384; ++index) {
    append_packet(bytes, PacketType::kDebug, "x");
  }
  append_packet(bytes, PacketType::kUnsequencedData, "order");
  EXPECT_EQ(send_and_read(bytes), EarlyInput::kIncomplete);
  EXPECT_EQ(socket_->read_early_input(), EarlyInput::kOrder);
}

}  // namespace
}  // namespace fenceline::gateway
