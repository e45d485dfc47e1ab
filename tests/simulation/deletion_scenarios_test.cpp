// No single clock, peer or limit makes a memory node delete history that the rule keeps.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "consensus/operator_protocol.h"
#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

class DeletionScenario : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(simulation.wait_until_ready()); }
  void TearDown() override { EXPECT_THAT(check_promises(simulation), IsEmpty()); }

  MemoryProcess& get_node(size_t index) { return simulation.get_memory_node(index); }
  uint64_t sum_node_metric(std::string_view name) {
    return sum_metric(simulation.get_memory_nodes(), name);
  }
  void run_load(Duration duration) {
    simulation.start_load();
    simulation.run_for(duration);
    simulation.stop_load();
    ASSERT_TRUE(simulation.wait_until_ready());
  }
  void set_retention(const std::vector<uint32_t>& nodes, const memory::RetentionRule& rule) {
    operator_peer.send_to(simulation.get_memory_nodes(nodes), memory::OperatorRequest{rule});
    simulation.run_for(100ms);
  }
  // Node 0 deletes its history under a rule that no peer sees, and that is then lifted.
  void delete_history_on_isolated_node() {
    run_load(2s);
    network.disconnect_groups(simulation.get_memory_nodes({0}), simulation.get_memory_nodes());
    set_retention({0}, {.max_bytes = 1});
    set_retention({0}, {});
    ASSERT_GT(get_node(0).get_metric("retention_slot"), 0);
  }
  // Replica 0 leads the new epoch.
  void open_epoch_without(const ProcessGroup& absent_nodes) {
    network.disconnect_groups(simulation.get_replicas(), absent_nodes);
    network.restore_routes(simulation.get_replicas(),
                           subtract_group(simulation.get_memory_nodes(), absent_nodes));
    operator_peer.send_to(simulation.get_replicas(),
                          consensus::TransferLeadership{simulation.get_epoch().term / 5 * 5 + 5});
    simulation.run_for(200ms);
  }

  Simulation simulation{{.network = {.redial_interval = 5ms}}};
  Network& network = simulation.get_network();
  ScriptedPeer& operator_peer = simulation.add_scripted_peer(kOperatorPrincipal);
};

TEST_F(DeletionScenario, NodeAtItsLimitOfRetiredLogsEvictsNoDecidedBatch) {
  ScriptedPeer& liar = simulation.add_scripted_peer(to_principal(ReplicaId{0}));
  Bytes junk;
  memory::append_register(junk, to_byte_view("junk"));
  network.disconnect_groups(simulation.get_memory_nodes(), simulation.get_memory_nodes());
  open_epoch_without(simulation.get_memory_nodes({3, 4}));
  simulation.get_client(0).submit_orders(3);
  ASSERT_TRUE(simulation.wait_until_ready());
  for (int step = 0; step < 14; ++step) {
    const uint64_t term = simulation.get_epoch().term;
    const ProcessGroup absent_nodes =
        step % 2 == 0 ? simulation.get_memory_nodes({0, 1}) : simulation.get_memory_nodes({3, 4});
    open_epoch_without(absent_nodes);
    // The absent nodes are still in the liar's previous term, so it may claim rounds there.
    for (uint32_t round = 100; round < 160; ++round) {
      liar.send_to(absent_nodes, memory::FenceRequest{{term, round}, {7}});
      liar.send_to(absent_nodes, memory::WriteRequest{{term, round}, {7}, 0, {}, {junk}});
    }
    simulation.run_for(20ms);
  }
  EXPECT_GE(get_node(0).get_metric("retired_logs"), memory::RangeResolver::kMaxRetained);
  EXPECT_LT(get_node(0).get_metric("retired_logs"), memory::RangeResolver::kMaxRetained + 64);

  // The only node that both majorities share.
  get_node(2).restart_empty();
  simulation.heal();
  EXPECT_TRUE(simulation.wait_until([&] { return sum_node_metric("healthy") == 5; }));
}

