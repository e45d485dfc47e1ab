// Checks the safety promises P1, P2, P4, P6 and P7 on a history while it is recorded. It keeps four
// bytes per slot, and an order only until both its outcome and its delivery have arrived, in either
// order.
//
// Thread: one.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "checker/histogram.h"
#include "checker/history.h"

namespace fenceline::checker {

struct CheckerOptions {
  uint32_t client_count = UINT32_MAX;
  // The clients whose orders are recorded. Others' orders are only compared between streams.
  Shard shard;
  // Lower slots were assigned before the first recorded order was submitted.
  uint64_t first_slot = 1;
  // Streams with a lower index are matched with the orders; all are compared with each other.
  uint32_t matched_stream_count = 1;
  // Checkers that get the same batches can divide the clients of `shard` among them. The first also
  // runs the checks that concern no single client. Together they find what one checker would.
  Shard partition;
};

class HistoryChecker {
 public:
  explicit HistoryChecker(const CheckerOptions& options);

  void add_batch(const ClientBatch& batch);
  void add_batch(const StreamBatch& batch);
  // Returns the violations since the last call, among the first of each promise.
  [[nodiscard]] std::vector<Violation> take_violations() { return std::exchange(violations_, {}); }
  // Runs the checks that need the whole history, and then take_violations.
  [[nodiscard]] std::vector<Violation> finish_check();

  // Nanoseconds from an order's scheduled time to its delivery, on every matched stream.
  [[nodiscard]] const Histogram& get_delivery_latency() const { return delivery_latency_; }

 private:
  // A client and an order number.
  using OrderKey = std::pair<uint32_t, uint64_t>;

  struct Stream {
    uint32_t index = 0;
    uint64_t from_slot = 0;
    uint64_t next_slot = 0;
    int64_t timestamp_ns = 0;
    bool is_complete = false;
    // By client.
    absl::flat_hash_map<uint32_t, uint64_t> last_order_numbers;
    absl::flat_hash_map<OrderKey, OrderRecord> unmatched_orders;
    absl::flat_hash_map<OrderKey, DeliveryRecord> unmatched_deliveries;
  };

  struct LastAcknowledgment {
    uint64_t order_number = 0;
    uint64_t slot = 0;
  };

  [[nodiscard]] bool is_first_partition() const { return options_.partition.index == 0; }
  [[nodiscard]] bool is_in_partition(uint32_t client) const {
    return options_.partition.contains(client / options_.shard.count);
  }
  Stream& get_stream(uint32_t index);
  void match_order(Stream& stream, const OrderRecord& order);
  void check_reads(const ClientBatch& batch);
  void check_acknowledgment(const OrderRecord& order);
  void check_stream_order(Stream& stream, const DeliveryRecord& delivery);
  void check_agreement(const Stream& stream, const DeliveryRecord& delivery);
  void check_delivered_order(Stream& stream, const DeliveryRecord& delivery);
  void check_match(const Stream& stream, const OrderRecord& order, const DeliveryRecord& delivery);
  void check_stream_end(const Stream& stream);
  void report_violation(const std::string& promise, std::string evidence);

  CheckerOptions options_;
  std::deque<Stream> streams_;
  // A hash of the first delivery of each slot from options_.first_slot on; 0 before it.
  std::deque<uint32_t> slot_fingerprints_;
  // By client.
  absl::flat_hash_map<uint32_t, LastAcknowledgment> last_acknowledgments_;
  uint64_t highest_acknowledged_slot_ = 0;
  Histogram delivery_latency_;
  std::vector<Violation> violations_;
  std::map<std::string, size_t> violation_counts_;
};

}  // namespace fenceline::checker
