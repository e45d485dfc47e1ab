// The options of a Client and the values that it reports.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "fenceline/result.h"

namespace fenceline {

inline constexpr size_t kMaxOrderBytes = 8192;

enum class OrderStatus {
  // A witness quorum of replicas acknowledged the order at its slot. Final.
  kCommitted,
  // This client has not delivered the order and never will. Final.
  kRefused,
  // The order's timeout passed after it was sent, or at all with first_order_number. The client
  // keeps trying, and reports it a second time, as committed or refused, once it can prove either.
  kUnknown,
};

struct OrderOutcome {
  // The value that Client::submit returned.
  uint64_t order_number = 0;
  OrderStatus status = OrderStatus::kUnknown;
  // From 1 if the order is committed, otherwise 0.
  uint64_t slot = 0;
  // True if an earlier outcome reported this order as unknown.
  bool was_unknown = false;
  // True if an earlier process delivered the order; see ClientOptions::first_order_number.
  bool was_skipped = false;
  // Counted along the causal path from the submission to the acknowledgment.
  uint8_t message_delays = 0;
  uint8_t memory_round_trips = 0;
  // Why the order is refused or unknown; null if it is committed. Valid during the callback.
  const Error* error = nullptr;
};

// An order of the reading client, which only that client and the subscribers can decrypt.
struct OwnOrder {
  uint64_t order_number = 0;
  std::string payload;
};

// An addressed message that the reading client submitted.
struct OwnMessage {
  uint64_t order_number = 0;
  uint32_t recipient_id = 0;
  std::string payload;
};

struct SlotContent {
  uint64_t slot = 0;
  // Unix time of the slot's batch.
  int64_t timestamp_ns = 0;
  // The reading client. Empty if the slot belongs to another client, whom no replica names.
  std::optional<uint32_t> client_id;
  // Empty if the slot belongs to another client, or is void.
  std::optional<OwnOrder> own_order;
  // Set if the slot is void because it holds a message of this client.
  std::optional<OwnMessage> own_message;
};

// Delivered orders of one client with consecutive numbers and consecutive slots.
struct OrderRange {
  uint64_t first_order_number = 0;
  uint64_t first_slot = 0;
  uint32_t order_count = 0;
};

using SlotCallback = std::function<void(const Result<SlotContent>&)>;
using LatestSlotCallback = std::function<void(const Result<uint64_t>&)>;
using OrderHistoryCallback = std::function<void(const Result<std::vector<OrderRange>>&)>;

struct ClientOptions {
  // The session is open. `last_order_number` is that of the last delivered order, or 0 if the
  // client starts a new series of numbers. Without `first_order_number`, the first order takes the
  // next.
  std::function<void(uint64_t last_order_number)> on_ready;
  // Committed outcomes arrive in submission order.
  std::function<void(const OrderOutcome&)> on_outcome;
  // The client can submit no more: close_session has completed, its lease expired (kTimeout), the
  // operator revoked its key, or another process opened a session with it. Every order has had its
  // final outcome. Sent orders stay unknown only if the history that the client needs is gone
  // (kOutOfRetention, kHistoryChanged), or if its key was revoked while it reached no working
  // replica. A repeated order stays unknown if the client closes before it has compared it.
  std::function<void(const Error&)> on_closed;

  // Gives the orders consecutive numbers of the permanent series from this one, which makes it safe
  // to repeat work after a crash, or beside a former process. submit works at once. An order whose
  // number was delivered with the same payload is not sent again: it is reported as committed at
  // its original slot. The client closes, before it sends any order, if a used number has another
  // payload or was not delivered (kInvalidArgument), if that payload is unreadable, or if this
  // value exceeds the last delivered number plus one (kInvalidArgument).
  std::optional<uint64_t> first_order_number;
  // Continues the order numbers of this client's previous process. The client closes that process's
  // session, so no order of it can commit later, and passes the number of its last delivered order
  // to on_ready. Until then, submit fails with kUnavailable.
  bool should_resume = false;
  // Lets `should_resume` succeed even if that process did not close its session and its last order
  // is unreadable. on_ready then gets an upper bound: no delivered order has a higher number, but
  // orders up to it may be undelivered. If false, on_closed reports kOutOfRetention if retention
  // has removed the order, and kUnauthorized if it needs a replaced key that the directory lacks.
  bool can_skip_order_numbers = false;
  // Set it with `should_resume` if the application submits its orders whatever number on_ready
  // reports. Like a client that does not resume, this one then closes with kUnavailable instead of
  // superseding a process that opened a session while it was connecting, and appears to be later.
  bool has_waiting_orders = false;
  // Opens no session, so a trading process with the same identifier is not disturbed. The client
  // offers only read_slot and read_latest_slot, which need not wait: on_ready never runs.
  bool is_read_only = false;
  // The default timeout of orders, and the timeout of reads.
  std::chrono::nanoseconds timeout = std::chrono::seconds(60);
  // Limits on the orders without a final outcome. Beyond them, submit fails with kBackPressure.
  size_t max_pending_orders = 65536;
  size_t max_pending_bytes = size_t{16} << 20;
  // Keeps a connection to a second replica, so that a failover needs no TLS handshake. If false,
  // the client normally holds one connection.
  bool has_standby_connections = true;
  // Like `should_resume`, but continues the client's permanent series of order numbers, which never
  // decreases within a history generation, even if processes without `should_resume` have used the
  // identifier in between.
  bool has_permanent_order_numbers = false;
  // Cancel-on-disconnect: subscribers see the session close within 15 s after its Poller stops
  // being polled or loses the cluster. Time in which the cluster commits nothing does not count.
  // All such sessions of one Poller and one cluster share a lease, which costs one signature per
  // second, and keeps connections to three of five replicas.
  bool has_lease = false;
  // The clients of one Poller and one cluster that set this share one connection per replica, and
  // their messages of one poll share packets. Each still proves its own key. Set it for many
  // clients on one thread. It is off because a lost packet delays all; see journal/shared-links.md.
  bool should_share_links = false;
  // A close, a suspension, an expired lease or another process's session fails no read, and further
  // reads may follow on_closed. The client keeps its connections until its destruction.
  bool can_read_after_close = false;
};

}  // namespace fenceline
