// The SoupBinTCP gateway. It verifies acknowledgments and decrypts the stream for its own clients,
// so they trust it. It keeps no state: a client can continue on any other gateway.
//
// Thread: one.
#pragma once

#include <list>

#include "gateway/connection.h"

namespace fenceline::gateway {

struct GatewayOptions {
  std::filesystem::path directory;
  std::string listen_host = "127.0.0.1";
  uint16_t order_port = 0;
  uint16_t feed_port = 0;
};

class Gateway {
 public:
  // Loads the logins and binds both ports.
  [[nodiscard]] static Result<std::unique_ptr<Gateway>> create(const GatewayOptions& options);

  // Waits for events, at most 50 ms, and serves all connections.
  void poll();

 private:
  struct Port {
    FileDescriptor listener;
    Service service;
  };

  explicit Gateway(Poller poller) : poller_(std::move(poller)) {}

  [[nodiscard]] Result<> open_port(const std::string& host, uint16_t port_number, Service service);
  void accept_connection(Port& port);
  void set_accepting(bool is_accepting);

  Poller poller_;
  std::list<Port> ports_;
  std::list<Connection> connections_;
};

}  // namespace fenceline::gateway
