// Name resolution for the recorder's own sockets.
#pragma once

#include <sys/socket.h>

#include <string>

#include "fenceline/result.h"

namespace fenceline::black_box {

// Takes HOST:PORT, and returns an IPv4 address.
Result<sockaddr> resolve_address(const std::string& address);

}  // namespace fenceline::black_box
