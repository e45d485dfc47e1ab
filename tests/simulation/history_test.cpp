// Plants one violation at a time, to show that the simulator's checks can fail.
#include "simulation/history.h"

#include <gmock/gmock.h>

#include "simulation/fence_monitor.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

class PlantedViolation : public testing::Test {
 protected:
  size_t submit_order() {
    return history.record_submission(0, 1, history.get_orders().size() + 1,
                                     history.make_payload(32));
  }

  void acknowledge_order(size_t index, uint64_t slot) {
    history.record_outcome(index, {.status = OrderStatus::kCommitted, .slot = slot});
  }

  void deliver_order(size_t index, uint64_t slot) {
    const OrderRecord& order = history.get_orders()[index];
    history.record_delivery(
        stream_index, {.slot = slot, .order_number = order.order_number, .payload = order.payload});
  }

  void commit_order(uint64_t slot) {
    const size_t index = submit_order();
    acknowledge_order(index, slot);
    deliver_order(index, slot);
  }

  void resume_client(uint64_t last_order_number, uint64_t generation = 0) {
    history.record_resumption(
        {.incarnation = 2, .last_order_number = last_order_number, .generation = generation});
  }

  std::vector<std::string> check_history() {
    history.check_complete_stream();
    return history.get_violations();
  }

  Scheduler scheduler{/*is_verbose=*/false};
  History history{scheduler};
  uint32_t stream_index = history.add_stream(1);
};

TEST_F(PlantedViolation, NoneInACorrectHistory) {
  commit_order(1);
  history.record_delivery(stream_index, {.slot = 2, .is_void = true});
  commit_order(3);
  history.record_latest_slot(0, 3, 3);
  resume_client(2);
  EXPECT_THAT(check_history(), IsEmpty());
}

TEST_F(PlantedViolation, LostOrderBreaksP1) {
  acknowledge_order(submit_order(), 1);
  EXPECT_THAT(check_history(), Contains(StartsWith("P1")));
}

TEST_F(PlantedViolation, TwoOrdersInOneSlotBreakP2) {
  deliver_order(submit_order(), 1);
  stream_index = history.add_stream(1);
  deliver_order(submit_order(), 1);
  EXPECT_THAT(check_history(), Contains(StartsWith("P2")));
}

TEST_F(PlantedViolation, DivergentReplicasBreakP2) {
  history.record_decision("replica-0", 7, {1});
  history.record_decision("replica-1", 7, {2});
  EXPECT_THAT(check_history(), Contains(StartsWith("P2")));
}

TEST_F(PlantedViolation, FalseCheckpointBreaksP2) {
  history.record_checkpoint("replica-0", {.batch_count = 7, .state_digest = {1}});
  history.record_checkpoint("memory-0", {.batch_count = 7, .state_digest = {2}});
  EXPECT_THAT(check_history(), Contains(StartsWith("P2")));
}

TEST_F(PlantedViolation, BaseBelowAnEarlierDecisionBreaksP2) {
  history.record_decided_length({0, 1}, 8);
  history.record_signed_base({1, 1}, 7);
  EXPECT_THAT(check_history(), Contains(StartsWith("P2")));
}

TEST_F(PlantedViolation, DecisionBeyondALaterBaseBreaksP2) {
  history.record_signed_base({1, 1}, 7);
  history.record_decided_length({0, 1}, 8);
  EXPECT_THAT(check_history(), Contains(StartsWith("P2")));
}

TEST_F(PlantedViolation, WriteStoredAfterTheFenceBreaksP3) {
  FenceMonitor monitor(history, "memory-0");
  const auto store_register = [&](uint64_t index) {
    const Bytes registers = wire::encode(to_byte_view("batch"));
    monitor.observe_request({}, wire::encode_message(memory::WriteRequest{
                                    .first_index = index, .registers = {registers}}));
    monitor.observe_report(
        wire::encode_message(memory::SummaryReply{.epochs = {{.log = {.length = index + 1}}}}));
  };
  store_register(0);
  monitor.observe_report(wire::encode_message(
      memory::TableReport{{.epoch = {1, 0}, .voting_state = memory::VotingState::kVoting}}));
  ASSERT_THAT(check_history(), IsEmpty());
  store_register(1);
  EXPECT_THAT(check_history(), Contains(StartsWith("P3")));
}

