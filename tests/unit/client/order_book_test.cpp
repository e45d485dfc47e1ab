// The order book of the matching engine example.
#include "order_book.h"

#include <gmock/gmock.h>

namespace matching_engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The order number equals the slot.
std::vector<Trade> apply_payload(OrderBook& book, uint32_t client_id, std::string_view payload) {
  const uint64_t slot = book.get_last_slot() + 1;
  return book.apply_order(
      {.slot = slot, .client_id = client_id, .order_number = slot, .payload = payload});
}

TEST(OrderBookTest, MatchesByPriceThenBySlot) {
  OrderBook book;
  apply_payload(book, 1, "SELL 10 101");
  apply_payload(book, 3, "SELL 10 100");
  apply_payload(book, 2, "SELL 10 100");
  apply_payload(book, 4, "SELL 10 102");
  EXPECT_THAT(apply_payload(book, 9, "BUY 35 101"),
              ElementsAre(Trade{9, 3, 10, 100, 5, 2}, Trade{9, 2, 10, 100, 5, 3},
                          Trade{9, 1, 10, 101, 5, 1}));
  apply_payload(book, 8, "BUY 5 99");
  EXPECT_THAT(apply_payload(book, 5, "SELL 6 1"),
              ElementsAre(Trade{9, 5, 5, 101, 5, 7}, Trade{8, 5, 1, 99, 6, 7}));
}

TEST(OrderBookTest, CancelsOnlyTheOrdersOfTheGivenClient) {
  OrderBook book;
  apply_payload(book, 1, "BUY 1 10");
  apply_payload(book, 2, "BUY 1 10");
  apply_payload(book, 3, "BUY 1 10");
  apply_payload(book, 1, "CANCEL 1");
  apply_payload(book, 1, "CANCEL 3");
  book.cancel_client_orders(2);
  EXPECT_THAT(apply_payload(book, 4, "SELL 3 10"), ElementsAre(Trade{3, 4, 1, 10, 3, 6}));
}

TEST(OrderBookTest, IgnoresMalformedOrders) {
  OrderBook book;
  for (const char* payload : {"", "BUY", "BUY -1 5", "SELL 1 0", "HOLD 1 1", "CANCEL x"}) {
    EXPECT_THAT(apply_payload(book, 1, payload), IsEmpty());
  }
  EXPECT_EQ(book.get_resting_count(), 0);
}

TEST(OrderBookTest, SnapshotRestoresPrioritiesAndDigest) {
  OrderBook book;
  apply_payload(book, 2, "BUY 1 10");
  apply_payload(book, 1, "BUY 1 10");
  OrderBook restored_book = OrderBook::deserialize(book.serialize()).value();
  EXPECT_EQ(restored_book.compute_digest(), book.compute_digest());
  EXPECT_THAT(apply_payload(restored_book, 3, "SELL 1 10"), ElementsAre(Trade{2, 3, 1, 10, 1, 3}));
  EXPECT_NE(restored_book.compute_digest(), book.compute_digest());
  EXPECT_FALSE(OrderBook::deserialize("{"));
}

}  // namespace
}  // namespace matching_engine
