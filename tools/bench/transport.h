// The connections of one generator thread: either Clients of the public library, or bare TLS links
// to the echo server. Clients are addressed by their index in TransportOptions::client_ids.
//
// Thread: one at a time.
#pragma once

#include <filesystem>
#include <memory>

#include "base/error.h"
#include "base/time.h"
#include "fenceline/client_types.h"

namespace fenceline::bench {

struct TransportOptions {
  std::filesystem::path cluster_directory;
  std::vector<uint32_t> client_ids;
  size_t max_pending_orders = 0;
  bool should_share_links = false;
  Duration busy_poll{};
  // Runs inside Transport::poll, once per order.
  std::function<void(uint32_t client_index, const OrderOutcome&)> on_outcome;
};

class Transport {
 public:
  virtual ~Transport() = default;

  virtual void poll(Duration timeout) = 0;
  // Succeeds once every client has its session and its connections.
  [[nodiscard]] virtual Result<> check_readiness() const = 0;
  // The number of the client's first order. Requires readiness.
  [[nodiscard]] virtual uint64_t get_first_order_number(uint32_t /*client_index*/) const {
    return 1;
  }
  // Returns false if the client accepts no order now.
  [[nodiscard]] virtual bool submit_order(uint32_t client_index, std::string_view payload) = 0;
  // A hint that submit_order for this client follows soon.
  virtual void prefetch_client(uint32_t /*client_index*/) const {}
  virtual void reconnect_client(uint32_t client_index) = 0;

  // The defaults suit a baseline, which assigns no slots.
  virtual void read_slot(uint32_t /*client_index*/, uint64_t slot, const SlotCallback& callback) {
    callback(make_error(ErrorCode::kNotFound, "slot {} is not assigned", slot));
  }
  virtual void read_latest_slot(uint32_t /*client_index*/, const LatestSlotCallback& callback) {
    callback(0);
  }
};

[[nodiscard]] Result<std::unique_ptr<Transport>> create_client_transport(
    const TransportOptions& options);
[[nodiscard]] Result<std::unique_ptr<Transport>> create_echo_transport(
    const TransportOptions& options);

}  // namespace fenceline::bench
