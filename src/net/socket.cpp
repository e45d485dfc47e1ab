#include "net/socket.h"

#include <linux/filter.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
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

// Holds a few milliseconds of a burst. The kernel limits it to net.core.rmem_max and wmem_max.
constexpr int kDatagramBufferBytes = 4 * kMiB;

template <typename Value>
bool set_socket_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  return ::setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

// An error or a hangup also counts.
bool has_poll_event(int socket, int16_t events) {
  pollfd request{.fd = socket, .events = events};
  return ::poll(&request, 1, 0) == 1;
}

Result<FileDescriptor> create_datagram_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) {
    return make_descriptor_error("cannot create a datagram socket");
  }
  // Without fragmentation, the kernel needs no identifier for each IPv4 packet.
  if (!set_socket_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO) ||
      !set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kDatagramBufferBytes) ||
      !set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, kDatagramBufferBytes)) {
    return make_system_error("cannot set UDP socket options");
  }
  return socket;
}

Result<FileDescriptor> create_socket(const SocketAddress& address, LinkClass link_class) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) {
    return make_descriptor_error("cannot create a socket");
  }
  const auto set_option = [&](int level, int name, int value) {
    return set_socket_option(socket, level, name, value);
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
  // Under random packet loss, CUBIC carries too little for the log. If BBR is not permitted, the
  // system's default stays. See journal/socket-layer.md.
  constexpr std::string_view kAlgorithm = "bbr";
  std::ignore =
      ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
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

bool has_connect_result(int socket) { return has_poll_event(socket, POLLOUT); }

Result<> get_connect_result(int socket) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error_number, &size);
  if (error_number != 0) {
    return make_connect_error(error_number);
  }
  return {};
}

SocketAddress get_local_address(int socket) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  ::getsockname(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return address;
}

uint16_t get_local_port(int socket) { return get_local_address(socket).get_port(); }

SocketAddress get_peer_address(int socket) {
  SocketAddress address{.size = sizeof(sockaddr_storage)};
  const int status =
      ::getpeername(socket, reinterpret_cast<sockaddr*>(&address.storage), &address.size);
  return status == 0 ? address : SocketAddress{};
}

Result<std::vector<FileDescriptor>> open_datagram_sockets(int listener, size_t count) {
  // The kernel numbers the sockets of a port in the order of binding.
  std::array<sock_filter, 2> select_by_first_byte{{{BPF_LD | BPF_B | BPF_ABS}, {BPF_RET | BPF_A}}};
  const sock_fprog program{select_by_first_byte.size(), select_by_first_byte.data()};
  const SocketAddress address = get_local_address(listener);
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < count) {
    Result<FileDescriptor> socket = create_datagram_socket(address);
    FENCELINE_RETURN_IF_ERROR(socket);
    if (!set_socket_option(*socket, SOL_SOCKET, SO_REUSEPORT, 1) ||
        ::bind(socket->get(), address.get(), address.size) != 0 ||
        !set_socket_option(*socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program)) {
      return make_listen_error({address.format_host(), address.get_port()});
    }
    sockets.push_back(std::move(*socket));
  }
  return sockets;
}

Result<FileDescriptor> connect_datagram_socket(int stream_socket) {
  const SocketAddress address = get_peer_address(stream_socket);
  Result<FileDescriptor> socket = create_datagram_socket(address);
  if (socket && ::connect(socket->get(), address.get(), address.size) != 0) {
    return make_connect_error(errno);
  }
  return socket;
}

Result<FileDescriptor> open_paired_datagram_socket(int stream_socket) {
  const SocketAddress local = get_local_address(stream_socket);
  const SocketAddress peer = get_peer_address(stream_socket);
  Result<FileDescriptor> socket = create_datagram_socket(local);
  // All links that a listener has accepted share its port.
  if (socket && (!set_socket_option(*socket, SOL_SOCKET, SO_REUSEADDR, 1) ||
                 !set_socket_option(*socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT) ||
                 ::bind(socket->get(), local.get(), local.size) != 0 ||
                 ::connect(socket->get(), peer.get(), peer.size) != 0)) {
    return make_system_error("cannot open the UDP socket of a link");
  }
  return socket;
}

DatagramSource select_datagram_source(int datagram_socket, int stream_socket) {
  DatagramSource source;
  const SocketAddress local = get_local_address(stream_socket);
  if (local.has_host_of(get_local_address(datagram_socket))) {
    return source;
  }
  const auto write_message = [&]<typename Info>(int level, int type, const Info& info) {
    const cmsghdr header{
        .cmsg_len = CMSG_LEN(sizeof(Info)), .cmsg_level = level, .cmsg_type = type};
    std::memcpy(source.control.data(), &header, sizeof(header));
    std::memcpy(source.control.data() + CMSG_LEN(0), &info, sizeof(Info));
    source.size = CMSG_SPACE(sizeof(Info));
  };
  if (local.storage.ss_family == AF_INET) {
    write_message(
        IPPROTO_IP, IP_PKTINFO,
        in_pktinfo{.ipi_spec_dst = reinterpret_cast<const sockaddr_in*>(local.get())->sin_addr});
  } else {
    write_message(
        IPPROTO_IPV6, IPV6_PKTINFO,
        in6_pktinfo{.ipi6_addr = reinterpret_cast<const sockaddr_in6*>(local.get())->sin6_addr});
  }
  return source;
}

bool is_readable(int socket) { return has_poll_event(socket, POLLIN); }

Duration get_last_datagram_age(int socket) {
  timespec stamp{};
  if (::ioctl(socket, SIOCGSTAMPNS, &stamp) != 0) {
    return Duration::zero();
  }
  const WallTime arrival_time(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec));
  return std::max<Duration>(std::chrono::system_clock::now() - arrival_time, Duration::zero());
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
