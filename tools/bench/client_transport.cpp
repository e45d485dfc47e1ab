#include "base/error.h"
#include "bench/transport.h"
#include "fenceline/client.h"

namespace fenceline::bench {
namespace {

// Longer than any outage in a run, so every outcome is final.
constexpr Duration kOrderTimeout = std::chrono::hours(24);

class ClientTransport final : public Transport {
 public:
  explicit ClientTransport(Poller poller) : poller_(std::move(poller)) {}

  Result<> connect_clients(const TransportOptions& options) {
    const Result<Cluster> cluster = Cluster::load(options.cluster_directory);
    FENCELINE_RETURN_IF_ERROR(cluster);
    on_outcome_ = options.on_outcome;
    for (uint32_t index = 0; index < options.client_ids.size(); ++index) {
      Result<Client> client = Client::connect(
          poller_, *cluster, options.client_ids[index],
          {.on_outcome = [this,
                          index](const OrderOutcome& outcome) { on_outcome_(index, outcome); },
           .timeout = kOrderTimeout,
           .max_pending_orders = options.max_pending_orders,
           .should_share_links = options.should_share_links});
      FENCELINE_RETURN_IF_ERROR(client);
      clients_.push_back(std::move(*client));
    }
    return {};
  }

  void poll(Duration timeout) override { poller_.poll(timeout); }

  [[nodiscard]] Result<> check_readiness() const override {
    for (const Client& client : clients_) {
      if (!client.is_ready()) {
        return tl::make_unexpected(client.get_connection_error().value_or(
            Error{ErrorCode::kTimeout, "a session did not open; run `fenceline status`"}));
      }
    }
    return {};
  }

  bool submit_order(uint32_t client_index, std::string_view payload) override {
    return clients_[client_index].submit(payload).has_value();
  }

  void prefetch_client(uint32_t client_index) const override {
    clients_[client_index].prefetch_state();
  }

  void read_slot(uint32_t client_index, uint64_t slot, const SlotCallback& callback) override {
    clients_[client_index].read_slot(slot, callback);
  }

  void read_latest_slot(uint32_t client_index, const LatestSlotCallback& callback) override {
    clients_[client_index].read_latest_slot(callback);
  }

  void reconnect_client(uint32_t client_index) override { clients_[client_index].reconnect(); }

 private:
  // The clients share it, since a copy for each would cost every order two cache misses.
  decltype(TransportOptions::on_outcome) on_outcome_;
  Poller poller_;
  std::vector<Client> clients_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_client_transport(const TransportOptions& options) {
  Result<Poller> poller = Poller::create(options.busy_poll);
  FENCELINE_RETURN_IF_ERROR(poller);
  auto transport = std::make_unique<ClientTransport>(std::move(*poller));
  FENCELINE_RETURN_IF_ERROR(transport->connect_clients(options));
  return transport;
}

}  // namespace fenceline::bench
