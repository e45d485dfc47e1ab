// A limit order book for one instrument, with price-time priority and cancel-on-disconnect.
//
// Orders are text: "BUY <quantity> <price>", "SELL <quantity> <price>", "CANCEL <order number>".
// Members get "FILL <order number> <quantity> <price>", and "CANCELLED <order number>" for each
// order that the close of their session removes.
// Invariant: the best bid is below the best ask. Thread: the engine's.
#pragma once

#include <map>
#include <ostream>

#include "fenceline/engine_types.h"

namespace matching_engine {

struct LimitOrder {
  uint64_t slot = 0;
  uint32_t client_id = 0;
  uint64_t order_number = 0;
  bool is_buy = false;
  int64_t quantity = 0;
  int64_t price = 0;
};

class OrderBook final : public fenceline::EngineApplication {
 public:
  // `trades` gets one JSON line per trade. A restart repeats those since the last snapshot.
  explicit OrderBook(std::ostream& trades) : trades_(trades) {}

  // A malformed order changes nothing.
  void apply_order(const fenceline::DeliveredOrder& order,
                   fenceline::EngineOutput& output) override;
  void apply_session_event(const fenceline::SessionEvent& event,
                           fenceline::EngineOutput& output) override;
  [[nodiscard]] std::string save_state() const override { return capture_state()(); }
  [[nodiscard]] StateEncoder capture_state() const override;
  [[nodiscard]] fenceline::Result<> load_state(std::string_view state) override;
  [[nodiscard]] fenceline::Result<> flush_effects() override;

  [[nodiscard]] uint64_t get_trade_count() const { return trade_count_; }
  [[nodiscard]] size_t get_resting_count() const { return orders_.size(); }

 private:
  // By client identifier and order number.
  using Orders = std::map<std::pair<uint32_t, uint64_t>, LimitOrder>;
  // Price, negated for bids, and slot: the smallest key matches first.
  using Priority = std::pair<int64_t, uint64_t>;
  using Side = std::map<Priority, Orders::iterator>;

  static Priority get_priority(const LimitOrder& order);
  Side& get_side(bool is_buy) { return is_buy ? bids_ : asks_; }
  void match_order(LimitOrder incoming, fenceline::EngineOutput& output);
  void insert_order(const LimitOrder& order);
  Orders::iterator erase_order(Orders::iterator position);

  std::ostream& trades_;
  Orders orders_;
  Side bids_;
  Side asks_;
  uint64_t trade_count_ = 0;
};

}  // namespace matching_engine
