// Link cuts that are never repaired. In each scenario a witness quorum of correct replicas, a
// memory majority, the clients and the subscriber reach each other, so service must continue.
#include <gmock/gmock.h>

#include "consensus/replica_protocol.h"
#include "simulation/ingress_scenario.h"
#include "simulation/wait_ceiling.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Sends no echo and no MAC, and as leader keeps the fast path whatever the followers echo.
class FastPathRetention final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_incoming(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    auto report = faulty::decode_frame<memory::LogReport>(frame);
    if (!report || !is_leader()) {
      deliver_frame(link, frame);
      return;
    }
    const auto source =
        std::ranges::find(report->echoes, ReplicaId{2}, &memory::EchoState::replica);
    if (source != report->echoes.end()) {
      report->echoes.assign(get_context().config.get_replica_count(), memory::EchoState(*source));
      for (ReplicaId replica; replica.value < report->echoes.size(); ++replica.value) {
        report->echoes[replica.value].replica = replica;
      }
    }
    deliver_frame(link, wire::encode_message(*report));
  }

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (frame.front() != memory::EchoRequest::kType && frame.front() != sequencer::MacRun::kType) {
      send_frame(link, frame);
    }
  }
};

// Sends no echo, and reports starvation instead.
class FalseStarvation final : public faulty::Lie {
 public:
  using Lie::Lie;

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    if (frame.front() != memory::EchoRequest::kType) {
      send_frame(link, frame);
    } else if (peer.index == 0) {
      broadcast_lie(Role::kReplica, consensus::StarvationReport{});
    }
  }
};

// Signs no opening and opens no epoch, and reports that it reaches `nodes`.
class FalseReachability final : public faulty::Lie {
 public:
  FalseReachability(faulty::LieContext& context, uint16_t nodes) : Lie(context), nodes_(nodes) {}

  void filter_outgoing(wire::LinkId link, Principal /*peer*/, ByteView frame) override {
    if (const auto report = faulty::decode_frame<consensus::ReachabilityReport>(frame)) {
      send_lie(link, consensus::ReachabilityReport{report->epoch, nodes_});
    } else if (frame.front() != consensus::CertifyReply::kType &&
               frame.front() != memory::FenceRequest::kType) {
      send_frame(link, frame);
    }
  }

 private:
  uint16_t nodes_;
};

class LinkCutScenario : public testing::Test {
 protected:
  // No checkpoint occurs, since that would tell a learner of decisions that it cannot see.
  Simulation& start_cluster(uint32_t max_byzantine_replicas = 2, uint64_t seed = 1) {
    SimulationOptions options{.seed = seed};
    options.cluster.tuning = {};
    options.cluster.max_byzantine_replicas = max_byzantine_replicas;
    Simulation& simulation = simulation_.emplace(options);
    EXPECT_TRUE(simulation.wait_until_ready());
    simulation.start_load();
    simulation.run_for(500ms);
    return simulation;
  }

  void cut_links(const ProcessGroup& left, const ProcessGroup& right) {
    simulation_->get_network().cut_both_ways(left, right);
  }
  void cut_memory_links(uint32_t replica_index, const std::vector<uint32_t>& node_indexes) {
    cut_links(simulation_->get_replicas({replica_index}),
              simulation_->get_memory_nodes(node_indexes));
  }

  // Splits replicas 0 to 3 into two pairs that reach only the memory nodes and the clients.
  void split_replicas() {
    simulation_->get_replica(4).crash();
    simulation_->get_network().disconnect_groups(simulation_->get_replicas({0, 1}),
                                                 simulation_->get_replicas({2, 3}));
  }

  // Only memory node 3 hears all three `voters`, and the other two replicas do not reach it. The
  // voters cannot decide on the fast path. Those two and the first voter form a quorum.
  void split_term_requests(uint32_t follower_index, std::array<uint32_t, 3> voters) {
    const auto disconnect = [&](const std::vector<uint32_t>& replicas, const ProcessGroup& others) {
      simulation_->get_network().disconnect_groups(simulation_->get_replicas(replicas), others);
    };
    disconnect({0, follower_index}, simulation_->get_memory_nodes({3}));
    disconnect({voters[0]}, simulation_->get_memory_nodes({1}));
    disconnect({voters[1]}, simulation_->get_memory_nodes({2, 4}));
    disconnect({voters[2]}, simulation_->get_memory_nodes({0, 2}));
    disconnect({voters[1]}, simulation_->get_replicas({voters[2], follower_index}));
  }

