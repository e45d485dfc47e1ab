// Leader changes after duplicate processes, and with timeouts that earlier faults have raised.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Pauses `nodes` until the replicas' leader timeouts have reached their maximum.
void raise_timeouts(Simulation& simulation, const ProcessGroup& nodes) {
  for (int pause_index = 0; pause_index < 8; ++pause_index) {
    simulation.run_for(20ms);
    std::ranges::for_each(nodes, &Process::pause);
    simulation.run_for(1200ms);
    std::ranges::for_each(nodes, &Process::resume);
  }
}

TEST(ElectionScenario, ShutdownOfDuplicateProcessesResignsNoOtherProcess) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.start_load();
  simulation.run_for(500ms);
  for (ReplicaId id{1}; id.value < 5; ++id.value) {
    ReplicaProcess& duplicate = simulation.add_replica(id, simulation.get_key(to_principal(id)));
    simulation.run_for(500ms);
    duplicate.get_core().begin_shutdown();
    ASSERT_TRUE(simulation.wait_until([&] { return duplicate.get_core().is_shutdown_complete(); }));
    simulation.run_for(10ms);
    duplicate.crash();
  }
  simulation.run_for(100ms);
  EXPECT_EQ(simulation.get_replica(0).get_metric("tolerable_failures", "replica"), 2U);
  simulation.get_replica(0).crash();
  simulation.run_for(200ms);
  ASSERT_EQ(simulation.get_epoch().term, 1U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ElectionScenario, TermRequestsOfStoppedReplicasDoNotCount) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_replica(3).set_behavior(faulty::Behavior::kDepose);
  simulation.get_replica(4).set_behavior(faulty::Behavior::kDepose);
  simulation.run_for(500ms);
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  simulation.run_for(100ms);
  simulation.get_network().reset_links(simulation.get_replicas({0}), simulation.get_replicas({1}));
  simulation.run_for(500ms);
  EXPECT_EQ(simulation.get_replica(1).get_metric("withdrawn_term_requests_total"), 1U);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(ElectionScenario, SilentLeadersInARowFitTheRecoveryTimeoutInEveryClusterSize) {
  for (const uint32_t liar_count : {2, 3, 4}) {
    SCOPED_TRACE(liar_count);
    SimulationOptions options;
    options.cluster.replica_count = 2 * liar_count + 1;
    options.cluster.max_byzantine_replicas = liar_count;
    Simulation simulation(options);
    ASSERT_TRUE(simulation.wait_until_ready());
    raise_timeouts(simulation, simulation.get_memory_nodes({0, 1, 2}));
    for (uint32_t index = 0; index < liar_count; ++index) {
      simulation.get_replica(index).set_behavior(faulty::Behavior::kSilent);
    }
    simulation.end_outage();
    simulation.start_load();
    simulation.run_for(100ms);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
}

TEST(ElectionScenario, OnlyTheFirstFaultyLeaderGetsATimeoutThatStalledNodesRaised) {
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  raise_timeouts(simulation, simulation.get_memory_nodes({0, 1, 2}));
  simulation.get_replica(0).set_behavior(faulty::Behavior::kSilent);
  simulation.get_replica(1).set_behavior(faulty::Behavior::kSilent);
  simulation.end_outage();
  EXPECT_TRUE(simulation.wait_until([&] { return simulation.get_epoch().term == 2; }, 2200ms));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

void check_silent_leaders_after_failed_terms(int failed_term_count) {
  SCOPED_TRACE(failed_term_count);
  Simulation simulation;
  ASSERT_TRUE(simulation.wait_until_ready());
  for (int index = 0; index < failed_term_count; ++index) {
    simulation.run_for(50ms);
    ReplicaProcess& leader = simulation.get_leader();
    leader.pause();
    ASSERT_TRUE(simulation.run_until([&] { return &simulation.get_leader() != &leader; }));
    leader.resume();
  }
  simulation.start_load();
  for (int index = 0; index < 2; ++index) {
    ReplicaProcess& leader = simulation.get_leader();
    leader.set_behavior(faulty::Behavior::kSilent);
    ASSERT_TRUE(simulation.run_until([&] { return &simulation.get_leader() != &leader; }));
  }
  simulation.stop_load();
  ASSERT_TRUE(simulation.wait_until_ready());
  ASSERT_THAT(simulation.get_history().get_violations(), IsEmpty());
  EXPECT_LT(simulation.get_history().get_max_latency() / 1ms, 3000);
}

TEST(ElectionScenario, TwoSilentLeadersAfterFailedTermsCostUnderThreeSeconds) {
  for (int failed_term_count = 3; failed_term_count <= 9; ++failed_term_count) {
    check_silent_leaders_after_failed_terms(failed_term_count);
  }
}

TEST(ElectionScenario, SignaturesThatArriveDuringALaterAttemptOpenTheEpoch) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Simulation simulation({.seed = seed});
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.start_load({.mean_interval = 1ms});
    // Logs of different lengths give the read sets different openings.
    Network& network = simulation.get_network();
    for (uint32_t node = 0; node < 5; ++node) {
      network.cut_one_way(simulation.get_replicas({0}), simulation.get_memory_nodes({node}));
      simulation.run_for(3ms);
    }
    const ProcessGroup followers = simulation.get_replicas({1, 2, 3, 4});
    network.set_extra_delay(followers, followers, 40ms);
    simulation.get_replica(0).crash();
    simulation.run_for(300ms);
    EXPECT_EQ(simulation.get_epoch().term, 1U) << "seed " << seed;
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
}

class TailCopyScenario : public testing::Test {
 protected:
  // Lets node 2 miss about 8 MB, which the next opening must copy once nodes 3 and 4 are down.
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.get_memory_node(2).crash();
    for (int burst_index = 0; burst_index < 50; ++burst_index) {
      simulation.get_client(0).submit_orders(20, kMaxOrderBytes);
      ASSERT_TRUE(simulation.wait_until_ready());
    }
  }

  void start_opening(const ProcessGroup& slow_replicas, Duration transmit_byte_time) {
    for (Process* replica : slow_replicas) {
      replica->set_machine_costs({.transmit_byte_time = transmit_byte_time});
    }
    std::ranges::for_each(simulation.get_memory_nodes({3, 4}), &Process::crash);
    simulation.get_replica(0).restart();
    simulation.get_memory_node(2).start();
    simulation.end_outage();
    simulation.get_client(0).submit_orders(1);
  }

  // Leader 1 is silent. Leader 2 copies slowly, and fails after `copy_duration`.
  void run_abandoned_copy(Duration transmit_byte_time, Duration copy_duration) {
    raise_timeouts(simulation, simulation.get_memory_nodes({3, 4}));
    simulation.get_replica(1).set_behavior(faulty::Behavior::kSilent);
    start_opening(simulation.get_replicas({2}), transmit_byte_time);
    ASSERT_TRUE(simulation.wait_until([&] { return simulation.get_epoch().term == 2; }));
    simulation.run_for(copy_duration);
    simulation.get_replica(2).cut_power();
    ASSERT_TRUE(simulation.wait_until_ready());
  }

  static SimulationOptions make_options() {
    SimulationOptions options;
    options.cluster.tuning = {};
    return options;
  }

  Simulation simulation{make_options()};
};

