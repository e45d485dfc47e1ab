// Conversions between hosts as text and the addresses of the socket interface.
//
// Thread: any.
#pragma once

#include <sys/socket.h>

#include <cstring>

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

// Chooses from the list of addrinfo or ares_addrinfo_node that starts at `first`. It prefers IPv4,
// so that a listener and its peers choose the same address for one name.
template <typename Node>
[[nodiscard]] SocketAddress select_address(const Node& first) {
  const Node* selected = &first;
  while (selected != nullptr && selected->ai_family != AF_INET) {
    selected = selected->ai_next;
  }
  selected = selected != nullptr ? selected : &first;
  SocketAddress address{.size = selected->ai_addrlen};
  std::memcpy(&address.storage, selected->ai_addr, selected->ai_addrlen);
  return address;
}

[[nodiscard]] tl::unexpected<Error> make_resolution_error(std::string_view host,
                                                          std::string_view reason);

}  // namespace fenceline::net
