// The order book of the matching engine example.
#include "order_book.h"

#include <sstream>

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace matching_engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OrderBookTest : public testing::Test, private fenceline::EngineOutput {
 protected:
  // Returns the messages. The order number equals the slot.
  std::vector<std::string> apply_payload(uint32_t client_id, std::string_view payload) {
    ++slot_;
    book_.apply_order(
        {.slot = slot_, .client_id = client_id, .order_number = slot_, .payload = payload}, *this);
    return std::exchange(messages_, {});
  }

  std::vector<std::string> close_session(uint32_t client_id, fenceline::SessionCloseCause cause) {
    book_.apply_session_event(
        {.kind = fenceline::SessionEventKind::kClosed, .client_id = client_id, .cause = cause},
        *this);
    return std::exchange(messages_, {});
  }

  std::ostringstream trades_;
  OrderBook book_{trades_};

 private:
  fenceline::Result<> send_message(uint32_t recipient_id, std::string_view payload) override {
    messages_.push_back(fmt::format("{}: {}", recipient_id, payload));
    return {};
  }
  void set_timer(uint64_t /*timer_id*/, int64_t /*deadline_ns*/) override { ADD_FAILURE(); }
  void cancel_timer(uint64_t /*timer_id*/) override { ADD_FAILURE(); }

  uint64_t slot_ = 0;
  std::vector<std::string> messages_;
};

TEST_F(OrderBookTest, MatchesByPriceThenBySlot) {
  apply_payload(1, "SELL 10 101");
  apply_payload(3, "SELL 10 100");
  apply_payload(2, "SELL 10 100");
  apply_payload(4, "SELL 10 102");
  EXPECT_THAT(apply_payload(9, "BUY 35 101"),
              ElementsAre("9: FILL 5 10 100", "3: FILL 2 10 100", "9: FILL 5 10 100",
                          "2: FILL 3 10 100", "9: FILL 5 10 101", "1: FILL 1 10 101"));
  apply_payload(8, "BUY 5 99");
  EXPECT_THAT(apply_payload(5, "SELL 6 1"), ElementsAre("9: FILL 5 5 101", "5: FILL 7 5 101",
                                                        "8: FILL 6 1 99", "5: FILL 7 1 99"));
  EXPECT_THAT(trades_.str(),
              testing::EndsWith(R"({"buyer":8,"price":99,"quantity":1,"seller":5,"slot":7})"
                                "\n"));
}

TEST_F(OrderBookTest, CancelsOnlyTheOrdersOfTheGivenClient) {
  apply_payload(1, "BUY 1 10");
  apply_payload(2, "BUY 1 10");
  apply_payload(3, "BUY 1 10");
  apply_payload(1, "CANCEL 1");
  apply_payload(1, "CANCEL 3");
  EXPECT_THAT(close_session(3, fenceline::SessionCloseCause::kHandedOver), IsEmpty());
  EXPECT_THAT(close_session(2, fenceline::SessionCloseCause::kDisconnected),
              ElementsAre("2: CANCELLED 2"));
  EXPECT_THAT(apply_payload(4, "SELL 3 10"), ElementsAre("3: FILL 3 1 10", "4: FILL 6 1 10"));
}

TEST_F(OrderBookTest, IgnoresMalformedOrders) {
  for (const char* payload :
       {"", "BUY", "BUY -1 5", "SELL 1 0", "HOLD 1 1", "CANCEL x", "BUY 1 99999999999999999999"}) {
    EXPECT_THAT(apply_payload(1, payload), IsEmpty());
  }
  EXPECT_EQ(book_.get_resting_count(), 0);
}

TEST_F(OrderBookTest, LoadingReplacesTheOrdersAndKeepsTheirPriorities) {
  apply_payload(2, "BUY 1 10");
  apply_payload(1, "BUY 1 10");
  const std::string state = book_.save_state();
  const OrderBook::StateEncoder encode_state = book_.capture_state();
  apply_payload(4, "BUY 1 11");
  EXPECT_EQ(encode_state(), state);
  EXPECT_NE(book_.save_state(), state);
  ASSERT_TRUE(book_.load_state(state));
  EXPECT_EQ(book_.save_state(), state);
  EXPECT_THAT(apply_payload(3, "SELL 1 10"), ElementsAre("2: FILL 1 1 10", "3: FILL 4 1 10"));
  EXPECT_FALSE(book_.load_state("{"));
}

}  // namespace
}  // namespace matching_engine
