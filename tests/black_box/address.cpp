#include "address.h"

#include <netdb.h>

#include <fmt/format.h>

namespace fenceline::black_box {

Result<sockaddr> resolve_address(const std::string& address) {
  const size_t separator = address.rfind(':');
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (const int code = getaddrinfo(address.substr(0, separator).c_str(),
                                   address.substr(separator + 1).c_str(), &hints, &results)) {
    return tl::unexpected(Error{ErrorCode::kInvalidArgument,
                                fmt::format("cannot resolve {}: {}", address, gai_strerror(code))});
  }
  const sockaddr result = *results->ai_addr;
  freeaddrinfo(results);
  return result;
}

}  // namespace fenceline::black_box