TEST_F(PlantedViolation, StaleLatestSlotBreaksP4) {
  commit_order(1);
  history.record_latest_slot(0, history.get_known_slot(), 0);
  EXPECT_THAT(check_history(), Contains(StartsWith("P4")));
}

TEST_F(PlantedViolation, MissingAcknowledgedSlotBreaksP4) {
  commit_order(1);
  history.record_slot_read(0, 1, 1, tl::make_unexpected(Error{ErrorCode::kNotFound}));
  EXPECT_THAT(check_history(), Contains(StartsWith("P4")));
}

TEST_F(PlantedViolation, WrongSlotContentBreaksP4) {
  commit_order(1);
  history.record_slot_read(3, 1, 1, SlotContent{.slot = 1, .client_id = 3});
  EXPECT_THAT(check_history(), Contains(StartsWith("P4")));
}

TEST_F(PlantedViolation, ReadThatNamesAnotherClientBreaksP7) {
  commit_order(1);
  history.record_slot_read(3, 1, 1, SlotContent{.slot = 1, .client_id = 0});
  EXPECT_THAT(check_history(), Contains(StartsWith("P7")));
}

TEST_F(PlantedViolation, LateOrderSessionAndReadBreakP5WhileOtherClientsTrade) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.start_load({.mean_interval = 50ms});
  simulation.get_network().isolate_group(simulation.get_clients({2, 3}));
  simulation.get_client(2).submit_orders(1);
  simulation.get_client(2).read_latest_slot();
  simulation.get_client(3).restart();
  simulation.run_for(checker::kMaxWaitTime);
  simulation.heal();
  EXPECT_THAT(check_promises(simulation), ElementsAre(StartsWith("P5: order of client 2"),
                                                      StartsWith("P5: session of client 3"),
                                                      StartsWith("P5: read of client 2")));
}

TEST_F(PlantedViolation, ClientThatIsServedOnlyWithoutLoadBreaksP5) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.start_load({.mean_interval = 20ms});
  ClientProcess& client = simulation.get_client(3);
  client.submit_orders(1);
  client.pause();
  size_t order_count = 0;
  for (Duration delay = 500ms; delay < 10s; delay += 500ms) {
    simulation.get_scheduler().schedule_after(delay, [&] {
      const size_t current_count = simulation.get_history().get_orders().size();
      if (std::exchange(order_count, current_count) == current_count) {
        client.resume();
      }
    });
  }
  EXPECT_THAT(check_promises(simulation), Contains(StartsWith("P5: order of client 3")));
}

TEST_F(PlantedViolation, SkippedOrderBreaksP6) {
  submit_order();
  commit_order(1);
  EXPECT_THAT(check_history(), Contains(StartsWith("P6")));
}

TEST_F(PlantedViolation, DuplicateDeliveryBreaksP6) {
  const size_t index = submit_order();
  deliver_order(index, 1);
  deliver_order(index, 2);
  EXPECT_THAT(check_history(), Contains(StartsWith("P6")));
}

TEST_F(PlantedViolation, ReorderedDeliveryBreaksP6) {
  deliver_order(submit_order(), 2);
  deliver_order(submit_order(), 1);
  EXPECT_THAT(check_history(), Contains(StartsWith("P6")));
}

TEST_F(PlantedViolation, WrongResumptionBreaksP6) {
  commit_order(1);
  resume_client(0);
  EXPECT_THAT(check_history(), Contains(StartsWith("P6")));
}

