#include "net/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <system_error>

#include "net/socket_address.h"
#include "net/system_limits.h"

namespace fenceline::net {
namespace {

// Data or keepalive probes that stay unacknowledged for this long close a link. Redialling then
// replaces TCP's exponential backoff, which would delay recovery by as long as a partition lasted.
constexpr std::chrono::milliseconds kDeadPeerTimeout(4000);

Result<FileDescriptor> create_socket(const SocketAddress& address, LinkClass link_class) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) {
    return make_descriptor_error("cannot create a socket");
  }
  const auto set_option = [&](int level, int name, int value) {
    return ::setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
  };
  // Keepalive finds a dead host for the accepting side. It sends nothing while heartbeats flow.
  const auto keepalive_idle_time =
      std::chrono::ceil<std::chrono::seconds>(6 * get_link_limits(link_class).heartbeat_interval);
  // On an outgoing socket, SO_REUSEADDR lets a restarting node bind the same ephemeral port.
  if (!set_option(SOL_SOCKET, SO_REUSEADDR, 1) || !set_option(IPPROTO_TCP, TCP_NODELAY, 1) ||
      !set_option(SOL_SOCKET, SO_KEEPALIVE, 1) ||
      !set_option(IPPROTO_TCP, TCP_KEEPIDLE, keepalive_idle_time.count()) ||
      !set_option(IPPROTO_TCP, TCP_KEEPINTVL, 1) ||
      !set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kDeadPeerTimeout.count())) {
    return make_system_error("cannot set TCP socket options");
  }
  // BBR, a common default, paces small writes with a timer. If neither algorithm is permitted, the
  // default stays. See journal/socket-layer.md.
  for (const std::string_view algorithm : {"cubic", "reno"}) {
    if (::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, algorithm.data(),
                     algorithm.size()) == 0) {
      break;
    }
  }
  return socket;
}

tl::unexpected<Error> make_connect_error(int error_number) {
  return make_error(ErrorCode::kUnavailable, "{}; check that the node is running and reachable",
                    std::generic_category().message(error_number));
}

}  // namespace

Result<FileDescriptor> open_listener(const wire::Address& address, LinkClass link_class) {
  const Result<SocketAddress> resolved = resolve_address(address);
  FENCELINE_RETURN_IF_ERROR(resolved);
  Result<FileDescriptor> socket = create_socket(*resolved, link_class);
  if (socket && (::bind(socket->get(), resolved->get(), resolved->size) != 0 ||
                 ::listen(socket->get(), SOMAXCONN) != 0)) {
    return make_listen_error(address);
  }
  return socket;
}

Result<FileDescriptor> start_connect(const wire::Address& address, LinkClass link_class) {
  const Result<SocketAddress> resolved = parse_address(address);
  FENCELINE_RETURN_IF_ERROR(resolved);
  Result<FileDescriptor> socket = create_socket(*resolved, link_class);
  if (socket && ::connect(socket->get(), resolved->get(), resolved->size) != 0 &&
      errno != EINPROGRESS) {
    return make_connect_error(errno);
  }
  return socket;
}

bool has_connect_result(int socket) {
  pollfd request{.fd = socket, .events = POLLOUT};
  return ::poll(&request, 1, 0) == 1;
}

Result<> get_connect_result(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) {
    return make_connect_error(error_number);
  }
  return {};
}

uint16_t get_local_port(int socket) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  sockaddr_in6 address{};
  socklen_t size = sizeof(address);
  ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

tl::unexpected<Error> make_listen_error(const wire::Address& address) {
  const int error_number = errno;
  return make_error(ErrorCode::kSystem, "cannot listen on {}: {}; {}", to_string(address),
                    std::generic_category().message(error_number),
                    error_number == EADDRINUSE
                        ? "stop the process that uses the port, or change the port in cluster.toml"
                        : "check --listen-host, and this node's host and ports in cluster.toml");
}

}  // namespace fenceline::net
