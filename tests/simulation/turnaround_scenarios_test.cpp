// The votes that replicas cast because of the turnaround of their bundles: a lying leader is
// deposed or harmless, and a correct one stays although two liars vote against it.
#include <gmock/gmock.h>

#include "consensus/operator_protocol.h"
#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using faulty::Behavior;
using testing::IsEmpty;

// Votes against the leader, and tries to make a correct replica join it. It floods the leader with
// bundles, and relays signed ones that are new, already decided or invalid.
class Provocation final : public faulty::Lie {
 public:
  // Without `has_new_bundles`, it only repeats one bundle.
  Provocation(faulty::LieContext& context, bool has_new_bundles)
      : Lie(context), has_new_bundles_(has_new_bundles) {}

  TimePoint poll() override {
    if (get_time() < next_time_) {
      return next_time_;
    }
    const faulty::LieContext& context = get_context();
    broadcast_lie(Role::kMemoryNode, memory::TermRequest{context.epoch.term + 1});
    step_count_ += has_new_bundles_ ? 1 : 0;
    session::Bundle bundle{.ingress = context.self, .number = step_count_ / 4};
    for (int copy = 0; has_new_bundles_ && copy < 200; ++copy) {
      broadcast_lie(Role::kReplica, sequencer::BundleSubmission{.bundle = bundle});
    }
    bundle.signature = session::ReplicaSigner(context.config, context.self, context.key)
                           .sign_bundle(bundle, std::nullopt);
    bundle.number += step_count_ > 40 ? 1 : 0;
    broadcast_lie(Role::kReplica, sequencer::BundleRelay{bundle});
    return next_time_ = get_time() + 25ms;
  }

 private:
  bool has_new_bundles_;
  TimePoint next_time_;
  uint64_t step_count_ = 0;
};

// Each replica is the ingress of one client, and replica 0 leads term 0.
class TurnaroundScenario : public testing::Test {
 protected:
  void SetUp() override {
    wait_for_placement(simulation);
    simulation.start_load();
  }

  // Leaves a lying leader only the three correct replicas to fear.
  void add_silent_accomplice() { simulation.get_replica(2).set_behavior(Behavior::kSilent); }
  // One correct vote then deposes the leader.
  void add_two_hostile_votes() {
    simulation.get_replica(1).set_behavior(Behavior::kDepose);
    simulation.get_replica(2).set_behavior(Behavior::kDepose);
  }
  void add_two_provocations(bool has_new_bundles) {
    for (const size_t index : {1, 2}) {
      simulation.get_replica(index).set_lie([=](faulty::LieContext& context) {
        return std::make_unique<Provocation>(context, has_new_bundles);
      });
    }
  }
  void stop_periodically(Process& process, int period_count) {
    for (int period = 0; period < period_count; ++period) {
      process.pause();
      simulation.run_for(70ms);
      process.resume();
      simulation.run_for(30ms);
    }
  }
  void expect_term(uint64_t term) {
    check_term(simulation, term);
    check_waits(simulation, kMaxWait);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }

  Simulation simulation{make_spread_options()};
  Network& network = simulation.get_network();
};

TEST_F(TurnaroundScenario, LeaderThatHarmsOnlyTwoCorrectIngressesIsDeposed) {
  add_silent_accomplice();
  simulation.get_leader().set_behavior(Behavior::kIsolate);
  // The time runs from the first dropped bundle, and the load seldom chooses this client.
  simulation.get_client(3).submit_orders(1);
  simulation.run_for(750ms);
  expect_term(1);
}

TEST_F(TurnaroundScenario, TwoLeadersInARowThatFavorOneClientAreDeposed) {
  simulation.get_replica(0).set_behavior(Behavior::kFavor);
  simulation.get_replica(1).set_behavior(Behavior::kFavor);
  simulation.run_for(1500ms);
  check_term(simulation, 2);
  simulation.run_for(5500ms);
  check_equal_latencies(simulation, 2s);
  expect_term(2);
}

TEST_F(TurnaroundScenario, LeaderThatDelaysEveryBundleByTwelveMillisecondsIsDeposed) {
  add_silent_accomplice();
  set_delay(simulation.get_leader(),
            [](const faulty::Request& request) { return request.ingress ? 12ms : 0ms; });
  simulation.run_for(3s);
  expect_term(1);
}

TEST_F(TurnaroundScenario, LeaderThatIsStoppedMostOfTheTimeIsReplaced) {
  stop_periodically(simulation.get_leader(), 30);
  expect_term(1);
}

TEST_F(TurnaroundScenario, LeaderThatStaysInsideEveryDeadlineIsHarmless) {
  simulation.get_leader().set_behavior(Behavior::kMarginal);
  simulation.get_replica(2).set_behavior(Behavior::kMarginal);
  simulation.run_for(7s);
  check_equal_latencies(simulation, 2s);
  expect_term(0);
}

