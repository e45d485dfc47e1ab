#include "order_book.h"

#include <algorithm>
#include <array>
#include <sstream>

#include <fmt/format.h>
#include <openssl/sha.h>
#include <nlohmann/json.hpp>

namespace matching_engine {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LimitOrder, slot, client_id, order_number, is_buy, quantity,
                                   price)

fenceline::Result<OrderBook> OrderBook::deserialize(const std::string& snapshot) {
  try {
    const auto state = nlohmann::json::parse(snapshot);
    OrderBook book;
    state.at("last_slot").get_to(book.last_slot_);
    state.at("trade_count").get_to(book.trade_count_);
    for (const auto& order : state.at("orders")) {
      book.insert_order(order.get<LimitOrder>());
    }
    book.cancelled_after_last_slot_ = state.value("cancelled", std::vector<LimitOrder>());
    return book;
  } catch (const nlohmann::json::exception& exception) {
    return tl::make_unexpected(fenceline::Error{
        fenceline::ErrorCode::kCorrupt,
        fmt::format("invalid snapshot ({}); delete it to replay from slot 1", exception.what())});
  }
}

std::vector<Trade> OrderBook::apply_order(const fenceline::DeliveredOrder& order) {
  last_slot_ = order.slot;
  cancelled_after_last_slot_.clear();
  std::istringstream fields{std::string(order.payload)};
  std::string command;
  fields >> command;
  if (command == "BUY" || command == "SELL") {
    LimitOrder incoming{order.slot, order.client_id, order.order_number, command == "BUY"};
    if (fields >> incoming.quantity >> incoming.price && incoming.quantity > 0 &&
        incoming.price > 0) {
      return match_order(incoming);
    }
  } else if (uint64_t order_number = 0; command == "CANCEL" && fields >> order_number) {
    if (const auto found = orders_.find({order.client_id, order_number}); found != orders_.end()) {
      erase_order(found);
    }
  }
  return {};
}

std::vector<LimitOrder> OrderBook::cancel_client_orders(uint32_t client_id) {
  std::vector<LimitOrder> cancelled_orders;
  auto position = orders_.lower_bound({client_id, 0});
  while (position != orders_.end() && position->second.client_id == client_id) {
    cancelled_orders.push_back(position->second);
    cancelled_after_last_slot_.push_back(position->second);
    position = erase_order(position);
  }
  return cancelled_orders;
}

void OrderBook::revert_cancellations(size_t kept_count) {
  for (; get_cancelled_count() > kept_count; cancelled_after_last_slot_.pop_back()) {
    insert_order(cancelled_after_last_slot_.back());
  }
}

OrderBook OrderBook::get_book_at_last_slot() const {
  OrderBook book = *this;
  book.revert_cancellations(/*kept_count=*/0);
  return book;
}

std::string OrderBook::serialize() const {
  auto orders = nlohmann::json::array();
  for (const auto& [id, order] : orders_) {
    orders.push_back(order);
  }
  nlohmann::json state{
      {"last_slot", last_slot_}, {"trade_count", trade_count_}, {"orders", std::move(orders)}};
  if (!cancelled_after_last_slot_.empty()) {
    state["cancelled"] = cancelled_after_last_slot_;
  }
  return state.dump();
}

std::string OrderBook::compute_digest() const {
  const std::string snapshot = serialize();
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(snapshot.data()), snapshot.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

OrderBook::Priority OrderBook::get_priority(const LimitOrder& order) {
  return {order.is_buy ? -order.price : order.price, order.slot};
}

std::vector<Trade> OrderBook::match_order(LimitOrder incoming) {
  std::vector<Trade> trades;
  const Side& opposite_side = get_side(!incoming.is_buy);
  while (incoming.quantity > 0 && !opposite_side.empty()) {
    const auto position = orders_.find(opposite_side.begin()->second);
    LimitOrder& resting = position->second;
    const LimitOrder& buy = incoming.is_buy ? incoming : resting;
    const LimitOrder& sell = incoming.is_buy ? resting : incoming;
    if (buy.price < sell.price) {
      break;
    }
    const int64_t quantity = std::min(incoming.quantity, resting.quantity);
    trades.push_back({buy.client_id, sell.client_id, quantity, resting.price, buy.order_number,
                      sell.order_number});
    incoming.quantity -= quantity;
    resting.quantity -= quantity;
    if (resting.quantity == 0) {
      erase_order(position);
    }
  }
  if (incoming.quantity > 0) {
    insert_order(incoming);
  }
  trade_count_ += trades.size();
  return trades;
}

void OrderBook::insert_order(const LimitOrder& order) {
  const OrderId id{order.client_id, order.order_number};
  if (orders_.emplace(id, order).second) {
    get_side(order.is_buy).emplace(get_priority(order), id);
  }
}

OrderBook::Orders::iterator OrderBook::erase_order(Orders::iterator position) {
  get_side(position->second.is_buy).erase(get_priority(position->second));
  return orders_.erase(position);
}

}  // namespace matching_engine
