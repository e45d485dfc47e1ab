// Conversions between hosts as text and the addresses of the socket interface.
//
// Thread: any.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "wire/endpoint.h"

namespace fenceline::net {

struct SocketAddress {
  socklen_t size = 0;
  sockaddr_storage storage{};

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  // The numeric form, without the port.
  [[nodiscard]] std::string format_host() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] bool has_host_of(const SocketAddress& other) const;
  [[nodiscard]] uint16_t get_port() const;
  void set_port(uint16_t port);
};

// Fails unless the host of `address` is numeric. It never blocks.
[[nodiscard]] Result<SocketAddress> parse_address(const wire::Address& address);
// Blocks while it resolves a name, so only the start of a listener uses it. See NameLookup.
[[nodiscard]] Result<SocketAddress> resolve_address(const wire::Address& address);

// Converts the list of addrinfo or ares_addrinfo_node that starts at `first`, with IPv4 first.
template <typename Node>
[[nodiscard]] std::vector<SocketAddress> list_addresses(const Node& first) {
  std::vector<SocketAddress> addresses;
  for (const Node* node = &first; node != nullptr; node = node->ai_next) {
    addresses.push_back({.size = node->ai_addrlen});
    std::memcpy(&addresses.back().storage, node->ai_addr, node->ai_addrlen);
  }
  std::stable_partition(addresses.begin(), addresses.end(), [](const SocketAddress& address) {
    return address.storage.ss_family == AF_INET;
  });
  return addresses;
}

[[nodiscard]] tl::unexpected<Error> make_resolution_error(std::string_view host,
                                                          std::string_view reason);

}  // namespace fenceline::net
