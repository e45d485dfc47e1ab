#include "net/socket_address.h"

#include <netdb.h>

#include "base/error.h"

namespace fenceline::net {
namespace {

Result<SocketAddress> look_up_address(const wire::Address& address, int flags) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int status =
      ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &results);
  if (status != 0) {
    return make_resolution_error(address.host, ::gai_strerror(status));
  }
  const SocketAddress selected = list_addresses(*results).front();
  ::freeaddrinfo(results);
  return selected;
}

}  // namespace

std::string SocketAddress::format_host() const {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(get(), size, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

bool SocketAddress::has_host_of(const SocketAddress& other) const {
  const bool is_ipv4 = storage.ss_family == AF_INET;
  const size_t offset =
      is_ipv4 ? offsetof(sockaddr_in, sin_addr) : offsetof(sockaddr_in6, sin6_addr);
  return storage.ss_family == other.storage.ss_family &&
         std::memcmp(reinterpret_cast<const char*>(&storage) + offset,
                     reinterpret_cast<const char*>(&other.storage) + offset,
                     is_ipv4 ? sizeof(in_addr) : sizeof(in6_addr)) == 0;
}

uint16_t SocketAddress::get_port() const {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  return ntohs(reinterpret_cast<const sockaddr_in*>(get())->sin_port);
}

void SocketAddress::set_port(uint16_t port) {
  reinterpret_cast<sockaddr_in*>(&storage)->sin_port = htons(port);
}

bool SocketAddress::is_loopback() const {
  const std::string host = format_host();
  return host.starts_with("127.") || host == "::1";
}

Result<SocketAddress> parse_address(const wire::Address& address) {
  return look_up_address(address, AI_NUMERICHOST);
}

Result<SocketAddress> resolve_address(const wire::Address& address) {
  return look_up_address(address, 0);
}

tl::unexpected<Error> make_resolution_error(std::string_view host, std::string_view reason) {
  return make_error(ErrorCode::kUnavailable,
                    "cannot resolve host \"{}\": {}; check the host in cluster.toml", host, reason);
}

}  // namespace fenceline::net