TEST_F(TurnaroundScenario, LeaderThatServesOnlyRelayedBundlesIsHarmless) {
  add_silent_accomplice();
  set_delay(simulation.get_leader(), [](const faulty::Request& request) {
    return request.ingress == ReplicaId{request.sender.index} ? faulty::kDropFrame : 0ns;
  });
  simulation.run_for(7s);
  check_equal_latencies(simulation, 2s);
  expect_term(0);
}

// The parameter is the delay in milliseconds.
class DelayedTurnaroundScenario : public TurnaroundScenario,
                                  public testing::WithParamInterface<int> {};

TEST_P(DelayedTurnaroundScenario, LeaderThatDelaysEveryBundleIsDeposedOrHarmless) {
  add_silent_accomplice();
  set_delay(simulation.get_leader(), [](const faulty::Request& request) {
    return request.ingress ? GetParam() * 1ms : 0ms;
  });
  simulation.run_for(5s);
  check_equal_latencies(simulation, 2s);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(, DelayedTurnaroundScenario, testing::Values(4, 5, 6, 7));

TEST_F(TurnaroundScenario, LeaderCanForgeUnderEachNameOnlyOncePerTerm) {
  simulation.get_leader().set_behavior(Behavior::kImpersonate);
  simulation.run_for(4s);
  const size_t void_slot_count = simulation.get_history().count_void_slots();
  EXPECT_GT(void_slot_count, 0U);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "lies_detected_total", "forged_bundle"), 4U);
  // Restarted clients avoid no ingress.
  for (Process* client : simulation.get_clients()) {
    client->restart();
  }
  simulation.run_for(2s);
  if (simulation.get_history().count_void_slots() != void_slot_count) {
    simulation.get_history().report_violation("P5: the leader keeps voiding sessions");
  }
  expect_term(0);
}

TEST_F(TurnaroundScenario, SuccessionSkipsADeposedLiar) {
  simulation.get_replica(0).set_behavior(Behavior::kFavor);
  simulation.run_for(1s);
  check_term(simulation, 1);
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_replicas(), consensus::TransferLeadership{4});
  simulation.run_for(300ms);
  check_term(simulation, 4);
  simulation.get_leader().crash();
  simulation.run_for(200ms);
  expect_term(6);
}

TEST_F(TurnaroundScenario, SlowDisksEarnNoVote) {
  add_two_hostile_votes();
  for (const Duration latency : {5ms, 12ms, 30ms, 1ms, 20ms}) {
    for (size_t index = 0; index < 5; ++index) {
      simulation.get_memory_node(index).get_disk().set_latency(latency / 2, latency);
    }
    simulation.run_for(1500ms);
  }
  expect_term(0);
}

TEST_F(TurnaroundScenario, SaturatedNetworkOnTheBackupPathEarnsNoVote) {
  simulation.get_memory_node(0).crash();
  simulation.get_memory_node(1).crash();
  simulation.run_for(100ms);
  add_two_hostile_votes();
  network.get_options().min_delay = 2ms;
  network.get_options().max_delay = 4ms;
  simulation.run_for(5s);
  expect_term(0);
}

TEST_F(TurnaroundScenario, FollowerDoesNotBlameTheLeaderForItsOwnLag) {
  add_two_hostile_votes();
  ReplicaProcess& follower = simulation.get_replica(3);
  network.disconnect_groups(simulation.get_clients({3}), simulation.get_replicas({0, 1, 2, 4}));
  stop_periodically(follower, 30);
  network.set_extra_delay(simulation.get_memory_nodes(), {&follower}, 150ms);
  simulation.run_for(2s);
  network.heal();
  follower.pause();
  simulation.run_for(1s);
  follower.resume();
  simulation.run_for(1s);
  expect_term(0);
}

TEST_F(TurnaroundScenario, RepeatedRelayOfADecidedBundleEarnsNoVote) {
  add_two_provocations(/*has_new_bundles=*/false);
  simulation.run_for(1s);
  expect_term(0);
}

TEST_F(TurnaroundScenario, FloodsAndFalseRelaysEarnNoVote) {
  add_two_provocations(/*has_new_bundles=*/true);
  simulation.run_for(2s);
  EXPECT_GT(simulation.get_replica(3).get_metric("forwarded_bundles_total"), 20U);
  EXPECT_EQ(simulation.get_replica(3).get_metric("lies_detected_total", "bad_signature"), 2U);
  EXPECT_LT(get_median_latency(simulation, 2s), 3ms);
  expect_term(0);
}

TEST(CrashOnlyScenario, IngressThatCannotReachTheLeaderUsesAPeerAndDoesNotVote) {
  SimulationOptions options = make_spread_options();
  options.cluster.max_byzantine_replicas = 0;
  Simulation simulation(options);
  wait_for_placement(simulation);
  simulation.start_load();
  simulation.get_network().cut_both_ways(simulation.get_replicas({0}),
                                         simulation.get_replicas({1}));
  simulation.run_for(2s);
  check_waits(simulation, 200ms);
  check_term(simulation, 0);
  EXPECT_GT(simulation.get_replica(2).get_metric("forwarded_bundles_total"), 0U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