TEST_F(PlantedViolation, AlteredOrderBreaksP7) {
  const std::string payload = history.get_orders()[submit_order()].payload + "x";
  history.record_delivery(stream_index, {.slot = 1, .order_number = 1, .payload = payload});
  EXPECT_THAT(check_history(), Contains(StartsWith("P7")));
}

// Generation 0 has three orders, and generation 1 shares the first.
class PlantedViolationAfterLoss : public PlantedViolation {
 protected:
  PlantedViolationAfterLoss() {
    for (uint64_t slot = 1; slot <= 3; ++slot) {
      commit_order(slot);
    }
  }

  void start_generation() { history.record_generation({.number = 1}, /*last_slot=*/1); }

  void deliver_first_order(size_t index, uint64_t slot) {
    stream_index = history.add_stream(slot);
    deliver_order(index, slot);
  }
};

TEST_F(PlantedViolationAfterLoss, NoneIfEachResumptionMatchesItsGeneration) {
  start_generation();
  resume_client(3, /*generation=*/0);
  resume_client(1, /*generation=*/1);
  EXPECT_THAT(check_history(), IsEmpty());
}

TEST_F(PlantedViolationAfterLoss, NoneIfTheLossPrecededTheDeliveryOfTheLastOrder) {
  submit_order();
  resume_client(4);
  start_generation();
  EXPECT_THAT(check_history(), IsEmpty());
}

TEST_F(PlantedViolationAfterLoss, WrongResumptionInEitherGenerationBreaksP6) {
  resume_client(4, /*generation=*/0);
  start_generation();
  resume_client(1, /*generation=*/0);
  resume_client(3, /*generation=*/1);
  EXPECT_THAT(check_history(),
              ElementsAre(HasSubstr("number 4, but 3"), HasSubstr("number 1, but 3"),
                          HasSubstr("number 3, but 1")));
}

TEST_F(PlantedViolationAfterLoss, NoneIfTheMissingSlotHasExpired) {
  start_generation();
  history.record_expired_slot(2);
  deliver_first_order(2, 3);
  EXPECT_THAT(check_history(), IsEmpty());
}

TEST_F(PlantedViolationAfterLoss, DifferentReadsOfAnExpiredSlotBreakP4) {
  start_generation();
  history.record_expired_slot(2);
  deliver_first_order(2, 3);
  history.record_slot_read(3, 2, 2, SlotContent{});
  history.record_slot_read(3, 2, 2, SlotContent{.own_order = OwnOrder{.payload = "a"}});
  history.record_slot_read(3, 2, 2, SlotContent{.own_order = OwnOrder{.payload = "a"}});
  history.record_slot_read(3, 2, 2, SlotContent{});
  ASSERT_THAT(check_history(), IsEmpty());
  history.record_slot_read(3, 2, 2, SlotContent{.timestamp_ns = 1});
  history.record_slot_read(3, 2, 2, SlotContent{.client_id = 3});
  history.record_slot_read(3, 2, 2, SlotContent{.own_order = OwnOrder{.payload = "b"}});
  const auto violation = StartsWith("P4: two reads of expired slot 2");
  EXPECT_THAT(check_history(), ElementsAre(violation, violation, violation));
}

TEST_F(PlantedViolationAfterLoss, MissingSlotBreaksP4) {
  start_generation();
  deliver_first_order(2, 3);
  EXPECT_THAT(check_history(), Contains(StartsWith("P4")));
}

TEST_F(PlantedViolationAfterLoss, MoreSkippedOrdersThanExpiredSlotsBreakP6) {
  start_generation();
  history.record_expired_slot(2);
  deliver_first_order(submit_order(), 3);
  EXPECT_THAT(check_history(), ElementsAre(StartsWith("P6")));
}

TEST_F(PlantedViolationAfterLoss, ExpiryOfANewOrderBreaksP1) {
  start_generation();
  acknowledge_order(submit_order(), 2);
  history.record_expired_slot(2);
  EXPECT_THAT(check_history(), Contains(StartsWith("P1")));
}

}  // namespace
}  // namespace fenceline::simulation
