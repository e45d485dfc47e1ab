#include "net/listen_host.h"

#include <strings.h>

#include <cerrno>

#include <fmt/core.h>

#include "base/file_descriptor.h"

namespace fenceline::net {
namespace {

// Any other failure recurs when the listener binds, which reports it.
bool is_foreign_address(const SocketAddress& address) {
  const FileDescriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return ::bind(socket.get(), address.get(), address.size) != 0 && errno == EADDRNOTAVAIL;
}

// Whether `host` means the same address on every machine.
bool is_literal_host(const std::string& host) {
  return parse_address({host, 0}) || ::strcasecmp(host.c_str(), "localhost") == 0;
}

}  // namespace

ListenHost choose_listen_host(const std::string& advertised_host, const SocketAddress& address) {
  const std::string numeric_host = address.format_host();
  const std::string wildcard = address.storage.ss_family == AF_INET ? "0.0.0.0" : "::";
  if (address.is_loopback() && !is_literal_host(advertised_host)) {
    return {wildcard, fmt::format("{} resolves to the loopback address {} on this machine",
                                  advertised_host, numeric_host)};
  }
  if (!address.is_loopback() && is_foreign_address(address)) {
    return {wildcard, fmt::format("{} is not an address of this machine", numeric_host)};
  }
  return {numeric_host};
}

}  // namespace fenceline::net
