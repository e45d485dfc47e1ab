// Each test plants one defect in a correct history.
#include "checker/history_checker.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "bench/history.h"
#include "bench/payload_generator.h"
#include "bench/plaintext_check.h"
#include "harness/files.h"

namespace fenceline::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// Clients 0 and 1 alternate over slots 1 to 6. Stream 0 is live and stream 1 is the final replay.
// The parameter says whether the checker gets the orders before the deliveries.
class HistoryCheckerTest : public testing::TestWithParam<bool> {
 protected:
  HistoryCheckerTest() {
    for (uint64_t slot = 1; slot <= 6; ++slot) {
      const uint32_t client = (slot - 1) % 2;
      const uint64_t order_number = (slot + 1) / 2;
      clients.orders.push_back({.client = client,
                                .order_number = order_number,
                                .slot = slot,
                                .preceding_slot = slot - 1});
      deliveries.push_back({.client = client, .order_number = order_number, .slot = slot});
    }
  }

  // Also expects the same result from two partitions.
  std::vector<std::string> list_broken_promises() {
    std::vector<std::string> promises = check_partition({});
    std::vector<std::string> partitioned_promises = check_partition({.index = 0, .count = 2});
    std::ranges::copy(check_partition({.index = 1, .count = 2}),
                      std::back_inserter(partitioned_promises));
    EXPECT_THAT(partitioned_promises, testing::UnorderedElementsAreArray(promises));
    return promises;
  }

  std::vector<std::string> check_partition(Shard partition) {
    HistoryChecker checker({.client_count = 2, .shard = shard, .partition = partition});
    if (GetParam()) {
      checker.add_batch(clients);
    }
    checker.add_batch(StreamBatch{.stream_index = 0, .deliveries = deliveries});
    checker.add_batch(StreamBatch{
        .stream_index = 1, .deliveries = replay.value_or(deliveries), .is_complete = true});
    if (!GetParam()) {
      checker.add_batch(clients);
    }
    std::vector<std::string> promises;
    for (const Violation& violation : checker.finish_check()) {
      promises.push_back(violation.promise);
    }
    return promises;
  }

  Shard shard;
  ClientBatch clients;
  std::vector<DeliveryRecord> deliveries;
  // Equal to `deliveries` unless set.
  std::optional<std::vector<DeliveryRecord>> replay;
};

TEST_P(HistoryCheckerTest, AcceptsCorrectHistory) {
  clients.slot_reads.push_back({0, 1, ReadResult::kExpectedOrder});
  clients.latest_reads.push_back({.client = 1, .acknowledged_slot = 3, .latest_slot = 3});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_P(HistoryCheckerTest, AcceptsVoidSlotsAndUnresolvedOrders) {
  clients.orders[5].result = OrderResult::kUnresolved;
  clients.orders.push_back({.client = 0, .result = OrderResult::kUnresolved, .order_number = 4});
  deliveries.push_back({.client = 0, .is_void = true, .slot = 7});
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_P(HistoryCheckerTest, AcceptsOrdersOfAnotherShard) {
  shard = {.index = 0, .count = 2};
  std::erase_if(clients.orders, [](const OrderRecord& order) { return order.client == 1; });
  EXPECT_THAT(list_broken_promises(), IsEmpty());
}

TEST_P(HistoryCheckerTest, P1CatchesAcknowledgedOrderThatBecameVoid) {
  deliveries[2] = {.client = 0, .is_void = true, .slot = 3};
  EXPECT_THAT(list_broken_promises(), ElementsAre("P1"));
}

TEST_P(HistoryCheckerTest, P1CatchesSuffixLostAfterDelivery) {
  replay = deliveries;
  replay->pop_back();
  EXPECT_THAT(list_broken_promises(), ElementsAre("P1"));
}

TEST_P(HistoryCheckerTest, P1CatchesOrdersThatChangedSlots) {
  std::swap(deliveries[2].client, deliveries[3].client);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P1", "P1"));
}

TEST_P(HistoryCheckerTest, P2CatchesSubscribersThatDisagree) {
  replay = deliveries;
  std::swap((*replay)[2].client, (*replay)[3].client);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P2", "P2"));
}

TEST_P(HistoryCheckerTest, P4CatchesGapInStream) {
  replay = deliveries;
  replay->erase(replay->begin() + 2);
  EXPECT_THAT(list_broken_promises(), ElementsAre("P4"));
}

TEST_P(HistoryCheckerTest, P4CatchesDecreasingTimestamp) {
  deliveries[2].timestamp_ns = 1;
  EXPECT_THAT(list_broken_promises(), Contains("P4"));
}

TEST_P(HistoryCheckerTest, P4CatchesStaleAndWrongReads) {
  clients.slot_reads = {{0, 1, ReadResult::kNoSuchSlot}, {0, 3, ReadResult::kOtherContent}};
  clients.latest_reads.push_back({.client = 1, .acknowledged_slot = 3, .latest_slot = 2});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P4", "P4", "P4"));
}

TEST_P(HistoryCheckerTest, P4CatchesSlotThatContradictsRealTime) {
  clients.orders[2].preceding_slot = 4;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P4"));
}

TEST_P(HistoryCheckerTest, P6CatchesDuplicateDelivery) {
  deliveries.push_back({.client = 1, .order_number = 3, .slot = 7});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P6", "P6"));
}

TEST_P(HistoryCheckerTest, P6CatchesReorderedClient) {
  std::swap(clients.orders[0].order_number, clients.orders[2].order_number);
  std::swap(deliveries[0].order_number, deliveries[2].order_number);
  EXPECT_THAT(list_broken_promises(), Contains("P6"));
}

TEST_P(HistoryCheckerTest, P6CatchesDeliveryOfRefusedOrder) {
  clients.orders[5].result = OrderResult::kRefused;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P6"));
}

TEST_P(HistoryCheckerTest, P7CatchesAlteredPayload) {
  deliveries[1].is_payload_expected = false;
  EXPECT_THAT(list_broken_promises(), ElementsAre("P7", "P7"));
}

TEST_P(HistoryCheckerTest, P7CatchesForgedOrder) {
  deliveries.push_back({.client = 0, .order_number = 4, .slot = 7});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P7"));
  clients.orders.push_back({.client = 0, .result = OrderResult::kNotSubmitted, .order_number = 4});
  EXPECT_THAT(list_broken_promises(), ElementsAre("P7"));
}

INSTANTIATE_TEST_SUITE_P(, HistoryCheckerTest, testing::Bool(), [](const auto& info) {
  return info.param ? "OrdersFirst" : "DeliveriesFirst";
});

TEST(PlaintextCheckTest, P7CatchesStoredPlaintext) {
  const auto directory = harness::TemporaryDirectory::create();
  ASSERT_TRUE(directory);
  PayloadGenerator payloads({});
  ASSERT_TRUE(write_file(directory->get_path() / "segments/1", "ciphertext", FileAccess::kPublic));
  EXPECT_THAT(check_no_plaintext(directory->get_path(), payloads.get_marker()), IsEmpty());

  ASSERT_TRUE(write_file(directory->get_path() / "segments/2", payloads.generate_payload(0, 1),
                         FileAccess::kPublic));
  EXPECT_THAT(check_no_plaintext(directory->get_path(), payloads.get_marker()),
              ElementsAre(testing::Field(&Violation::promise, "P7")));
}

}  // namespace
}  // namespace fenceline::bench
