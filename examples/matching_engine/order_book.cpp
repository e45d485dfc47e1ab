#include "order_book.h"

#include <algorithm>
#include <charconv>

#include <nlohmann/json.hpp>

namespace matching_engine {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LimitOrder, slot, client_id, order_number, is_buy, quantity,
                                   price)

namespace {

using std::to_string;

// Removes the first word from `text`, and returns it.
std::string_view take_word(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  const std::string_view word = text.substr(0, text.find(' '));
  text.remove_prefix(word.size());
  return word;
}

// Returns 0 unless the first word starts with a number.
int64_t take_number(std::string_view& text) {
  const std::string_view word = take_word(text);
  int64_t number = 0;
  std::from_chars(word.data(), word.data() + word.size(), number);
  return number;
}

}  // namespace

void OrderBook::apply_order(const fenceline::DeliveredOrder& order,
                            fenceline::EngineOutput& output) {
  std::string_view text = order.payload;
  const std::string_view command = take_word(text);
  if (command == "BUY" || command == "SELL") {
    const LimitOrder incoming{.slot = order.slot,
                              .client_id = order.client_id,
                              .order_number = order.order_number,
                              .is_buy = command == "BUY",
                              .quantity = take_number(text),
                              .price = take_number(text)};
    if (incoming.quantity > 0 && incoming.price > 0) {
      match_order(incoming, output);
    }
  } else if (command == "CANCEL") {
    if (const auto found = orders_.find({order.client_id, take_number(text)});
        found != orders_.end()) {
      erase_order(found);
    }
  }
}

void OrderBook::apply_session_event(const fenceline::SessionEvent& event,
                                    fenceline::EngineOutput& output) {
  // After a gateway's planned restart, the member's next session keeps its orders.
  if (event.kind != fenceline::SessionEventKind::kClosed ||
      event.cause == fenceline::SessionCloseCause::kHandedOver) {
    return;
  }
  auto position = orders_.lower_bound({event.client_id, 0});
  while (position != orders_.end() && position->second.client_id == event.client_id) {
    output.send_message(event.client_id, "CANCELLED " + to_string(position->second.order_number));
    position = erase_order(position);
  }
}

// Copying the orders is far faster than encoding them, which then runs on another thread.
OrderBook::StateEncoder OrderBook::capture_state() const {
  std::vector<LimitOrder> orders;
  orders.reserve(orders_.size());
  for (const auto& [id, order] : orders_) {
    orders.push_back(order);
  }
  return [orders = std::move(orders), trade_count = trade_count_] {
    return nlohmann::json{{"trade_count", trade_count}, {"orders", orders}}.dump();
  };
}

fenceline::Result<> OrderBook::load_state(std::string_view state) {
  bids_.clear();
  asks_.clear();
  orders_.clear();
  try {
    const auto book = nlohmann::json::parse(state);
    book.at("trade_count").get_to(trade_count_);
    for (const auto& order : book.at("orders")) {
      insert_order(order.get<LimitOrder>());
    }
    return {};
  } catch (const nlohmann::json::exception& exception) {
    return tl::make_unexpected(fenceline::Error{fenceline::ErrorCode::kCorrupt, exception.what()});
  }
}

fenceline::Result<> OrderBook::flush_effects() {
  if (!trades_.flush()) {
    return tl::make_unexpected(fenceline::Error{
        fenceline::ErrorCode::kSystem,
        "cannot write the trades; a restart prints those since the last snapshot"});
  }
  return {};
}

OrderBook::Priority OrderBook::get_priority(const LimitOrder& order) {
  return {order.is_buy ? -order.price : order.price, order.slot};
}

void OrderBook::match_order(LimitOrder incoming, fenceline::EngineOutput& output) {
  const Side& opposite_side = get_side(!incoming.is_buy);
  while (incoming.quantity > 0 && !opposite_side.empty()) {
    const Orders::iterator position = opposite_side.begin()->second;
    LimitOrder& resting = position->second;
    const LimitOrder& buy = incoming.is_buy ? incoming : resting;
    const LimitOrder& sell = incoming.is_buy ? resting : incoming;
    if (buy.price < sell.price) {
      break;
    }
    const int64_t quantity = std::min(incoming.quantity, resting.quantity);
    trades_ << R"({"buyer":)" << buy.client_id << R"(,"price":)" << resting.price
            << R"(,"quantity":)" << quantity << R"(,"seller":)" << sell.client_id << R"(,"slot":)"
            << incoming.slot << "}\n";
    const std::string terms = ' ' + to_string(quantity) + ' ' + to_string(resting.price);
    output.send_message(buy.client_id, "FILL " + to_string(buy.order_number) + terms);
    output.send_message(sell.client_id, "FILL " + to_string(sell.order_number) + terms);
    ++trade_count_;
    incoming.quantity -= quantity;
    resting.quantity -= quantity;
    if (resting.quantity == 0) {
      erase_order(position);
    }
  }
  if (incoming.quantity > 0) {
    insert_order(incoming);
  }
}

void OrderBook::insert_order(const LimitOrder& order) {
  if (const auto [position, is_new] =
          orders_.insert({{order.client_id, order.order_number}, order});
      is_new) {
    get_side(order.is_buy).emplace(get_priority(order), position);
  }
}

OrderBook::Orders::iterator OrderBook::erase_order(Orders::iterator position) {
  get_side(position->second.is_buy).erase(get_priority(position->second));
  return orders_.erase(position);
}

}  // namespace matching_engine
