// What clients and subscribers observe through the public library, and what a checker concludes.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"

namespace fenceline::checker {

// The clients of one load machine: those whose identifier modulo `count` is `index`.
struct Shard {
  uint32_t index = 0;
  uint32_t count = 1;

  [[nodiscard]] bool contains(uint32_t client) const { return client % count == index; }
};

enum class OrderResult : uint8_t {
  kAcknowledged,
  kRefused,
  // Submitted, and without a final outcome at the end of the run.
  kUnresolved,
  // Still waiting in the generator at the end of the run.
  kNotSubmitted,
};

// Every scheduled order has exactly one record.
struct OrderRecord {
  uint32_t client = 0;
  OrderResult result = OrderResult::kAcknowledged;
  uint8_t message_delays = 0;
  uint8_t memory_round_trips = 0;
  bool has_client_reconnected = false;
  // Back-pressure delayed its submission.
  bool was_held = false;
  uint64_t order_number = 0;
  uint64_t slot = 0;
  // A slot that was acknowledged before this order was submitted.
  uint64_t preceding_slot = 0;
  TimePoint scheduled_time;
  // When the library accepted the order; `end_time` if it never did.
  TimePoint submit_time;
  // The time of the outcome, or the end of the run.
  TimePoint end_time;
};

enum class ReadResult : uint8_t { kExpectedOrder, kOtherContent, kNoSuchSlot };

// A client's answered read of a slot after its acknowledgment.
struct SlotReadRecord {
  uint32_t client = 0;
  uint64_t slot = 0;
  ReadResult result = ReadResult::kExpectedOrder;
};

// An answered read of the latest slot that was issued after `acknowledged_slot` was acknowledged.
struct LatestReadRecord {
  uint32_t client = 0;
  uint64_t acknowledged_slot = 0;
  uint64_t latest_slot = 0;
};

enum class Operation : uint8_t {
  kOrder,
  kSession,
  kRead,
  // A subscriber waits for its next slot, which is already acknowledged.
  kStream,
  // Orders are due and none is acknowledged, whether the library accepts or refuses them.
  kProgress,
};

inline constexpr int64_t kNoClient = -1;

struct Wait {
  Operation operation = Operation::kOrder;
  int64_t client = kNoClient;
  TimePoint start_time;
  TimePoint end_time;

  [[nodiscard]] Duration get_duration() const { return end_time - start_time; }
};

// A producer passes a batch on when it has this many orders or deliveries, and at its end.
inline constexpr size_t kRecordsPerBatch = 1024;

// The records of one client are in the order of their outcomes.
struct ClientBatch {
  std::vector<OrderRecord> orders;
  std::vector<SlotReadRecord> slot_reads;
  std::vector<LatestReadRecord> latest_reads;
  // One for each issued read, answered or not.
  std::vector<Wait> read_waits;
};

struct DeliveryRecord {
  uint32_t client = 0;
  bool is_void = false;
  // The payload is the one that the workload defines for `client` and `order_number`.
  bool is_payload_expected = true;
  uint64_t order_number = 0;
  uint64_t slot = 0;
  int64_t timestamp_ns = 0;
  TimePoint time;
};

// Consecutive deliveries to one subscriber.
struct StreamBatch {
  uint32_t stream_index = 0;
  // The slot from which the subscriber asked to start.
  uint64_t from_slot = 1;
  std::vector<DeliveryRecord> deliveries;
  // With this batch the subscriber completed a catch-up that began after the last acknowledgment.
  bool is_complete = false;
};

struct Violation {
  // "P1" to "P7", or "crash" for a node that exited by itself.
  std::string promise;
  std::string evidence;
};

inline void append_violations(std::vector<Violation>& output, const std::vector<Violation>& input) {
  output.insert(output.end(), input.begin(), input.end());
}

}  // namespace fenceline::checker
