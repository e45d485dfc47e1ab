#include "net/send_progress.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace fenceline::net {

wire::SendProgress read_send_progress(int tcp_socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  std::ignore = ::getsockopt(tcp_socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {.delivered_bytes = info.tcpi_bytes_acked, .unsent_bytes = info.tcpi_notsent_bytes};
}

}  // namespace fenceline::net
