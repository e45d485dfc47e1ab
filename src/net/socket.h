// Non-blocking sockets, configured for low latency and for the detection of dead peers.
//
// Thread: any.
#pragma once

#include <netinet/in.h>

#include "base/file_descriptor.h"
#include "net/link.h"
#include "net/socket_address.h"

namespace fenceline::net {

// Accepted sockets inherit the listener's options. It blocks while it resolves a host name.
[[nodiscard]] Result<FileDescriptor> open_listener(const wire::Address& address,
                                                   LinkClass link_class);
// Starts to connect to a numeric `address`. The socket becomes writable when the attempt has ended,
// either way.
[[nodiscard]] Result<FileDescriptor> start_connect(const wire::Address& address,
                                                   LinkClass link_class);
[[nodiscard]] bool has_connect_result(int socket);
// The outcome of start_connect, once the socket is writable.
[[nodiscard]] Result<> get_connect_result(int socket);
[[nodiscard]] SocketAddress get_local_address(int socket);
[[nodiscard]] uint16_t get_local_port(int socket);
// Empty if `socket` is no longer connected.
[[nodiscard]] SocketAddress get_peer_address(int socket);

// `count` UDP sockets at the address and port of `listener`. A datagram arrives at the socket that
// its first byte indexes.
[[nodiscard]] Result<std::vector<FileDescriptor>> open_datagram_sockets(int listener, size_t count);
// A UDP socket that exchanges datagrams with the address and port of the peer of `stream_socket`.
[[nodiscard]] Result<FileDescriptor> connect_datagram_socket(int stream_socket);
// A UDP socket with the local and remote addresses and ports of `stream_socket`. It may fragment.
[[nodiscard]] Result<FileDescriptor> open_paired_datagram_socket(int stream_socket);

// The ancillary data of sendmsg that sets a datagram's source address. It is empty by default.
struct DatagramSource {
  size_t size = 0;
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
};

// Makes `datagram_socket` send from the local address of `stream_socket`, from which alone the peer
// accepts datagrams. On all interfaces, the kernel would choose the address by the route.
[[nodiscard]] DatagramSource select_datagram_source(int datagram_socket, int stream_socket);
[[nodiscard]] bool is_readable(int socket);
// The time since the last datagram that was read from `socket` arrived. The first call returns 0.
[[nodiscard]] Duration get_last_datagram_age(int socket);

// Describes the errno of a failed bind or listen at `address`, with its remedy.
[[nodiscard]] tl::unexpected<Error> make_listen_error(const wire::Address& address);

}  // namespace fenceline::net
