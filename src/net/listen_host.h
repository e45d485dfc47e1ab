// Chooses where a node listens, given the host that its peers dial.
//
// Thread: any.
#pragma once

#include <string>

#include "net/socket_address.h"

namespace fenceline::net {

struct ListenHost {
  std::string numeric_host;
  // Why numeric_host is the wildcard address; empty if it is not.
  std::string wildcard_reason;
};

// `address` is what `advertised_host` resolves to here. Returns it, or the wildcard address
// if it is not local, as behind NAT, or if a name other than "localhost" maps to loopback
// here, as a Debian host's own name does.
[[nodiscard]] ListenHost choose_listen_host(const std::string& advertised_host,
                                            const SocketAddress& address);

}  // namespace fenceline::net
