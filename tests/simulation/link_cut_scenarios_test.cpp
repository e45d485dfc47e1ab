// Link cuts that are never repaired. In each scenario a witness quorum of correct replicas, a
// memory majority, the clients and the subscriber reach each other, so service must continue.
#include <gmock/gmock.h>

#include "simulation/ingress_scenario.h"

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

TEST_F(LinkCutScenario, LeadersWhoseLogASubscriberCannotDecideAreDeposed) {
  Simulation& simulation = start_cluster();
  cut_memory_links(0, {3, 4});
  cut_memory_links(1, {3, 4});
  cut_links(simulation.get_subscribers(), simulation.get_memory_nodes({0}));
  expect_stable_service(1s);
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

}  // namespace
}  // namespace fenceline::simulation
