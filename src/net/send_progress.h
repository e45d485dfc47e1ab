// Separate from socket.h, because the C library's tcp_info lacks these counters and conflicts with
// the kernel's.
#pragma once

#include "wire/endpoint.h"

namespace fenceline::net {

[[nodiscard]] wire::SendProgress read_send_progress(int tcp_socket);

}  // namespace fenceline::net