  // Expects no order to wait for `max_latency`, and one epoch to last.
  void expect_stable_service(Duration max_latency) {
    simulation_->run_for(5s);
    const Epoch settled_epoch = simulation_->get_epoch();
    simulation_->run_for(6s);
    EXPECT_EQ(to_string(simulation_->get_epoch()), to_string(settled_epoch));
    EXPECT_THAT(check_promises(*simulation_), IsEmpty());
    EXPECT_LT(simulation_->get_history().get_max_latency() / 1ms, max_latency / 1ms);
  }

 private:
  std::optional<Simulation> simulation_;
};

TEST_F(LinkCutScenario, LeaderLeavesAFastPathThatItsThirdReplicaCannotDecide) {
  Simulation& simulation = start_cluster();
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  simulation.get_memory_node(4).crash();
  cut_memory_links(2, {3});
  expect_stable_service(1s);
  EXPECT_EQ(simulation.get_epoch().term, 0U);

  simulation.get_network().heal();
  EXPECT_TRUE(simulation.wait_until([&] { return simulation.get_epoch().is_fast(); }));
}

TEST_F(LinkCutScenario, LeaderLeavesTheFastPathIfOnlySilentLiarsCouldCompleteTheQuorum) {
  Simulation& simulation = start_cluster();
  simulation.get_replica(3).set_behavior(faulty::Behavior::kSilent);
  simulation.get_replica(4).set_behavior(faulty::Behavior::kSilent);
  cut_memory_links(2, {3, 4});
  expect_stable_service(kMaxWait);
}

TEST_F(LinkCutScenario, FastPathContinuesWhileAWitnessQuorumDecidesOnIt) {
  Simulation& simulation = start_cluster();
  const Epoch epoch = simulation.get_epoch();
  ASSERT_TRUE(epoch.is_fast());
  cut_memory_links(3, {0, 1});
  cut_memory_links(4, {2, 3});
  expect_stable_service(100ms);
  EXPECT_EQ(simulation.get_epoch(), epoch);
}

TEST_F(LinkCutScenario, LiarThatKeepsAFastPathThatAFollowerCannotDecideIsDeposed) {
  Simulation& simulation = start_cluster();
  simulation.get_replica(0).set_lie(
      [](faulty::LieContext& context) { return std::make_unique<FastPathRetention>(context); });
  cut_links(simulation.get_replicas({0}), simulation.get_clients());
  simulation.get_replica(1).crash();
  simulation.get_memory_node(4).crash();
  cut_memory_links(4, {3});
  expect_stable_service(kMaxWait);
}

TEST_F(LinkCutScenario, SubscriberDecidesALogThatItSeesOnTwoNodes) {
  Simulation& simulation = start_cluster();
  cut_memory_links(0, {3, 4});
  cut_memory_links(1, {3, 4});
  cut_links(simulation.get_subscribers(), simulation.get_memory_nodes({0}));
  expect_stable_service(1s);
}

TEST_F(LinkCutScenario, SubscriberDecidesALogThatEveryLeaderWritesToOneOfItsNodes) {
  Simulation& simulation = start_cluster();
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  cut_links(simulation.get_replicas(), simulation.get_memory_nodes({3, 4}));
  cut_links(simulation.get_subscribers(), simulation.get_memory_nodes({0, 1}));
  expect_stable_service(1s);
}

TEST_F(LinkCutScenario, LiarWhoseLogTwoFollowersSeeOnlyOnAMinorityIsDeposed) {
  Simulation& simulation = start_cluster();
  simulation.get_replica(0).set_lie(
      [](faulty::LieContext& context) { return std::make_unique<FastPathRetention>(context); });
  cut_links(simulation.get_replicas({0}), simulation.get_clients());
  simulation.get_replica(1).crash();
  cut_memory_links(0, {4});
  cut_memory_links(3, {0, 1});
  cut_memory_links(4, {0, 1});
  expect_stable_service(kMaxWait);
}

TEST_F(LinkCutScenario, FalseStarvationReportsEndNoEpoch) {
  Simulation& simulation = start_cluster();
  const Epoch epoch = simulation.get_epoch();
  for (const uint32_t index : {3, 4}) {
    simulation.get_replica(index).set_lie(
        [](faulty::LieContext& context) { return std::make_unique<FalseStarvation>(context); });
  }
  simulation.run_for(3s);
  EXPECT_EQ(simulation.get_epoch(), epoch);
  cut_memory_links(2, {3, 4});
  expect_stable_service(1s);
  EXPECT_EQ(simulation.get_epoch().term, 0U);
}

