// A client's orders from submission to final outcome. It keeps their plaintext, so that it can
// encrypt them again after a move.
//
// Invariants: each order gets at most one final outcome, after at most one kUnknown. An order is
// *sealed* once take_run has returned it; only an unsealed order is refused on a timeout.
// With ClientOptions::first_order_number, no timeout refuses an order, since that would leave a gap
// in the numbers. An order is then *repeated*, and counts as sealed, if an earlier process may have
// used its number.
// Limit: ClientOptions::max_pending_orders and max_pending_bytes; add_order fails beyond them.
// Under a rate limit, orders stay unsealed until the allowance covers them, and add_order also
// fails for an order that would wait for half of its timeout. After expire_orders, refused orders
// take no more memory than pending ones. Thread: the core's. on_outcome may call add_order.
#pragma once

#include "base/fifo_buffer.h"
#include "base/time.h"
#include "client/session/delivered_orders.h"
#include "client/session/order_encoding.h"
#include "fenceline/client_types.h"
#include "session/rate_allowance.h"
#include "wire/message.h"

namespace fenceline::client {

class OrderQueue {
 public:
  // `options` must outlive the queue.
  explicit OrderQueue(const ClientOptions& options)
      : options_(options),
        next_number_(options.first_order_number.value_or(1)),
        max_repeated_number_(options.first_order_number ? UINT64_MAX : 0) {}

  // Must precede the first order, unless the orders have ClientOptions::first_order_number.
  void set_last_committed_number(uint64_t order_number, TimePoint now);
  [[nodiscard]] Result<uint64_t> add_order(const OrderContent& order, TimePoint now,
                                           Duration timeout);

  [[nodiscard]] bool is_next_number(uint64_t number) const { return next_number_ == number; }
  [[nodiscard]] bool has_unsealed_orders() const { return orders_.contains_index(first_unsealed_); }
  [[nodiscard]] bool has_unsealed_orders(TimePoint max_acceptance_time) const {
    return has_unsealed_orders() && orders_[first_unsealed_].acceptance_time <= max_acceptance_time;
  }
  // Whether the next run could take no further order.
  [[nodiscard]] bool has_full_run() const {
    return next_number_ - get_number(first_unsealed_) >=
           std::min(session::kMaxOrdersPerEntry, options_.max_pending_orders);
  }
  // When an unsealed order will first have spent half of its timeout.
  [[nodiscard]] TimePoint get_seal_deadline() const { return seal_deadline_; }
  // Whether the next run would exceed the log's OrderNumberBound.
  [[nodiscard]] bool needs_gap() const { return get_number(first_unsealed_) - 1 > sealed_bound_; }
  // Seals the oldest unsealed orders up to `max_acceptance_time`, which must exist: as many as fit
  // in one entry and the allowance at `now`, which is not before get_allowance_time(). The run is
  // valid until the next call.
  [[nodiscard]] OrderRun take_run(TimePoint max_acceptance_time, TimePoint now);
  // The number for a gap entry, if needs_gap(). It also allows for the refused orders after that
  // run, because each gap entry costs a signature.
  [[nodiscard]] std::optional<uint64_t> take_gap_bound();
  // The caller has proof that no sealed order is or will be delivered from its current entry.
  void unseal_orders();

  void set_limit(const config::RateLimit& limit, TimePoint now);
  // From when the rate limit lets the oldest unsealed order, which must exist, be sealed.
  [[nodiscard]] TimePoint get_allowance_time() const {
    return pacing_ ? pacing_->allowance.get_ready_time(get_cost(orders_[first_unsealed_]))
                   : TimePoint::min();
  }
  // After a move, the ingress grants only what has accrued since the last committed order.
  void discard_allowance();
  // Null unless unsealed orders wait for this limit at `now`.
  [[nodiscard]] const config::RateLimit* find_delaying_limit(TimePoint now) const {
    return has_unsealed_orders() && get_allowance_time() > now ? &pacing_->allowance.get_limit()
                                                               : nullptr;
  }
  [[nodiscard]] uint64_t get_delayed_count() const { return delayed_count_; }

  [[nodiscard]] bool has_repeated_orders() const {
    return !orders_.is_empty() && get_oldest_number() <= max_repeated_number_;
  }
  // Reports the repeated orders as committed at their slots in `delivered`. At the first that
  // differs, it refuses that order and fails; the caller must then call abandon_orders.
  [[nodiscard]] Result<> skip_repeated_orders(DeliveredOrders& delivered, TimePoint now);

