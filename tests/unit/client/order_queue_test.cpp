#include "client/session/order_queue.h"

#include <deque>
#include <random>
#include <set>

#include <gtest/gtest.h>

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;

// The payload of each order is its number.
Bytes encode_run(const OrderRun& run) {
  Bytes bytes;
  for (size_t index = 0; index < run.order_count; ++index) {
    const std::string payload = std::to_string(run.first_order_number + index);
    const OrderContent order{.payload = payload};
    bytes.resize(bytes.size() + order.get_encoded_size());
    encode_order(order, std::span(bytes).last(order.get_encoded_size()));
  }
  return bytes;
}

TEST(OrderQueue, RefusalsChangeNeitherTheLimitNorTheOtherOrders) {
  std::set<uint64_t> pending_numbers;
  uint64_t sealed_end_number = 0;
  size_t refusal_count = 0;
  ClientOptions options{.max_pending_orders = 20};
  options.on_outcome = [&](const OrderOutcome& outcome) {
    if (outcome.status == OrderStatus::kRefused) {
      ++refusal_count;
      EXPECT_GE(outcome.order_number, sealed_end_number);
    } else if (outcome.status == OrderStatus::kCommitted) {
      EXPECT_EQ(outcome.order_number, *pending_numbers.begin());
      EXPECT_EQ(outcome.order_number, outcome.slot);
    } else {
      return;
    }
    EXPECT_EQ(pending_numbers.erase(outcome.order_number), 1U);
  };
  OrderQueue queue(options);
  std::deque<OrderRun> runs;
  std::mt19937 random(1);
  for (TimePoint now; now < TimePoint(50s); now += 1ms) {
    const std::string payload = std::to_string(queue.get_next_number());
    const auto number = queue.add_order({.payload = payload}, now, random() % 8 == 0 ? 1h : 2ms);
    ASSERT_EQ(number.has_value(), pending_numbers.size() < options.max_pending_orders);
    if (number) {
      pending_numbers.insert(*number);
    }
    queue.expire_orders(now, {});
    if (const uint64_t action = random() % 100; action < 10 && queue.has_unsealed_orders()) {
      const OrderRun& run = runs.emplace_back(queue.take_run(kNoDeadline, {}));
      ASSERT_EQ(copy_bytes(run.encoded_orders), encode_run(run));
      sealed_end_number = run.first_order_number + run.order_count;
    } else if (action < 20 && !runs.empty()) {
      queue.commit_run(runs.front().order_count, runs.front().first_order_number, {}, {});
      runs.pop_front();
    } else if (action == 20) {
      queue.unseal_orders();
      runs.clear();
      sealed_end_number = 0;
    }
  }
  EXPECT_GT(refusal_count, 1000U);
  EXPECT_GT(queue.get_last_committed_number(), 1000U);
}

}  // namespace
}  // namespace fenceline::client
