// Clients and subscribers that start late, pause, or keep few connections.
#include <gmock/gmock.h>

#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

void run_until_trimmed(Simulation& simulation) {
  Process& node = simulation.get_memory_node(0);
  const uint64_t known_slot = simulation.get_history().get_known_slot();
  ASSERT_TRUE(
      simulation.wait_until([&] { return node.get_metric("trim_slot") > known_slot + 100; }));
}

void set_retention_age(Simulation& simulation, Duration max_age) {
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{.max_age = max_age}});
}

// The parameter says whether the two liars answer before the correct replicas.
class NewcomerScenario : public testing::TestWithParam<bool> {
 protected:
  void start_lying(faulty::Behavior behavior, const ProcessGroup& receivers) {
    ASSERT_TRUE(simulation.wait_until_ready());
    for (const Process* liar : liars) {
      simulation.get_replica(liar->get_index()).set_behavior(behavior);
    }
    simulation.get_network().set_extra_delay(
        GetParam() ? subtract_group(simulation.get_replicas(), liars) : liars, receivers, 5ms);
    simulation.start_load();
    run_until_trimmed(simulation);
  }

  Simulation simulation;
  const ProcessGroup liars = simulation.get_replicas({3, 4});
};

TEST_P(NewcomerScenario, ClientBelievesNoFalseAnswer) {
  ClientProcess& client = simulation.get_client(0);
  start_lying(faulty::Behavior::kFalseAck, {&client});
  simulation.stop_load();
  client.restart();
  ASSERT_TRUE(simulation.wait_until_ready());

  const uint64_t lie_count = sum_metric(liars, "lies_told_total");
  const size_t read_count = simulation.get_history().get_completed_read_count();
  client.read_slot(1);
  client.read_slot(2);
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_GT(sum_metric(liars, "lies_told_total"), lie_count);
  EXPECT_GE(simulation.get_history().get_completed_read_count(), read_count + 2);
  EXPECT_EQ(client.get_metric("ingress_timeouts_total"), 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_P(NewcomerScenario, ReplicaBelievesNoFalseCheckpoint) {
  start_lying(faulty::Behavior::kForge, simulation.get_memory_nodes());
  ReplicaProcess& replica = simulation.get_replica(2);
  const uint64_t known_slot = simulation.get_history().get_known_slot();
  replica.restart();
  ASSERT_TRUE(simulation.wait_until([&] { return replica.get_metric("last_slot") > known_slot; }));
  EXPECT_GT(sum_metric(liars, "lies_told_total"), 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(TwoLiarsAnswer, NewcomerScenario, testing::Bool(),
                         [](const auto& test) { return test.param ? "First" : "Last"; });

TEST(ClientScenario, PausedSubscriberContinuesWithoutAGapAfterTrims) {
  Simulation simulation;
  SubscriberProcess& subscriber = simulation.get_subscriber(0);
  simulation.start_load();
  ASSERT_TRUE(simulation.wait_until([&] { return subscriber.get_next_slot() > 10; }));
  subscriber.get_core().pause_delivery();
  const uint64_t paused_slot = subscriber.get_next_slot();
  run_until_trimmed(simulation);
  simulation.get_leader().crash();
  run_until_trimmed(simulation);
  EXPECT_EQ(subscriber.get_next_slot(), paused_slot);
  subscriber.get_core().resume_delivery();
  subscriber.request_round();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ClientScenario, ClientWithoutStandbyConnectionsFindsTheSuccessorOfAHungLeader) {
  Simulation simulation;
  ClientProcess& client = simulation.get_client(0);
  ASSERT_TRUE(simulation.wait_until_ready());
  client.get_options().has_standby_connections = false;
  client.restart();
  ASSERT_TRUE(simulation.wait_until_ready());
  ASSERT_TRUE(simulation.wait_until([&] { return client.get_sockets().size() == 1; }));

  simulation.get_leader().pause();
  client.submit_orders(10);
  ASSERT_TRUE(simulation.wait_until_ready());
  EXPECT_GT(client.get_metric("ingress_timeouts_total"), 0);
  EXPECT_TRUE(simulation.wait_until([&] { return client.get_sockets().size() == 1; }));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

class CutOffClientScenario : public testing::Test {
 protected:
  void SetUp() override {
    set_retention_age(simulation, 5s);
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(50ms);  // The client follows its first hint.
    simulation.get_network().cut_one_way(simulation.get_replicas(), {&client});
  }

  void heal_after_retention() {
    simulation.run_for(10ms);
    const uint64_t last_slot = simulation.get_leader().get_metric("last_slot");
    ASSERT_GT(last_slot, 0U);
    simulation.start_load({.max_payload_bytes = 2 * kKiB});
    simulation.run_for(15s);
    for (const Process* node : simulation.get_memory_nodes()) {
      ASSERT_GT(node->get_metric("retention_slot"), last_slot);
    }
    simulation.heal();
    simulation.end_outage();
  }

  [[nodiscard]] OrderStatus get_first_status() {
    return simulation.get_history().get_orders().front().status;
  }

  void expect_promises_kept(size_t closed_client_count) {
    const uint64_t trim_slot = simulation.get_memory_node(0).get_metric("trim_slot");
    EXPECT_THAT(check_promises(simulation, {.first_retained_slot = trim_slot,
                                            .closed_client_count = closed_client_count}),
                IsEmpty());
  }

  Simulation simulation;
  ClientProcess& client = simulation.get_client(3);
};

TEST_F(CutOffClientScenario, LearnsItsOutcomeBeyondRetention) {
  client.submit_orders(1);
  heal_after_retention();
  ASSERT_TRUE(simulation.wait_until([&] { return get_first_status() == OrderStatus::kCommitted; }));
  EXPECT_GT(client.get_metric("attested_entries_total"), 0);
  EXPECT_FALSE(client.get_close_error());
  expect_promises_kept(/*closed_client_count=*/0);
}

TEST_F(CutOffClientScenario, GetsAnErrorIfAnAlteredEntryNeedsTheRemovedDigests) {
  client.submit_orders(1);
  simulation.run_for(10ms);
  ReplicaProcess& ingress = simulation.get_replica(client.get_core().get_ingress().value().value);
  set_ingress_script(ingress, {.rewrite_request = [](Bytes& frame) {
                       const auto submission = faulty::decode_frame<session::Submission>(frame);
                       frame.back() ^= submission && submission->first_sequence > 0 ? 1 : 0;
                     }});
  client.submit_orders(1);
  simulation.run_for(10ms);
  ingress.set_behavior(faulty::Behavior::kHonest);
  ASSERT_EQ(simulation.get_history().count_void_slots(), 1U);
  heal_after_retention();
  ASSERT_TRUE(simulation.wait_until([&] { return client.get_close_error().has_value(); }));
  EXPECT_EQ(client.get_close_error().value().code, ErrorCode::kOutOfRetention);
  EXPECT_EQ(get_first_status(), OrderStatus::kUnknown);
  expect_promises_kept(/*closed_client_count=*/0);
}

TEST(ClientScenario, ClientResumesAfterItsClockWasSetBack) {
  Simulation simulation;
  ClientProcess& client = simulation.get_client(0);
  simulation.start_load();
  run_until_trimmed(simulation);
  client.set_clock_skew(-1h);
  client.restart();
  ASSERT_TRUE(simulation.wait_until([&] { return client.is_ready(); }));
  EXPECT_TRUE(
      simulation.get_leader().get_core().get_state_machine().get_clients()[0].has_open_session(2));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ClientScenario, DelayedOpeningOfAProcessWithALaterClockDoesNotCloseItsSuccessor) {
  Simulation simulation;
  ClientProcess& client = simulation.get_client(0);
  ASSERT_TRUE(simulation.wait_until_ready());
  const auto& state = simulation.get_leader().get_core().get_state_machine().get_clients()[0];
  Bytes delayed_frame;
  simulation.get_network().set_frame_filter([&](Process& sender, Process&, ByteView frame) {
    const auto submission = faulty::decode_frame<session::Submission>(frame);
    if (&sender != &client || !submission || !state.can_open_session(submission->session)) {
      return FrameAction::kDeliver;
    }
    delayed_frame = copy_bytes(frame);
    return FrameAction::kHold;
  });
  client.set_clock_skew(1h);
  client.restart();
  ASSERT_TRUE(simulation.wait_until([&] { return !delayed_frame.empty(); }));
  simulation.get_network().set_frame_filter(nullptr);
  client.set_clock_skew(0s);
  client.restart();
  ASSERT_TRUE(simulation.wait_until_ready());

  simulation.add_scripted_peer(client.get_principal())
      .send_frame(simulation.get_leader().get_principal(), delayed_frame);
  simulation.run_for(100ms);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ClientScenario, CrashedClientResumesBeyondRetentionOnlyIfItCanSkipOrderNumbers) {
  Simulation simulation;
  ClientProcess& client = simulation.get_client(3);
  set_retention_age(simulation, 2s);
  ASSERT_TRUE(simulation.wait_until_ready());
  client.submit_orders(7);
  ASSERT_TRUE(simulation.wait_until_ready());
  client.crash();
  simulation.start_load({.max_payload_bytes = 2 * kKiB});
  simulation.run_for(5s);

  client.start();
  ASSERT_TRUE(simulation.wait_until([&] { return client.get_close_error().has_value(); }));
  EXPECT_THAT(client.get_close_error()->message, testing::HasSubstr("can_skip_order_numbers"));
  client.get_options().can_skip_order_numbers = true;
  client.restart();
  simulation.stop_load();
  ASSERT_TRUE(simulation.wait_until_ready());
  ASSERT_EQ(client.submit_orders(1), 1);
  EXPECT_EQ(simulation.get_history().get_orders().back().order_number, 8);
  const PromiseOptions options{.first_retained_slot =
                                   simulation.get_memory_node(0).get_metric("trim_slot") + 1};
  EXPECT_THAT(check_promises(simulation, options), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