  // Reports the oldest sealed run, of `order_count` orders, as committed.
  void commit_run(size_t order_count, uint64_t first_slot, wire::CausalPath path, TimePoint now);
  // Reports each order whose deadline has passed, as unknown if it is sealed and else as refused.
  void expire_orders(TimePoint now, const Error& error);
  // Those below `end_number`, which can leave out the orders that the callbacks add.
  void refuse_unsealed_orders(const Error& error, uint64_t end_number = UINT64_MAX);
  // Removes all orders. The unsealed ones are refused, and the sealed ones stay unknown for ever.
  void abandon_orders(const Error& error);

  // When expire_orders should next run.
  [[nodiscard]] TimePoint get_expiry_time() const { return expiry_time_; }
  [[nodiscard]] uint64_t get_last_committed_number() const { return last_committed_number_; }
  // All orders below this number have their final outcome.
  [[nodiscard]] uint64_t get_oldest_number() const { return get_number(orders_.get_begin_index()); }
  [[nodiscard]] uint64_t get_next_number() const { return next_number_; }
  // Since when the order at `index` from the oldest has waited for an ingress, or kNoDeadline.
  [[nodiscard]] TimePoint get_request_time(size_t index) const {
    if (index >= orders_.get_size() || has_repeated_orders()) {
      return kNoDeadline;
    }
    index += orders_.get_begin_index();
    return std::max({orders_[index].acceptance_time, release_time_,
                     index == first_unsealed_ ? get_allowance_time() : TimePoint::min()});
  }
  // That of the newest order, if there is one. It can be later than the host's time.
  [[nodiscard]] TimePoint get_last_acceptance_time() const {
    return orders_.is_empty() ? TimePoint::min()
                              : orders_[orders_.get_end_index() - 1].acceptance_time;
  }
  [[nodiscard]] size_t get_pending_count() const { return pending_count_; }

  [[gnu::always_inline]] void prefetch_buffers() const {
    orders_.prefetch_front();
    encoded_orders_.prefetch_front<kTypicalOrderBytes>();
  }

 private:
  enum class State : uint8_t { kPending, kUnknown, kRefused };

  struct Order {
    uint64_t number = 0;
    // If the rate limit has delayed the sealing, the end of that delay.
    TimePoint acceptance_time;
    TimePoint deadline;
    // Its encoding in encoded_orders_.
    uint64_t offset = 0;
    uint16_t size = 0;
    State state = State::kPending;
  };

  struct Pacing {
    session::RateAllowance allowance;
    TimePoint last_commit_time;
  };

  [[nodiscard]] static session::OrderVolume get_cost(const Order& order) {
    return {1, order.size - sizeof(uint16_t)};
  }
  // These two require `pacing_`. The first returns false if the allowance does not cover `order`.
  [[nodiscard]] bool charge_order(Order& order, TimePoint now);
  [[nodiscard]] Result<> validate_backlog(Duration timeout) const;
  // The number of the order at `index`, or of the next order if `index` is the end of orders_.
  [[nodiscard]] uint64_t get_number(uint64_t index) const {
    return orders_.contains_index(index) ? orders_[index].number : next_number_;
  }
  void refuse_order(uint64_t index, const Error& error);
  void remove_oldest_order();
  // Restores the invariant that neither the oldest order nor first_unsealed_ is a refused one.
  void skip_refused_orders();
  // Changes the indexes of the other orders.
  void remove_refused_orders();
  void report_outcome(const OrderOutcome& outcome) const;

  const ClientOptions& options_;
  // In ascending order number.
  FifoBuffer<Order> orders_;
  FifoBuffer<uint8_t> encoded_orders_;
  // An index of orders_.
  uint64_t first_unsealed_ = 0;
  uint64_t next_number_;
  // UINT64_MAX until the last delivered number is known, and 0 without a first order number.
  uint64_t max_repeated_number_;
  // When the last wait for the numbers of earlier processes, or for an earlier limit, ended.
  TimePoint release_time_;
  uint64_t last_committed_number_ = 0;
  // The runs and gaps that were taken raise the log's OrderNumberBound to at least this.
  uint64_t sealed_bound_ = 0;
  size_t pending_count_ = 0;
  size_t pending_bytes_ = 0;
  TimePoint expiry_time_ = kNoDeadline;
  TimePoint seal_deadline_ = kNoDeadline;
  // Null without a rate limit.
  std::unique_ptr<Pacing> pacing_;
  // The orders that were sealed late because of the rate limit.
  uint64_t delayed_count_ = 0;
};

}  // namespace fenceline::client
