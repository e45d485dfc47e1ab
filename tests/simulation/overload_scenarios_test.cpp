// More load than the cluster can carry, crowds behind lying leaders, and too few replicas.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

void submit_from_all_clients(Simulation& simulation, size_t order_count, size_t payload_bytes) {
  for (size_t index = 0; index < simulation.get_clients().size(); ++index) {
    ASSERT_EQ(simulation.get_client(index).submit_orders(order_count, payload_bytes), order_count);
  }
}

TEST(OverloadScenario, LeaderWhoseLinkIsSaturatedEarnsNoVote) {
  SimulationOptions options = make_spread_options(100);
  options.cluster.tuning = {.leader_ingress_commit_time = {}};
  Simulation simulation(options);
  wait_for_placement(simulation);
  // Five copies of 50 MB then take 2 s.
  simulation.get_leader().set_machine_costs({.transmit_byte_time = 8ns});
  submit_from_all_clients(simulation, 500, kKiB);
  simulation.run_for(500ms);
  EXPECT_GT(simulation.get_replica(3).get_metric("queued_submission_bytes"), 0U);
  check_waits(simulation, kRecoveryTimeout);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "lies_detected_total"), 0U);
  check_term(simulation, 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(OverloadScenario, IngressLimitsItsPacketRateAndWithdrawsTheLimit) {
  SimulationOptions options = make_spread_options();
  options.cluster.tuning.ingress_max_rate = 200;
  Simulation simulation(options);
  wait_for_placement(simulation);
  ReplicaProcess& ingress = simulation.get_replica(1);
  const auto submit_orders = [&](int order_count, Duration interval) {
    const uint64_t entry_count = ingress.get_metric("ingress_entries_total", "1");
    for (int order = 0; order < order_count; ++order) {
      simulation.get_client(1).submit_orders(1);
      simulation.run_for(interval);
    }
    return ingress.get_metric("ingress_entries_total", "1") - entry_count;
  };
  submit_orders(1000, 500us);
  if (const uint64_t entry_count = submit_orders(2000, 500us); entry_count > 300) {
    simulation.get_history().report_violation("P5: {} submissions in 1 s", entry_count);
  }
  submit_orders(25, 20ms);
  EXPECT_EQ(ingress.get_metric("submission_interval_microseconds"), 0U);
  check_waits(simulation, 30ms);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(OverloadScenario, IngressFindsThePacketRateOfASlowMachine) {
  SimulationOptions options = make_spread_options(100);
  options.cluster.tuning = {.leader_ingress_commit_time = {}};
  Simulation simulation(options);
  wait_for_placement(simulation);
  // Its 20 clients offer 40,000 orders a second, which is twice the rate of frames that it takes.
  simulation.get_replica(1).set_machine_costs({.frame_time = 50us});
  // The load ends before a client has a median for which it would move.
  for (size_t order = 0; order < 36'000; ++order) {
    simulation.get_client(1 + 5 * (order % 20)).submit_orders(1);
    simulation.run_for(25us);
  }
  if (const Duration latency = get_median_latency(simulation, 500ms); latency > 50ms) {
    simulation.get_history().report_violation("P5: the median latency is {} ms", latency / 1ms);
  }
  check_waits(simulation, kMaxWait);
  EXPECT_EQ(sum_metric(simulation.get_clients(), "ingress_timeouts_total"), 0U);
  EXPECT_THAT(simulation.get_history().get_violations(), IsEmpty());
}

TEST(PlacementScenario, NoClientMovesWhileOrdersAreEquallySlowAtEveryIngress) {
  Simulation simulation(make_spread_options());
  wait_for_placement(simulation);
  for (size_t index = 0; index < simulation.get_memory_nodes().size(); ++index) {
    simulation.get_memory_node(index).get_disk().set_latency(20ms, 30ms);
  }
  simulation.start_load();
  simulation.run_for(10s);
  EXPECT_GT(get_median_latency(simulation, 5s), 20ms);
  EXPECT_EQ(sum_metric(simulation.get_clients(), "slow_ingresses_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(OverloadScenario, TwoLeadersInARowThatServeOnlyRelayedBundlesLateDelayNoCrowdForLong) {
  Simulation simulation(make_spread_options(600));
  wait_for_placement(simulation);
  for (const size_t index : {0, 1}) {
    set_delay(simulation.get_replica(index), [](const faulty::Request& request) {
      const bool is_forwarded = request.ingress && request.ingress->value != request.sender.index;
      return is_forwarded ? 350ms : faulty::kDropFrame;
    });
  }
  submit_from_all_clients(simulation, 1, 32);
  simulation.start_load();
  simulation.run_for(1500ms);
  check_term(simulation, 2);
  check_waits(simulation, kMaxWait);
  EXPECT_THAT(simulation.get_history().get_violations(), IsEmpty());
}

TEST(PlacementScenario, ClientsLeaveABusyLeaderAndReturnAfterTheHoldDown) {
  SimulationOptions options = make_spread_options();
  options.cluster.tuning.leader_ingress_commit_time = 2ms;
  Simulation simulation(options);
  const auto count_sessions = [&] {
    return simulation.get_replica(1).get_metric("ingress_sessions", "0");
  };
  wait_for_placement(simulation);
  EXPECT_EQ(count_sessions(), 5U);
  simulation.start_load({.mean_interval = 500us});
  simulation.get_network().set_extra_delay(simulation.get_replicas(), simulation.get_memory_nodes(),
                                           2ms);
  EXPECT_TRUE(simulation.wait_until([&] { return count_sessions() == 1; }));
  simulation.heal();
  simulation.start_load({.mean_interval = 50ms});
  simulation.run_for(ingress::kPlacementHoldDown - 1s);
  EXPECT_EQ(count_sessions(), 1U);
  EXPECT_TRUE(simulation.wait_until([&] { return count_sessions() == 5; }));
  check_waits(simulation, 20ms);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(WitnessQuorumScenario, LeaderSequencesNothingThatTooFewReplicasCanAcknowledge) {
  for (const auto stop : {&Process::crash, &Process::pause}) {
    Simulation simulation;
    wait_for_placement(simulation);
    for (Process* follower : simulation.get_replicas({2, 3, 4})) {
      (follower->*stop)();
    }
    simulation.run_for(stop == &Process::crash ? 10ms : 1600ms);
    ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1U);
    simulation.run_for(2s);
    if (!simulation.get_history().get_slots().empty()) {
      simulation.get_history().report_violation("P5: an order was sequenced without a quorum");
    }
    simulation.heal();
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
}

TEST(StaleReplicaScenario, ReplicasThatLagStateNoOldSlot) {
  Simulation simulation;
  wait_for_placement(simulation);
  // A subscriber then delivers the order 50 ms before any replica applies it.
  simulation.get_network().set_extra_delay(simulation.get_memory_nodes(), simulation.get_replicas(),
                                           50ms);
  ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1U);
  ASSERT_TRUE(simulation.wait_until([&] { return !simulation.get_history().get_slots().empty(); }));
  size_t status_count = 0;
  simulation.get_network().set_frame_filter([&](Process& sender, Process& /*receiver*/,
                                                ByteView frame) {
    if (const auto answer = faulty::decode_frame<sequencer::PeerAnswer>(frame);
        answer && answer->status) {
      ++status_count;
      simulation.get_history().record_latest_slot(sender.get_index(), 1, answer->status->last_slot);
    }
    return FrameAction::kDeliver;
  });
  simulation.get_client(1).read_latest_slot();
  EXPECT_TRUE(simulation.wait_until([&] { return status_count >= 4; }));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(RestartScenario, RestartedFollowersDeposeACensor) {
  Simulation simulation(make_spread_options());
  wait_for_placement(simulation);
  // Leaves a checkpoint, and after it a tail of orders that the followers must replay.
  simulation.get_client(0).submit_orders(100, kKiB);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_replica(0).set_behavior(faulty::Behavior::kCensor);
  simulation.run_for(100ms);
  for (Process* follower : simulation.get_replicas({1, 2, 3, 4})) {
    follower->restart();
  }
  simulation.get_client(0).submit_orders(1);
  simulation.run_for(1800ms);
  check_term(simulation, 1);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