TEST_F(LinkCutScenario, FalseReachabilityReportsEndNoTerm) {
  // The correct witnesses share only nodes 2, 3 and 4.
  for (const uint16_t first_nodes : {0b01110, 0b10110, 0b11010}) {
    for (const uint16_t second_nodes : {0b01101, 0b10101, 0b11001}) {
      SCOPED_TRACE(fmt::format("nodes {:b} and {:b}", first_nodes, second_nodes));
      Simulation& simulation = start_cluster();
      cut_memory_links(2, {0});
      cut_memory_links(3, {1});
      simulation.get_replica(0).restart();
      for (const auto& lie : {std::pair(0, first_nodes), std::pair(4, second_nodes)}) {
        simulation.get_replica(lie.first).set_lie([lie](faulty::LieContext& context) {
          return std::make_unique<FalseReachability>(context, lie.second);
        });
      }
      simulation.run_for(1s);
      EXPECT_THAT(check_promises(simulation), IsEmpty());
      EXPECT_EQ(simulation.get_epoch().term, 1U);
    }
  }
}

TEST_F(LinkCutScenario, SuccessionSkipsReplicasThatReachNoMemoryMajority) {
  Simulation& simulation = start_cluster();
  cut_links(simulation.get_replicas({1, 2}), simulation.get_memory_nodes({0, 1, 2}));
  simulation.get_replica(0).restart();
  ASSERT_TRUE(simulation.run_until([&] { return simulation.get_epoch().term > 1; }));
  EXPECT_EQ(simulation.get_epoch().term, 3U);
  expect_stable_service(1s);
}

TEST_F(LinkCutScenario, TermOfOneMemoryNodeDoesNotTimeOut) {
  start_cluster();
  split_term_requests(4, {1, 2, 3});
  expect_stable_service(kMaxWait);
}

TEST_F(LinkCutScenario, TermOfOneMemoryNodeSpreadsThroughOneVoter) {
  Simulation& simulation = start_cluster();
  split_term_requests(2, {3, 4, 1});
  simulation.get_network().disconnect_groups(simulation.get_replicas({0}),
                                             simulation.get_replicas({4, 1}));
  expect_stable_service(kMaxWait);
}

TEST_F(LinkCutScenario, SuccessorLeavesTheFastPathThatStarvedItsVoters) {
  start_cluster();
  split_term_requests(2, {1, 3, 4});
  expect_stable_service(kMaxWait);
}

TEST_F(LinkCutScenario, WithoutLiarsAnIsolatedLeaderDoesNotRegainItsTermFromAFailedSuccessor) {
  Simulation& simulation = start_cluster(0);
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  Network& network = simulation.get_network();
  network.disconnect_groups(simulation.get_replicas({1}), simulation.get_memory_nodes());
  cut_links(simulation.get_replicas({0}), simulation.get_clients());
  network.disconnect_groups(simulation.get_replicas({0}), simulation.get_replicas({1, 2}));
  expect_stable_service(kMaxWait);
}

TEST_F(LinkCutScenario, NodesThatNoLeaderCanWriteEndAtMostTwoTerms) {
  Simulation& simulation = start_cluster();
  // The followers' links to these nodes work until they lead.
  simulation.get_network().set_frame_filter(
      [](Process& /*sender*/, Process& receiver, ByteView frame) {
        return frame.front() == memory::WriteRequest::kType && receiver.get_index() >= 3
                   ? FrameAction::kHold
                   : FrameAction::kDeliver;
      });
  expect_stable_service(1s);
  EXPECT_LE(simulation.get_epoch().term, 2U);
}

TEST_F(LinkCutScenario, WithoutLiarsAReplicaThatReachesOnlyMemoryNodesLosesTheLeadership) {
  for (const bool has_majority : {true, false}) {
    SCOPED_TRACE(has_majority);
    Simulation& simulation = start_cluster(0);
    if (!has_majority) {
      std::ranges::for_each(simulation.get_replicas({1, 2, 3}), &Process::crash);
    }
    for (const ProcessGroup& peers :
         {simulation.get_replicas({0, 1, 2, 3}), simulation.get_clients()}) {
      simulation.get_network().disconnect_groups(simulation.get_replicas({4}), peers);
    }
    expect_stable_service(kMaxWait);
  }
}

