// A Transport whose clients are SoupBinTCP members with the accounts of gateway.toml. After a
// disconnect, a member continues on the next gateway by the resend procedure of
// docs/reference/gateway.md. SoupBinTCP has no reads, so those use read-only Clients.
//
// Thread: that of the Transport; GatewayTarget is shared by all of them.
#pragma once

#include <mutex>

#include "bench/transport.h"
#include "wire/endpoint.h"

namespace fenceline::bench {

struct GatewayReplay {
  uint64_t message_count = 0;
  // From the connection attempt to the last replayed message.
  Duration duration{};
};

struct LoginStatistics {
  // When the last member's first login was accepted.
  TimePoint last_login_time;
  std::vector<GatewayReplay> replays;
};

struct GatewayTarget {
  // Numeric addresses of order ports. Member i starts at index i modulo their count.
  std::vector<wire::Address> addresses;
  // Makes Transport::reconnect_client log in from sequence number 1.
  bool should_replay = false;

  std::mutex mutex;
  LoginStatistics statistics;
};

[[nodiscard]] Result<std::unique_ptr<Transport>> create_gateway_transport(
    GatewayTarget& target, const TransportOptions& options);

}  // namespace fenceline::bench
