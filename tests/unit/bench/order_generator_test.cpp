#include "bench/order_generator.h"

#include <gmock/gmock.h>

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

// Accepts every order, reports no outcome by itself, and knows no slot.
struct FakeTransport final : Transport {
  void poll(Duration /*timeout*/) override {}
  [[nodiscard]] Result<> check_readiness() const override { return {}; }
  bool submit_order(uint32_t /*client_index*/, std::string_view /*payload*/) override {
    ++submitted_count;
    return true;
  }
  void reconnect_client(uint32_t /*client_index*/) override {}

  void acknowledge_order(uint64_t number) const {
    options.on_outcome(0,
                       {.order_number = number, .status = OrderStatus::kCommitted, .slot = number});
  }

  TransportOptions options;
  size_t submitted_count = 0;
};

// One client with a window of 2, and five orders that are all overdue.
class OrderGeneratorTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto create_transport =
        [this](const TransportOptions& options) -> std::unique_ptr<Transport> {
      auto created = std::make_unique<FakeTransport>();
      created->options = options;
      transport = created.get();
      return created;
    };
    ASSERT_TRUE(generator.connect_clients(create_transport, {.client_ids = {0}}, 1s));
    generator.start_arrivals(start_time);
    generator.run_round(0s);
  }

  Workload workload{.max_in_flight_per_client = 2,
                    .phases = {{5ms, 1000, ArrivalProcess::kUniform}},
                    .read_fraction = 1};
  TimePoint start_time = std::chrono::steady_clock::now() - 1s;
  ClientBatch records;
  // The fifth order stays in the schedule at first.
  OrderGenerator generator{workload, [this](ClientBatch batch) { records = std::move(batch); },
                           /*max_waiting_count=*/2};
  FakeTransport* transport = nullptr;
};

TEST_F(OrderGeneratorTest, OrdersBeyondWindowWaitAndKeepScheduledTime) {
  EXPECT_EQ(transport->submitted_count, 2);
  transport->acknowledge_order(1);
  EXPECT_EQ(transport->submitted_count, 3);
  EXPECT_FALSE(generator.is_drained());

  generator.finish_records();
  ASSERT_EQ(records.orders.size(), 5);
  EXPECT_EQ(records.orders[0].result, OrderResult::kAcknowledged);
  EXPECT_EQ(records.orders[2].result, OrderResult::kUnresolved);
  EXPECT_EQ(records.orders[2].scheduled_time, start_time + 2ms);
  EXPECT_EQ(records.orders[2].preceding_slot, 1);
  EXPECT_GE(records.orders[2].submit_time, records.orders[0].end_time);
  EXPECT_LE(records.orders[1].submit_time, records.orders[0].end_time);
  EXPECT_EQ(records.orders[3].submit_time, records.orders[3].end_time);
  EXPECT_FALSE(records.orders[1].was_held);
  EXPECT_TRUE(records.orders[2].was_held);
  EXPECT_EQ(records.orders[3].result, OrderResult::kNotSubmitted);
}

TEST_F(OrderGeneratorTest, OrderBeyondWaitingLimitStaysInScheduleAndKeepsScheduledTime) {
  for (uint64_t number = 1; number <= 4; ++number) {
    transport->acknowledge_order(number);
  }
  EXPECT_EQ(transport->submitted_count, 4);
  generator.run_round(0s);
  EXPECT_EQ(transport->submitted_count, 5);
  generator.finish_records();
  ASSERT_EQ(records.orders.size(), 5);
  EXPECT_EQ(records.orders[4].scheduled_time, start_time + 4ms);
}

TEST_F(OrderGeneratorTest, RecordsReadsThatMissAcknowledgedSlot) {
  for (uint64_t number = 1; number <= 5; ++number) {
    transport->acknowledge_order(number);
    generator.run_round(0s);
  }
  EXPECT_TRUE(generator.is_drained());
  generator.finish_records();
  EXPECT_EQ(records.slot_reads.size(), 5);
  EXPECT_EQ(records.read_waits.size(), 5 + records.latest_reads.size());
  EXPECT_THAT(records.slot_reads,
              testing::Each(testing::Field(&SlotReadRecord::result, ReadResult::kNoSuchSlot)));
}

}  // namespace
}  // namespace fenceline::bench
