// The host of one client::MultiplexedConnection at a time. It is a Process so that network faults
// apply to it. Its crash is the loss of the link.
#pragma once

#include "client/routing/multiplexed_connection.h"
#include "simulation/process.h"

namespace fenceline::simulation {

class ConnectionProcess final : public Process {
 public:
  using Process::Process;

  [[nodiscard]] bool is_available() const { return connection_ == nullptr; }
  // Runs `connection` until the result is destroyed. Requires is_available().
  [[nodiscard]] client::ConnectionHost start_connection(const crypto::PrivateKey& key,
                                                        wire::Endpoint& connection) {
    connection_ = &connection;
    set_key(key, {});
    start();
    const auto stop_connection = [](ConnectionProcess* process) {
      process->connection_ = nullptr;
      process->crash();
    };
    return {std::shared_ptr<ConnectionProcess>(this, stop_connection), [this] { request_round(); }};
  }

 private:
  wire::Endpoint* create_endpoint() override { return connection_; }
  void destroy_endpoint() override {
    if (connection_ != nullptr) {
      connection_->on_link_down({});
      connection_->poll();
    }
  }

  wire::Endpoint* connection_ = nullptr;
};

}  // namespace fenceline::simulation