TEST_F(TailCopyScenario, TwoSlowLeadersFitTheRecoveryTimeoutDespiteRaisedTimeouts) {
  raise_timeouts(simulation, simulation.get_memory_nodes({3, 4}));
  start_opening(simulation.get_replicas({1, 2}), 400ns);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(TailCopyScenario, LeaderWhoseCopyFitsTheRecoveryTimeoutKeepsItsTerm) {
  raise_timeouts(simulation, simulation.get_memory_nodes({3, 4}));
  start_opening(simulation.get_replicas(), 150ns);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
  EXPECT_GT(simulation.get_history().get_max_latency(), 2s);
  EXPECT_EQ(simulation.get_epoch().term, 1U);
}

TEST_F(TailCopyScenario, SilentLeaderAndAbandonedCopyFitTheRecoveryTimeout) {
  run_abandoned_copy(150ns, 2400ms);
  EXPECT_LT(simulation.get_history().get_max_latency() / 1ms, kRecoveryTimeout / 1ms);
}

TEST_F(TailCopyScenario, CopyThatCannotEndInTimeAfterASilentLeaderLosesItsTerm) {
  run_abandoned_copy(220ns, 3400ms);
  EXPECT_LT(simulation.get_history().get_max_latency() / 1ms, kRecoveryTimeout / 1ms);
}

// Followers cannot tell this leader from a correct one until it stops.
TEST_F(TailCopyScenario, CopyAbandonedJustBeforeItsEndFitsTheRecoveryTimeout) {
  raise_timeouts(simulation, simulation.get_memory_nodes({3, 4}));
  simulation.get_replica(2).set_behavior(faulty::Behavior::kSilent);
  start_opening(simulation.get_replicas({1}), 240ns);
  simulation.run_for(4200ms);
  simulation.get_replica(1).cut_power();
  ASSERT_TRUE(simulation.wait_until_ready());
  ASSERT_THAT(simulation.get_history().get_violations(), IsEmpty());
  EXPECT_LT(simulation.get_history().get_max_latency() / 1ms, kRecoveryTimeout / 1ms);
}

TEST_F(TailCopyScenario, CopyThatIsTooSlowForEveryLeaderCompletesInALaterTerm) {
  start_opening(simulation.get_replicas(), 150ns);
  // Four slow replicas are no tolerated fault, so waits count from the end of the copy.
  ASSERT_TRUE(simulation.wait_until_ready(20s));
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