TEST_F(DeletionScenario, ClockStepsOfAllMemoryNodesRemoveNothing) {
  set_retention({}, {.max_age = 30 * 24h});
  run_load(2s);
  for (Process* node : simulation.get_memory_nodes()) {
    node->set_clock_skew(60 * 24h);
  }
  run_load(1s);
  EXPECT_GT(get_node(0).get_metric("history_checkpoints"), 4);
  EXPECT_EQ(sum_node_metric("retention_slot"), 0);
}

TEST_F(DeletionScenario, NodeThatLacksRetainedHistoryMirrorsIt) {
  delete_history_on_isolated_node();
  simulation.heal();
  EXPECT_TRUE(simulation.wait_until(
      [&] { return sum_node_metric("retention_slot") == 0 && sum_node_metric("healthy") == 5; }));
  EXPECT_GT(get_node(0).get_metric("mirrored_bytes_total"), 0);
}

TEST_F(DeletionScenario, OnePeerThatHasRemovedHistoryMakesNoOtherNodeRemoveIt) {
  network.disconnect_groups(simulation.get_replicas(), simulation.get_memory_nodes({1}));
  network.disconnect_groups(simulation.get_memory_nodes({1}), simulation.get_memory_nodes());
  delete_history_on_isolated_node();
  network.restore_routes(simulation.get_memory_nodes({0}), simulation.get_memory_nodes({1}));
  simulation.run_for(1s);
  EXPECT_GT(get_node(1).get_metric("mirrored_trims_total"), 0);
  EXPECT_EQ(get_node(1).get_metric("retention_slot"), 0);
  simulation.heal();
}

TEST_F(DeletionScenario, RuleOfOneReturningNodeDoesNotReplaceTheRuleOfTheMajority) {
  run_load(2s);
  network.disconnect_groups(simulation.get_memory_nodes({0}), simulation.get_memory_nodes());
  // A command that reaches only node 0 fails, and so does its repetition.
  set_retention({0}, {.max_bytes = 1});
  set_retention({0}, {.max_bytes = 1});
  set_retention({1, 2, 3, 4}, {.max_age = 30 * 24h});
  simulation.heal();
  simulation.run_for(1s);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes({1, 2, 3, 4}), "retention_slot"), 0);
}

TEST_F(DeletionScenario, NodesThatMissedARuleAdoptItFromTheMajority) {
  set_retention({0, 1, 2}, {.max_bytes = 100 * kMiB});
  simulation.run_for(1s);
  EXPECT_EQ(sum_node_metric("retention_max_bytes"), 5 * 100 * kMiB);
}

TEST(FirstStartScenario, LeaderWhoseClockIsIn1970ExpiresNoOrder) {
  Simulation simulation;
  ReplicaProcess& leader = simulation.get_replica(0);
  leader.set_clock_skew(1h - leader.get_wall_time().time_since_epoch());
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{.max_age = 30 * 24h}});
  simulation.start_load();
  simulation.run_for(1s);
  leader.set_clock_skew({});
  simulation.run_for(2s);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "retention_slot"), 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

TEST(FirstStartScenario, OneClockIn1970AmongABareWitnessQuorumExpiresNoOrder) {
  Simulation simulation;
  std::ranges::for_each(simulation.get_replicas({3, 4}), &Process::crash);
  ReplicaProcess& follower = simulation.get_replica(1);
  follower.set_clock_skew(1h - follower.get_wall_time().time_since_epoch());
  ASSERT_TRUE(simulation.wait_until_ready());
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{.max_age = 30 * 24h}});
  simulation.start_load();
  simulation.run_for(1s);
  simulation.heal();
  simulation.run_for(2s);
  EXPECT_EQ(sum_metric(simulation.get_memory_nodes(), "retention_slot"), 0);
  EXPECT_THAT(check_promises(simulation), IsEmpty());
}

}  // namespace
}  // namespace fenceline::simulation
