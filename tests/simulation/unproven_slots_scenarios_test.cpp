// `accept-loss` with slots that no surviving disk proves committed.
#include <gmock/gmock.h>

#include "simulation/loss_operator.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using history::UnprovenAction;
using testing::HasSubstr;
using testing::IsEmpty;

// Only node 0 stores the last orders, and the other nodes then lose their disks.
class UnprovenSlotsScenario : public testing::Test {
 protected:
  static constexpr uint64_t kUnprovenCount = 3;

  void SetUp() override {
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.start_load();
    simulation_.run_for(300ms);
    simulation_.stop_load();
    ASSERT_TRUE(simulation_.wait_until_ready());
    simulation_.run_for(100ms);
    last_proven_slot_ = simulation_.get_history().get_known_slot();
    const ProcessGroup lost_nodes = simulation_.get_memory_nodes({1, 2, 3, 4});
    std::ranges::for_each(lost_nodes, &Process::pause);
    simulation_.get_client(0).submit_orders(kUnprovenCount);
    simulation_.run_for(50ms);
    for (uint32_t index = 1; index < 5; ++index) {
      simulation_.get_memory_node(index).restart_empty();
    }
    // A waiting node withholds its logs from everybody but the operator.
    simulation_.get_memory_node(0).cut_power();
    simulation_.get_memory_node(0).start();
    simulation_.run_for(500ms);
  }

  uint64_t count_sealed_nodes() { return sum_metric(simulation_.get_memory_nodes(), "sealed"); }

  void expect_dropped_slots(const history::LossReport& report) {
    EXPECT_EQ(report.last_kept_slot, last_proven_slot_);
    EXPECT_EQ(report.last_decided_slot, last_proven_slot_);
    ASSERT_EQ(report.dropped_slots.size(), 1U);
    EXPECT_EQ(report.dropped_slots[0].first_slot, last_proven_slot_ + 1);
    EXPECT_EQ(report.dropped_slots[0].last_slot, last_proven_slot_ + kUnprovenCount);
    operator_.resume_consumers();
    EXPECT_THAT(check_promises(simulation_), IsEmpty());
  }

  Simulation simulation_;
  LossOperator operator_{simulation_};
  uint64_t last_proven_slot_ = 0;
};

TEST_F(UnprovenSlotsScenario, CommandListsTheOrdersAndSealsNoNodeUntilTheOperatorChooses) {
  operator_.set_unproven_action(UnprovenAction::kStop);
  const auto refusal = operator_.accept_loss();
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, HasSubstr("nothing was changed"));
  EXPECT_EQ(count_sealed_nodes(), 0U);
  EXPECT_THAT(operator_.get_log().changes, IsEmpty());
  std::vector<uint64_t> slots;
  ASSERT_TRUE(history::decrypt_orders(
      operator_.get_unproven_tail().value(), simulation_.get_config(),
      simulation_.get_key(kSubscriberPrincipal), [&](const DeliveredOrder& order) {
        EXPECT_FALSE(order.is_void);
        slots.push_back(order.slot - last_proven_slot_);
      }));
  EXPECT_THAT(slots, testing::ElementsAre(1, 2, 3));

  operator_.set_unproven_action(UnprovenAction::kKeep);
  const history::LossReport report = operator_.accept_loss().value().value();
  EXPECT_EQ(report.last_kept_slot, last_proven_slot_ + kUnprovenCount);
  EXPECT_EQ(report.last_decided_slot, last_proven_slot_);
  EXPECT_THAT(report.dropped_slots, IsEmpty());
}

TEST_F(UnprovenSlotsScenario, NoNodeIsSealedBeforeTheDroppedOrdersAreSaved) {
  operator_.set_unproven_action(UnprovenAction::kDrop);
  operator_.set_effect_limit(1);
  ASSERT_FALSE(operator_.accept_loss());
  EXPECT_TRUE(operator_.get_unproven_tail().has_value());
  EXPECT_EQ(count_sealed_nodes(), 0U);
}

// The parameter is the number of commands, files and logged records before `accept-loss` is killed.
class InterruptedDropScenario : public UnprovenSlotsScenario,
                                public testing::WithParamInterface<int> {};

TEST_P(InterruptedDropScenario, RepeatedCommandDropsAndReportsTheSameSlots) {
  operator_.set_unproven_action(UnprovenAction::kDrop);
  operator_.set_effect_limit(GetParam());
  ASSERT_FALSE(operator_.accept_loss());
  simulation_.run_for(2s);
  operator_.set_effect_limit(UINT64_MAX);
  expect_dropped_slots(operator_.accept_loss().value().value());
}

INSTANTIATE_TEST_SUITE_P(Effects, InterruptedDropScenario, testing::Range(0, 25));

// The two survivors have restarted, so their RAM proves nothing.
TEST(BackupPathLossScenario, RestartedSurvivorsProveEveryAcknowledgedOrder) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  std::ranges::for_each(simulation.get_memory_nodes({0, 1}), &Process::crash);
  simulation.run_for(1s);
  simulation.get_client(0).submit_orders(10);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.run_for(200ms);
  std::ranges::for_each(simulation.get_memory_nodes({2, 3, 4}), &Process::cut_power);
  for (uint32_t index = 0; index < 3; ++index) {
    simulation.get_memory_node(index).restart_empty();
  }
  std::ranges::for_each(simulation.get_memory_nodes({3, 4}), &Process::start);
  LossOperator loss_operator(simulation);
  loss_operator.set_unproven_action(UnprovenAction::kStop);
  const auto report = loss_operator.accept_loss();
  ASSERT_TRUE(report) << report.error().message;
  EXPECT_LT(report->value().last_checkpoint_slot, report->value().last_decided_slot);
  EXPECT_EQ(report->value().last_decided_slot, simulation.get_history().get_known_slot());
}

}  // namespace
}  // namespace fenceline::simulation
