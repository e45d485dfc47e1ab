// What the nodes report as "committing" while clients misbehave or disappear.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class HealthScenario : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(1s);
  }

  // Queries every replica for 4 s.
  void send_status_queries(session::ReplicaMask excluded_replicas) {
    for (uint64_t request_id = 1; request_id <= 20; ++request_id) {
      client.send_to(simulation.get_replicas(),
                     session::QueryRequest{request_id, excluded_replicas, session::StatusQuery{}});
      simulation.run_for(200ms);
    }
  }
  uint64_t count_committing_replicas() {
    return sum_metric(simulation.get_replicas(), "committing");
  }

  Simulation simulation{{.scripted_client_count = 1}};
  ScriptedPeer& client = simulation.add_scripted_peer(to_principal(ClientId{3}));
};

TEST_F(HealthScenario, ClientThatRejectsEveryMacCausesNoAlarm) {
  send_status_queries(0b11111);
  EXPECT_EQ(count_committing_replicas(), 5U);
}

TEST_F(HealthScenario, AccusationCausesNoAlarmWithOneReplicaDownWhileOtherClientsTrade) {
  simulation.get_replica(2).crash();
  simulation.start_load();
  simulation.run_for(3s);
  send_status_queries(0b11000);
  EXPECT_EQ(count_committing_replicas(), 4U);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST_F(HealthScenario, QueriesAbandonedInAnOutageCauseNoAlarmAfterIt) {
  std::ranges::for_each(simulation.get_memory_nodes({0, 1, 2}), &Process::pause);
  send_status_queries(0);
  EXPECT_EQ(count_committing_replicas(), 0U);
  client.crash();
  simulation.run_for(100ms);
  std::ranges::for_each(simulation.get_memory_nodes({0, 1, 2}), &Process::resume);
  simulation.run_for(1s);
  EXPECT_EQ(count_committing_replicas(), 5U);
}

TEST_F(HealthScenario, FalseMacsThatStopAllTradingCauseAnAlarm) {
  simulation.get_replica(2).crash();
  simulation.start_load();
  simulation.run_for(3s);
  simulation.get_replica(3).set_behavior(faulty::Behavior::kFalseAck);
  simulation.get_replica(4).set_behavior(faulty::Behavior::kFalseAck);
  EXPECT_TRUE(simulation.wait_until([&] { return count_committing_replicas() == 0; }));
}

TEST_F(HealthScenario, ReplicasWithoutAMemoryMajorityCountAsFailed) {
  simulation.get_network().disconnect_groups(simulation.get_replicas({3, 4}),
                                             simulation.get_memory_nodes({0, 1, 2}));
  simulation.run_for(4s);
  EXPECT_EQ(count_committing_replicas(), 3U);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "tolerable_failures", "replica"), 0U);
  simulation.get_replica(2).crash();
  simulation.run_for(4s);
  EXPECT_EQ(count_committing_replicas(), 0U);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "committing"), 0U);
}

TEST_F(HealthScenario, TradingThroughTheOnlyConnectedIngressIsNoOutage) {
  for (const uint32_t index : {1, 2, 3}) {
    for (uint32_t peer_index = index + 1; peer_index < 5; ++peer_index) {
      simulation.get_network().disconnect_groups({&simulation.get_replica(index)},
                                                 {&simulation.get_replica(peer_index)});
    }
  }
  simulation.run_for(4s);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "committing"), 0U) << "replica 0 may lie";
  simulation.start_load();
  simulation.run_for(10s);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "committing"), 5U);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "cluster_committing"), 5U);
  EXPECT_EQ(count_committing_replicas(), 1U);

  simulation.get_replica(0).crash();
  simulation.run_for(4s);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "committing"), 0U);
  EXPECT_EQ(sum_metric(simulation.get_replicas(), "cluster_committing"), 0U);
}

// Expected to fail: only a client can check a MAC.
TEST_F(HealthScenario, IdleClusterIgnoresAFalseAccusation) {
  simulation.get_replica(2).crash();
  send_status_queries(0b11000);
  const bool is_outage_reported = count_committing_replicas() < 4;
  simulation.start_load();
  ASSERT_TRUE(simulation.wait_until([&] { return count_committing_replicas() == 4; }))
      << "the false alarm outlasts the idle period";
  ASSERT_THAT(check_promises(simulation), IsEmpty());
  if (is_outage_reported) {
    GTEST_SKIP() << "expected failure: the replicas report an outage";
  }
}

// Expected to fail, for the same reason.
TEST_F(HealthScenario, IdleClusterReportsFalseMacs) {
  simulation.get_replica(2).crash();
  simulation.run_for(3s);
  simulation.get_replica(3).set_behavior(faulty::Behavior::kFalseAck);
  simulation.get_replica(4).set_behavior(faulty::Behavior::kFalseAck);
  const auto is_outage_reported = [&] { return count_committing_replicas() == 0; };
  if (!simulation.wait_until(is_outage_reported)) {
    simulation.start_load();
    ASSERT_TRUE(simulation.wait_until(is_outage_reported)) << "orders raise no alarm either";
    GTEST_SKIP() << "expected failure: the replicas report no outage";
  }
}

}  // namespace
}  // namespace fenceline::simulation
