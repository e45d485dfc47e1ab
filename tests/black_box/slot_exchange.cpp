// Shard N listens on UDP port `base_port` + N. A datagram is one slot number in host byte order. A
// lost datagram only weakens the check.
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include <fmt/format.h>

#include "address.h"
#include "recording.h"

namespace fenceline::black_box {
namespace {

constexpr std::chrono::milliseconds kExchangeInterval(1);

Result<int> bind_socket(const sockaddr& address) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  if (descriptor < 0 || bind(descriptor, &address, sizeof(address)) != 0) {
    return tl::unexpected(Error{
        ErrorCode::kSystem, fmt::format("cannot bind to this shard's entry of --shard-hosts: {}",
                                        std::strerror(errno))});
  }
  return descriptor;
}

}  // namespace

void run_slot_exchange(Recording& recording) {
  const RecorderOptions& options = recording.options;
  if (options.shard_hosts.empty()) {
    return;
  }
  std::vector<sockaddr> peers(options.shard_hosts.size());
  for (size_t index = 0; index < peers.size(); ++index) {
    peers[index] = get_value_or_exit(resolve_address(
        fmt::format("{}:{}", options.shard_hosts[index], options.base_port + index)));
  }
  const int descriptor = get_value_or_exit(bind_socket(peers[options.shard_index]));
  peers.erase(peers.begin() + options.shard_index);
  while (recording.has_clients) {
    std::this_thread::sleep_for(kExchangeInterval);
    int64_t slot = recording.acknowledged_slot;
    for (const sockaddr& peer : peers) {
      sendto(descriptor, &slot, sizeof(slot), 0, &peer, sizeof(peer));
    }
    while (recv(descriptor, &slot, sizeof(slot), 0) == sizeof(slot)) {
      recording.writer.append_event({.kind = EventKind::kPeerCommitted, .slot = slot});
    }
  }
  close(descriptor);
}

}  // namespace fenceline::black_box
