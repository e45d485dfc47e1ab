// A limit order book for one instrument, with price-time priority. It is a deterministic function
// of the stream, so all copies that have applied the same slots are equal.
//
// Orders are text: "BUY <quantity> <price>", "SELL <quantity> <price>", "CANCEL <order number>".
// Invariant: the best bid is below the best ask. Thread: any one.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "fenceline/subscriber_types.h"

namespace matching_engine {

struct Trade {
  uint32_t buyer_id = 0;
  uint32_t seller_id = 0;
  int64_t quantity = 0;
  int64_t price = 0;
  uint64_t buy_order_number = 0;
  uint64_t sell_order_number = 0;

  friend bool operator==(const Trade&, const Trade&) = default;
};

struct LimitOrder {
  uint64_t slot = 0;
  uint32_t client_id = 0;
  uint64_t order_number = 0;
  bool is_buy = false;
  int64_t quantity = 0;
  int64_t price = 0;
};

class OrderBook {
 public:
  // Restores the result of serialize.
  [[nodiscard]] static fenceline::Result<OrderBook> deserialize(const std::string& snapshot);

  // Applies the next slot. A void or malformed order changes only the last slot.
  std::vector<Trade> apply_order(const fenceline::DeliveredOrder& order);
  // Returns the cancelled orders.
  std::vector<LimitOrder> cancel_client_orders(uint32_t client_id);

  // Reverts the cancellations after the last slot, except for the first `kept_count`.
  void revert_cancellations(size_t kept_count);
  // The number of cancellations after the last slot.
  [[nodiscard]] size_t get_cancelled_count() const { return cancelled_after_last_slot_.size(); }

  // The book without the cancellations after its last slot. A close takes no slot, so two copies
  // with one last slot can differ in those.
  [[nodiscard]] OrderBook get_book_at_last_slot() const;
  [[nodiscard]] uint64_t get_last_slot() const { return last_slot_; }
  [[nodiscard]] uint64_t get_trade_count() const { return trade_count_; }
  [[nodiscard]] size_t get_resting_count() const { return orders_.size(); }
  // The whole state as canonical JSON, and its SHA-256 in hexadecimal.
  [[nodiscard]] std::string serialize() const;
  [[nodiscard]] std::string compute_digest() const;

 private:
  // Client identifier and order number.
  using OrderId = std::pair<uint32_t, uint64_t>;
  // Price, negated for bids, and slot: the smallest key matches first.
  using Priority = std::pair<int64_t, uint64_t>;
  using Side = std::map<Priority, OrderId>;
  using Orders = std::map<OrderId, LimitOrder>;

  static Priority get_priority(const LimitOrder& order);
  Side& get_side(bool is_buy) { return is_buy ? bids_ : asks_; }
  std::vector<Trade> match_order(LimitOrder incoming);
  void insert_order(const LimitOrder& order);
  Orders::iterator erase_order(Orders::iterator position);

  Orders orders_;
  Side bids_;
  Side asks_;
  std::vector<LimitOrder> cancelled_after_last_slot_;
  uint64_t last_slot_ = 0;
  uint64_t trade_count_ = 0;
};

}  // namespace matching_engine
