// Polls the clients that share the connections of one Poller and one cluster. The state of
// thousands of clients does not fit the CPU cache, so it prefetches each client's state while it
// polls the preceding ones. See journal/client-cost.md.
//
// Invariant: clients get the frames that a round has received before any of them is polled.
// Limit: the queue holds each client once, and a round polls kMaxPollsPerRound. The others keep
// accepting orders, so a saturated thread sends more of them in each entry. Thread: the poller's.
#pragma once

#include "base/fifo_buffer.h"
#include "client/routing/shared_link_host.h"
#include "net/tls_host.h"

namespace fenceline::client {

class ScheduledClient;

class ClientScheduler {
 public:
  ClientScheduler(net::EventLoop& loop, net::Dialer& dialer, const config::ClusterId& cluster);

 private:
  friend class ScheduledClient;

  // A round reads about 500 acknowledgments from a connection, and must not cause more.
  static constexpr size_t kMaxPollsPerRound = 256;

  struct QueueEntry {
    // Null if the client has been destroyed.
    ScheduledClient* client = nullptr;
    const ClientCore* core = nullptr;
  };

  [[nodiscard]] ConnectionHost create_host(const crypto::PrivateKey& key, wire::Endpoint& endpoint);
  void add_client(ScheduledClient& client);
  void poll_clients();

  net::EventLoop& loop_;
  net::Dialer& dialer_;
  config::ClusterId cluster_;
  // It has no link, and supplies the clients' clocks and random numbers.
  net::TlsHost clock_host_;
  std::shared_ptr<ConnectionPool> pool_;
  net::Task poll_task_;
  bool is_polling_ = false;
  FifoBuffer<QueueEntry> queue_;
  // The clients of the current poll_clients.
  std::vector<QueueEntry> batch_;
};

// The host of one ClientCore. It must not be destroyed during a round of the loop.
class ScheduledClient : net::Immovable {
 public:
  ScheduledClient(std::shared_ptr<ClientScheduler> scheduler, const crypto::PrivateKey& key);
  ~ScheduledClient();

  [[nodiscard]] SharedLinkHost& get_host() { return host_; }
  // `core` uses get_host(), and is polled in the next round.
  void start_core(ClientCore& core);
  // Polls the core at the end of this round, or in a later one.
  void request_poll() {
    if (queue_index_ == kNotQueued && core_ != nullptr) {
      scheduler_->add_client(*this);
    }
  }

 private:
  friend class ClientScheduler;

  static constexpr size_t kNotQueued = SIZE_MAX;

  std::shared_ptr<ClientScheduler> scheduler_;
  const ClientCore* core_ = nullptr;
  size_t queue_index_ = kNotQueued;
  net::Timer timer_;
  SharedLinkHost host_;
};

}  // namespace fenceline::client
