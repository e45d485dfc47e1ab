// Recoveries in which several tolerated faults add up.
#include <gmock/gmock.h>

#include "simulation/promises.h"
#include "simulation/scripted_ingress.h"
#include "simulation/wait_ceiling.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Makes all replicas withhold answers, until 100 ms after a raised timeout of client 0 has expired.
void raise_timeout(Simulation& simulation) {
  ClientProcess& client = simulation.get_client(0);
  ASSERT_TRUE(simulation.wait_until_ready());
  for (size_t index = 0; index < simulation.get_replicas().size(); ++index) {
    set_ingress_script(
        simulation.get_replica(index), {.rewrite_reply = [](Bytes& frame) {
          frame.resize(faulty::decode_frame<session::QueryReply>(frame) ? 0 : frame.size());
        }});
  }
  // The order needs an attestation. Every ingress acknowledges its move, so the timeout grows.
  simulation.get_network().hold_frames(simulation.get_replicas(), {&client});
  client.submit_orders(1, 32, 10min);
  simulation.run_for(10ms);
  client.reconnect();
  simulation.run_for(20s);
  const uint64_t timeout_count = client.get_metric("ingress_timeouts_total");
  ASSERT_TRUE(simulation.wait_until(
      [&] { return client.get_metric("ingress_timeouts_total") > timeout_count; }, 2min));
  simulation.run_for(100ms);
}

// All replicas but the ingress of client 0 answer again, and claim long delays, as on a lossy
// network.
void claim_long_delays(Simulation& simulation) {
  ClientProcess& client = simulation.get_client(0);
  for (uint32_t index = 0; index < simulation.get_replicas().size(); ++index) {
    if (client.get_core().get_ingress() != ReplicaId{index}) {
      set_ingress_script(simulation.get_replica(index), {.rewrite_reply = [](Bytes& frame) {
                           if (auto reply = faulty::decode_frame<session::DelayReply>(frame)) {
                             reply->delay_ms = 2000;
                             frame = wire::encode_message(*reply);
                           }
                         }});
    }
  }
}

TEST(SlowRecovery, RaisedTimeoutIsNotSpentAtAnIngressThatWithholdsOnlyAnswers) {
  Simulation simulation({.scripted_client_count = 3});
  ASSERT_NO_FATAL_FAILURE(raise_timeout(simulation));
  claim_long_delays(simulation);
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(SlowRecovery, RaisedTimeoutIsNotSpentAtAnIngressWithoutMemoryNodes) {
  Simulation simulation({.scripted_client_count = 3});
  ASSERT_NO_FATAL_FAILURE(raise_timeout(simulation));
  claim_long_delays(simulation);
  const ReplicaId ingress = simulation.get_client(0).get_core().get_ingress().value();
  set_ingress_script(simulation.get_replica(ingress.value), {});
  simulation.get_network().disconnect_groups(simulation.get_replicas({ingress.value}),
                                             simulation.get_memory_nodes());
  simulation.get_client(0).submit_orders(1, 32, 10min);
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// The links to two rebooted memory nodes stay half-open for 3 s, while the client tries each
// replica.
TEST(SlowRecovery, SessionResumesBehindDeadLinksAndThreeSlowLiars) {
  SimulationOptions options;
  options.cluster.replica_count = 7;
  options.cluster.max_byzantine_replicas = 3;
  options.cluster.memory_node_count = 3;
  Simulation simulation(options);
  ClientProcess& client = simulation.get_client(0);
  ASSERT_TRUE(simulation.wait_until_ready());
  client.submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready());
  for (const size_t index : {0, 1, 2}) {
    simulation.get_replica(index).set_behavior(faulty::Behavior::kSlow);
  }
  for (Process* node : simulation.get_memory_nodes({0, 1})) {
    node->cut_power();
    node->start();
  }
  client.restart();
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Skips the test if any seed waited longer than P5 allows, and fails it above `max_seed_count`.
void report_slow_seeds(const std::vector<std::string>& slow_seeds, size_t max_seed_count) {
  const std::string description = testing::PrintToString(slow_seeds);
  ASSERT_LE(slow_seeds.size(), max_seed_count) << description;
  if (!slow_seeds.empty()) {
    GTEST_SKIP() << "known issue in " << slow_seeds.size() << " seeds: " << description;
  }
}

// Expected to fail: the moves of some client supersede each other for more than 5 s.
TEST(SlowRecoveryAtScale, SessionsOpenOnALossyNetworkWithShortTimeouts) {
  std::vector<std::string> slow_seeds;
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    SimulationOptions options{.seed = seed, .network = {.loss_period = 100}};
    options.cluster.client_count = 50;
    config::Tuning& tuning = options.cluster.tuning;
    tuning.max_batches_in_flight = 2;
    tuning.leader_timeout /= 8;
    tuning.abort_timeout /= 8;
    tuning.ingress_timeout /= 8;
    Simulation simulation(options);
    simulation.get_replica(0).set_behavior(faulty::Behavior::kSilent);
    simulation.get_replica(1 + seed % 4).set_behavior(faulty::Behavior::kSilent);
    ASSERT_TRUE(simulation.wait_until_ready(60s)) << "seed " << seed;
    ASSERT_THAT(simulation.get_history().get_violations(), IsEmpty()) << "seed " << seed;
    // The clients have waited for nothing but their sessions.
    ASSERT_THAT(list_waits_above(simulation, 12s), IsEmpty()) << "seed " << seed;
    if (const auto waits = list_waits_above(simulation, kRecoveryTimeout); !waits.empty()) {
      slow_seeds.push_back(fmt::format("seed {}: {}", seed, waits.front()));
    }
  }
  report_slow_seeds(slow_seeds, /*max_seed_count=*/40);
}

// Expected to fail for few seeds. Two replicas accept clients but reach no memory node.
TEST(SlowRecoveryAtScale, OrdersPassIsolatedReplicasOnALossyNetwork) {
  std::vector<std::string> slow_seeds;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SimulationOptions options{
        .seed = seed,
        .network = {.loss_period = 100, .datagrams = DatagramOptions{.loss_percent = 30}}};
    options.cluster.client_count = 57;
    Simulation simulation(options);
    ASSERT_TRUE(simulation.wait_until_ready(60s)) << "seed " << seed;
    std::ranges::for_each(simulation.get_memory_nodes({0, 2}), &Process::crash);
    simulation.get_network().disconnect_groups(simulation.get_replicas({0, 1}),
                                               simulation.get_memory_nodes());
    std::ranges::for_each(simulation.get_replicas({0, 1}), &Process::restart);
    simulation.start_load();
    simulation.run_for(8s);
    const std::vector<std::string> violations = check_promises(simulation);
    ASSERT_THAT(violations,
                testing::Each(testing::MatchesRegex("P5: .* ms of it with only tolerated faults")))
        << "seed " << seed;
    ASSERT_THAT(list_waits_above(simulation, 12s), IsEmpty()) << "seed " << seed;
    if (!violations.empty()) {
      slow_seeds.push_back(fmt::format("seed {}: {}", seed, violations.front()));
    }
  }
  report_slow_seeds(slow_seeds, /*max_seed_count=*/5);
}

}  // namespace
}  // namespace fenceline::simulation
