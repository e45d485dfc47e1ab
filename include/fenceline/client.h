// A trading client. It encrypts and pipelines orders, verifies each acknowledgment against a
// witness quorum of replicas, and resends across failovers without duplicating or reordering.
//
// One process at a time uses a client identifier: a new Client closes the previous one's session.
// To repeat a former process's orders without duplicates, set ClientOptions::first_order_number.
//
// Thread: that of its Poller. A callback may call any method, and may destroy the Client.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "fenceline/client_types.h"
#include "fenceline/cluster.h"
#include "fenceline/poller.h"
#include "fenceline/subscriber_types.h"

namespace fenceline {

class Client {
 public:
  // Loads keys/client-<client_id>.key and starts to connect, without blocking.
  [[nodiscard]] static Result<Client> connect(Poller& poller, const Cluster& cluster,
                                              uint32_t client_id, ClientOptions options);

  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;
  // Drops the connections. No callback runs afterwards, and pending orders may still commit. A
  // session with a lease ends: at the Poller's next renewal if it has another one, otherwise when
  // it expires.
  ~Client();

  // Queues a copy of `payload` (1 to kMaxOrderBytes bytes) for the next poll and returns its order
  // number; numbers are consecutive. After an error the order has no number and no outcome.
  [[nodiscard]] Result<uint64_t> submit(
      std::string_view payload, std::optional<std::chrono::nanoseconds> timeout = std::nullopt);
  // Like submit, for a message to the client `recipient_id`, such as a fill. It takes an order
  // number and a slot, and has an outcome. Subscribers get it as DeliveredOrder::message.
  [[nodiscard]] Result<uint64_t> submit_message(
      uint32_t recipient_id, std::string_view payload,
      std::optional<std::chrono::nanoseconds> timeout = std::nullopt);

  // Starts to load what submit needs into the CPU cache, and has no other effect. With thousands of
  // clients on one thread, call it a few orders ahead of submit.
  void prefetch_state() const;

  // Every read reflects all acknowledgments that any client received before the call.
  // Reports kNotFound if `slot` is not yet assigned.
  void read_slot(uint64_t slot, SlotCallback callback);
  // Reports the highest assigned slot, or 0.
  void read_latest_slot(LatestSlotCallback callback);
  // Reports the slots of this client's delivered orders from `first_order_number` on, ascending,
  // including those of the processes that it resumed. It first waits for the pending orders.
  void read_order_history(uint64_t first_order_number, OrderHistoryCallback callback);

  // Ends the session after the pending orders, which subscribers see as a session event. Then fails
  // pending reads with kUnavailable, and calls on_closed. Without it, the session stays open until
  // its lease ends or this client identifier connects again.
  void close_session();
  // Like close_session, but refuses every order that is unsent or that a failover leaves
  // undelivered. Only orders that are already in flight can commit, and only before the close.
  void abort_session();
  // The same for a gateway: subscribers see `cause`, which must satisfy is_stated_by_client.
  [[nodiscard]] Result<> abort_session(SessionCloseCause cause);
  // Closes and redials all connections. The session and the pending orders continue.
  void reconnect();
  // States that the work began `duration` before connect, so the client yields to a process that
  // has started since then; see ClientOptions::has_waiting_orders. Call it before the first poll.
  void backdate_start(std::chrono::nanoseconds duration);

  // False if on_ready got only a bound; see ClientOptions::can_skip_order_numbers.
  [[nodiscard]] bool is_last_order_number_exact() const;
  // Replaces that bound, before the first submit, with the number of the last delivered order as a
  // Subscriber has seen it. A lower number would be assigned twice.
  [[nodiscard]] Result<> set_last_order_number(uint64_t order_number);

  // True between on_ready and on_closed.
  [[nodiscard]] bool is_ready() const;
  // The history generation of all of this Client's slots and order numbers; known from on_ready on.
  // When the operator starts another, on_closed gets kHistoryChanged.
  [[nodiscard]] std::optional<uint64_t> get_generation() const;
  // Orders without a final outcome.
  [[nodiscard]] size_t get_pending_count() const;
  // How many delivered orders were read so far, to compare them from first_order_number on. No
  // order gets its outcome before that read ends, so a rise of this count is the only progress.
  [[nodiscard]] uint64_t get_loaded_order_count() const;
  // The latest failure to reach a replica that is still unreachable. Its code is kUnauthorized only
  // if a witness quorum of replicas has refused the client's key, and kNoSpace while the ingress
  // reports full disks.
  [[nodiscard]] std::optional<Error> get_connection_error() const;

 private:
  class Impl;

  explicit Client(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace fenceline