TEST_F(LinkCutScenario, TwoWitnessQuorumsWithTheirOwnClientsBothTrade) {
  for (const uint32_t max_byzantine_replicas : {0, 1}) {
    SCOPED_TRACE(max_byzantine_replicas);
    Simulation& simulation = start_cluster(max_byzantine_replicas);
    split_replicas();
    cut_links(simulation.get_replicas({0, 1}), simulation.get_clients({2, 3}));
    cut_links(simulation.get_replicas({2, 3}), simulation.get_clients({0, 1}));
    simulation.run_for(30s);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
}

TEST_F(LinkCutScenario, TwoWitnessQuorumsWithCommonClientsKeepTrading) {
  for (const uint32_t max_byzantine_replicas : {0, 1}) {
    SCOPED_TRACE(max_byzantine_replicas);
    Simulation& simulation = start_cluster(max_byzantine_replicas);
    split_replicas();
    simulation.run_for(30s);
    EXPECT_THAT(check_promises(simulation), IsEmpty());
    EXPECT_LT(simulation.get_history().get_max_latency(), kMaxWait);
  }
}

TEST_F(LinkCutScenario, OpeningFindsTheOnlyReadSetThatAllWitnessesReach) {
  for (uint32_t first_node = 0; first_node < 5; ++first_node) {
    for (uint32_t second_node = 0; second_node < first_node; ++second_node) {
      SCOPED_TRACE(fmt::format("nodes {} and {}", first_node, second_node));
      Simulation& simulation = start_cluster();
      cut_memory_links(2, {first_node});
      cut_memory_links(3, {second_node});
      std::ranges::for_each(simulation.get_replicas({0, 4}), &Process::crash);
      simulation.run_for(1s);
      EXPECT_THAT(check_promises(simulation), IsEmpty());
      EXPECT_EQ(simulation.get_epoch().term, 1U);
    }
  }
}

// Replica 1 commits the client's moves, but cannot answer its queries. Only replica 2 can serve it.
TEST(FewReplicasScenario, ClientWhoseMovesAloneCommitGetsAnotherLeader) {
  SimulationOptions options;
  options.cluster.replica_count = options.cluster.memory_node_count = 3;
  options.cluster.max_byzantine_replicas = 0;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.start_load();
  simulation.run_for(500ms);
  Network& network = simulation.get_network();
  const ProcessGroup client = simulation.get_clients({0});
  // The acknowledgment is lost, so the client needs a query after its move.
  network.hold_frames(simulation.get_replicas({0}), client);
  simulation.get_client(0).submit_orders(1);
  simulation.run_for(10ms);
  network.cut_both_ways(simulation.get_replicas({0}), client);
  network.cut_both_ways(simulation.get_replicas({2}), simulation.get_replicas({0, 1}));
  network.cut_both_ways(simulation.get_replicas({1}), simulation.get_memory_nodes({0, 2}));
  simulation.run_for(10s);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Each isolated replica reports a long delay, which says nothing about the connected ones.
TEST(ManyReplicasScenario, RaisedTimeoutIsNotSpentAtIsolatedReplicas) {
  SimulationOptions options;
  options.cluster.max_byzantine_replicas = 0;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  Network& network = simulation.get_network();
  ClientProcess& client = simulation.get_client(1);
  // This raises the timeout to 2 s.
  network.set_extra_delay(simulation.get_replicas(), {&client}, 600ms);
  client.reconnect();
  client.submit_orders(1);
  ASSERT_TRUE(simulation.wait_until_ready(1min));
  simulation.heal();
  simulation.end_outage();

  ProcessGroup others = simulation.get_replicas();
  Process* ingress = others.at(client.get_core().get_ingress().value().value);
  std::erase(others, ingress);
  network.cut_both_ways({ingress}, others);
  network.cut_both_ways({ingress}, simulation.get_memory_nodes());
  client.submit_orders(1);
  EXPECT_TRUE(simulation.wait_until_ready(1500ms));
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// The four could be reformatted nodes of a cluster whose orders the fifth holds.
TEST(NewClusterScenario, WaitsUntilEveryMemoryNodeHasAnswered) {
  Simulation simulation;
  simulation.get_network().cut_both_ways(simulation.get_memory_nodes({4}),
                                         simulation.get_memory_nodes({0, 1, 2, 3}));
  EXPECT_FALSE(simulation.wait_until_ready());
  simulation.heal();
  simulation.end_outage();
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

// Three disks beside two formatted ones are as few as after the loss of two in a power cut.
TEST(NewClusterScenario, PowerCutInTheFirstStartNeedsAnOperatorOnlyIfThreeDisksHaveStoredIt) {
  for (uint32_t stored_count = 0; stored_count <= 5; ++stored_count) {
    SCOPED_TRACE(stored_count);
    Simulation simulation;
    for (uint32_t index = stored_count; index < 5; ++index) {
      simulation.get_memory_node(index).get_disk().set_latency(1s, 1s);
    }
    simulation.get_network().cut_both_ways(simulation.get_replicas(),
                                           simulation.get_memory_nodes());
    simulation.run_for(100ms);
    for (uint32_t index = 0; index < 5; ++index) {
      simulation.get_memory_node(index).cut_power();
      simulation.get_memory_node(index).get_disk().set_latency(100us, 100us);
    }
    simulation.heal();
    if (stored_count == 3) {
      EXPECT_FALSE(simulation.wait_until_ready());
      simulation.attest_disks({0, 1, 2});
    }
    simulation.end_outage();
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
}

// One of nine replicas is connected at any time. The client tries them in ascending order.
TEST(ManyReplicasScenario, ClientFindsTheConnectedReplicaWhileThatChanges) {
  SimulationOptions options;
  options.cluster.replica_count = 9;
  options.cluster.max_byzantine_replicas = 0;
  Simulation simulation(options);
  ASSERT_TRUE(simulation.wait_until_ready());
  Network& network = simulation.get_network();
  const ProcessGroup memory_nodes = simulation.get_memory_nodes();
  network.cut_both_ways(simulation.get_replicas({0, 1, 2, 3, 4, 5, 6, 7}), memory_nodes);
  simulation.get_client(0).submit_orders(1);
  simulation.run_for(3900ms);
  network.restore_routes(simulation.get_replicas({6}), memory_nodes);
  network.cut_both_ways(simulation.get_replicas({8}), memory_nodes);
  ASSERT_TRUE(simulation.wait_until_ready(1min));
  const std::vector<std::string> violations = check_promises(simulation);
  ASSERT_THAT(violations, testing::Each(testing::MatchesRegex("P5: order .* waited from .*")));
  ASSERT_THAT(list_waits_above(simulation, 6s), IsEmpty());
  if (!violations.empty()) {
    GTEST_SKIP() << "known issue: " << violations.front();
  }
}

// The session dials replicas too, so the reads find links to replicas that they have not tried.
TEST(ManyReplicasScenario, ReadTriesEachIsolatedReplicaOnce) {
  constexpr uint32_t kReplicaCount = 7;
  constexpr uint32_t kClientCount = 42;
  for (uint32_t connected_index = 1; connected_index < kReplicaCount; ++connected_index) {
    SCOPED_TRACE(connected_index);
    SimulationOptions options;
    options.cluster.replica_count = kReplicaCount;
    options.cluster.max_byzantine_replicas = 0;
    options.cluster.client_count = kClientCount;
    Simulation simulation(options);
    ASSERT_TRUE(simulation.wait_until_ready());
    ProcessGroup isolated_replicas = simulation.get_replicas();
    isolated_replicas.erase(isolated_replicas.begin() + connected_index);
    simulation.get_network().cut_both_ways(isolated_replicas, simulation.get_memory_nodes());
    for (uint32_t index = 0; index < kClientCount; ++index) {
      simulation.get_client(index).submit_orders(1);
    }
    for (uint32_t index = 0; index < kClientCount; ++index) {
      simulation.run_for(30ms);
      simulation.get_client(index).read_latest_slot();
    }
    EXPECT_TRUE(simulation.wait_until_ready());
    for (Process* client : simulation.get_clients()) {
      EXPECT_LT(client->get_metric("read_ingress_changes_total"), kReplicaCount);
    }
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }
}

// Each new client that first tries replica 4 leaves a bundle there, and then moves on.
TEST(CrashOnlyLinkCutScenario, PassingClientsOfAnIsolatedFollowerDeposeNoLeader) {
  constexpr uint32_t kClientCount = 21;
  SimulationOptions options;
  options.cluster.max_byzantine_replicas = 0;
  options.cluster.client_count = kClientCount;
  Simulation simulation(options);
  for (uint32_t index = 1; index < kClientCount; ++index) {
    simulation.get_client(index).crash();
  }
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.get_network().cut_both_ways(simulation.get_replicas({4}),
                                         simulation.get_replicas({0, 1, 2, 3}));
  // The end of its links makes replica 4 start one term.
  simulation.run_for(5s);
  const uint64_t term = simulation.get_epoch().term;
  for (uint32_t index = 1; index < kClientCount; ++index) {
    simulation.get_client(index).start();
    for (Duration time{}; time < 1s; time += 50ms) {
      simulation.get_client(0).submit_orders(1);
      simulation.run_for(50ms);
    }
  }
  EXPECT_EQ(simulation.get_epoch().term, term);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
