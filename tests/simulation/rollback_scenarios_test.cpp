// One disk is rolled back in place while the site restarts. For each part of the rule that makes up
// for it, a schedule that loses an order without that part; the mutants name these tests.
//
// Node 2 is the rolled-back one. It had helped to decide client 0's order, which the subscriber has
// delivered, and client 1 competes for the same slot after the restart.
#include <gmock/gmock.h>

#include "simulation/promises.h"
#include "simulation/read_set_lie.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using faulty::decode_frame;
using testing::IsEmpty;
using Indexes = std::vector<uint32_t>;

// Long enough for a write and its reports, and shorter than every timeout.
constexpr Duration kStepTime = 4ms;

// Only openings cause checkpoints, and no cut breaks a link.
SimulationOptions make_options(uint32_t max_byzantine_replicas, uint32_t memory_node_count = 5) {
  SimulationOptions options;
  options.cluster.max_byzantine_replicas = max_byzantine_replicas;
  options.cluster.memory_node_count = memory_node_count;
  options.cluster.tuning.checkpoint_interval_bytes = kMiB;
  options.cluster.tuning.region_window_bytes = 4 * kMiB;
  options.network.dead_link_timeout = 60s;
  options.network.redial_interval = 2ms;
  return options;
}

// Replaces the leader's batches for node 4 by heartbeats and appends more, so that node has the
// longest log. `frames` receives what the node is sent for the latest epoch. It signs no
// checkpoint, which would replace that log.
class LongerLogLie final : public faulty::Lie {
 public:
  LongerLogLie(faulty::LieContext& context, std::vector<Bytes>& frames)
      : Lie(context), frames_(frames) {}

  void filter_outgoing(wire::LinkId link, Principal peer, ByteView frame) override {
    if (decode_frame<memory::TrimRequest>(frame)) {
      return;
    }
    if (peer != to_principal(MemoryNodeId{4})) {
      send_frame(link, frame);
    } else if (auto write = decode_frame<memory::WriteRequest>(frame)) {
      if (write->first_index == 0) {
        Bytes registers;
        memory::append_register(registers, *write->registers.begin());
        for (int count = 0; count < 500; ++count) {
          memory::append_register(registers, wire::encode(write->epoch.term));
        }
        write->registers = {registers};
        send_frame(link, frames_.emplace_back(wire::encode_message(*write)));
      }
    } else {
      if (frames_.empty() && decode_frame<memory::FenceRequest>(frame)) {
        frames_ = {copy_bytes(frame)};
      }
      send_frame(link, frame);
    }
  }

 private:
  std::vector<Bytes>& frames_;
};

class RollbackScenario : public testing::Test {
 protected:
  explicit RollbackScenario(const SimulationOptions& options = make_options(2))
      : simulation(options) {}

  void SetUp() override {
    ASSERT_TRUE(simulation.wait_until_ready());
    simulation.run_for(500ms);
  }

  ProcessGroup get_nodes(const Indexes& indexes = {}) {
    return simulation.get_memory_nodes(indexes);
  }

  void take_snapshot() { snapshot = node.get_disk().take_snapshot(); }

  void commit_order() {
    EXPECT_EQ(simulation.get_client(0).submit_orders(1), 1U);
    EXPECT_TRUE(
        simulation.run_until([&] { return simulation.get_history().get_known_slot() > 0; }));
    EXPECT_TRUE(
        simulation.run_until([&] { return simulation.get_subscriber(0).get_next_slot() > 1; }));
  }

  // Leaves `rebooted_nodes`, the replicas and client 0 stopped.
  void cut_power_and_roll_back(const Indexes& rebooted_nodes = {}) {
    simulation.get_client(0).crash();
    std::ranges::for_each(simulation.get_replicas(), &Process::cut_power);
    std::ranges::for_each(get_nodes(rebooted_nodes), &Process::cut_power);
    node.get_disk().restore_snapshot(snapshot);
    network.reset_links(network.get_processes(), network.get_processes());
    network.heal();
  }

  // Returns whether client 1's order is acknowledged within 5 s.
  bool resume_trading(const Indexes& nodes = {}) {
    std::ranges::for_each(get_nodes(nodes), &Process::start);
    std::ranges::for_each(simulation.get_replicas(), &Process::start);
    simulation.end_outage();
    EXPECT_EQ(simulation.get_client(1).submit_orders(1), 1U);
    return simulation.wait_until_ready();
  }

  void start_two_liars(const Indexes& read_set) {
    pick_read_set(simulation.get_replica(0), get_nodes(read_set));
    pick_read_set(simulation.get_replica(1), get_nodes(read_set));
  }

  void heal_and_check_promises() {
    ASSERT_THAT(simulation.get_history().get_violations(), IsEmpty());
    simulation.heal();
    simulation.end_outage();
    EXPECT_THAT(check_promises(simulation), IsEmpty());
  }

  [[nodiscard]] bool has_voted_from_disk() const {
    return node.get_metric("rejoins_total", "disk") == 1;
  }

  Simulation simulation;
  Network& network = simulation.get_network();
  MemoryProcess& node = simulation.get_memory_node(2);
  SimulatedDisk::Snapshot snapshot;
};

TEST_F(RollbackScenario, TwoLiarsCannotPickAReadSetWithoutTheOrder) {
  take_snapshot();
  network.cut_one_way(simulation.get_replicas(), get_nodes({4}));
  commit_order();
  cut_power_and_roll_back();
  start_two_liars({2, 3, 4});
  EXPECT_TRUE(resume_trading());
  EXPECT_TRUE(has_voted_from_disk());
  EXPECT_GE(simulation.get_epoch().term, 2U);
  heal_and_check_promises();
}

TEST_F(RollbackScenario, TwoCopiesAmongFourDisksRecoverAFastDecision) {
  take_snapshot();
  network.cut_one_way(simulation.get_replicas(), get_nodes({4}));
  commit_order();
  ASSERT_TRUE(simulation.get_epoch().is_fast());
  cut_power_and_roll_back();
  EXPECT_TRUE(resume_trading({1, 2, 3, 4}));
  EXPECT_TRUE(has_voted_from_disk());
  heal_and_check_promises();
}

TEST_F(RollbackScenario, ThreeDisksWaitForAFourth) {
  std::ranges::for_each(get_nodes({3, 4}), &Process::crash);
  simulation.run_for(500ms);
  take_snapshot();
  commit_order();
  cut_power_and_roll_back();
  EXPECT_FALSE(resume_trading({2, 3, 4}));
  simulation.get_memory_node(0).start();
  simulation.end_outage();
  EXPECT_TRUE(simulation.wait_until_ready());
  heal_and_check_promises();
}

// Nodes 3 and 4 do not reboot, so only node 2 can ask for the larger read set.
TEST_F(RollbackScenario, DiskOfAnEarlierEpochIsUnverifiedInThePeersEpoch) {
  take_snapshot();
  // No peer may see a later checkpoint on the node, which would expose the rollback.
  network.disconnect_groups({&node}, get_nodes({0, 1, 3, 4}));
  const Epoch earlier_epoch = simulation.get_epoch();
  simulation.get_replica(0).crash();
  ASSERT_TRUE(simulation.wait_until([&] { return node.get_metric("term") > earlier_epoch.term; }));
  simulation.run_for(500ms);
  network.cut_one_way(simulation.get_replicas(), get_nodes({4}));
  commit_order();
  cut_power_and_roll_back({0, 1, 2});
  start_two_liars({2, 3, 4});
  EXPECT_TRUE(resume_trading());
  EXPECT_TRUE(has_voted_from_disk());
  heal_and_check_promises();
}

// If node 2 took node 4's log, that log would have two copies, like the order, and be longer.
TEST_F(RollbackScenario, LiarCannotWriteTheAdoptedEpochAgain) {
  take_snapshot();
  std::vector<Bytes> frames;
  ReplicaProcess& liar = simulation.get_replica(1);
  liar.set_lie(
      [&](faulty::LieContext& context) { return std::make_unique<LongerLogLie>(context, frames); });
  // The replicas would report the equivocation and end the epoch.
  network.set_frame_filter([&](Process& sender, Process& /*receiver*/, ByteView /*frame*/) {
    const bool is_from_forged_node = &sender == &simulation.get_memory_node(4);
    return is_from_forged_node && frames.size() == 2 ? FrameAction::kHold : FrameAction::kDeliver;
  });
  std::ranges::for_each(simulation.get_replicas({0, 4}), &Process::crash);
  commit_order();
  ASSERT_TRUE(simulation.get_epoch().is_fast());
  ASSERT_TRUE(simulation.wait_until([&] { return frames.size() == 2; }));
  simulation.run_for(kStepTime);
  cut_power_and_roll_back();
  liar.set_lie(nullptr);

  std::ranges::for_each(get_nodes({1, 2, 3, 4}), &Process::start);
  ASSERT_TRUE(simulation.wait_until([&] { return has_voted_from_disk(); }));
  ScriptedPeer& writer = simulation.add_scripted_peer(liar.get_principal());
  for (const Bytes& frame : frames) {
    writer.send_frame(node.get_principal(), frame);
  }
  simulation.run_for(5 * kStepTime);
  EXPECT_GT(node.get_metric("refused_writes_total", "abstaining"), 0U);
  writer.crash();
  EXPECT_TRUE(resume_trading({1, 2, 3, 4}));
  heal_and_check_promises();
}

class CrashOnlyRollbackScenario : public RollbackScenario {
 protected:
  CrashOnlyRollbackScenario() : RollbackScenario(make_options(0)) {}
};

// Nodes 3 and 4 have missed both epochs, so with them alone node 2 would accept the former leader.
TEST_F(CrashOnlyRollbackScenario, TwoPeersDoNotShowEveryCompletedFence) {
  take_snapshot();
  std::ranges::for_each(get_nodes({3, 4}), &Process::cut_power);
  simulation.get_replica(0).crash();
  ASSERT_TRUE(simulation.wait_until([&] { return node.get_metric("term") > 0; }));
  simulation.run_for(500ms);
  ReplicaProcess& former_leader = simulation.get_leader();
  former_leader.pause();
  commit_order();

  simulation.get_client(0).crash();
  std::ranges::for_each(subtract_group(simulation.get_replicas(), {&former_leader}),
                        &Process::cut_power);
  std::ranges::for_each(get_nodes(), &Process::cut_power);
  node.get_disk().restore_snapshot(snapshot);
  network.reset_links(network.get_processes(), network.get_processes());
  std::ranges::for_each(get_nodes({2, 3, 4}), &Process::start);
  simulation.run_for(500ms);
  former_leader.resume();
  EXPECT_EQ(simulation.get_client(1).submit_orders(1), 1U);
  simulation.run_for(3s);
  EXPECT_EQ(node.get_metric("waiting"), 1U);
  heal_and_check_promises();
}

// The parameters are f and the number of memory nodes.
class RollbackSizeScenario : public RollbackScenario,
                             public testing::WithParamInterface<std::tuple<uint32_t, uint32_t>> {
 protected:
  RollbackSizeScenario()
      : RollbackScenario(make_options(std::get<0>(GetParam()), std::get<1>(GetParam()))) {}
};

INSTANTIATE_TEST_SUITE_P(Sizes, RollbackSizeScenario,
                         testing::Combine(testing::Values(0U, 2U), testing::Range(3U, 10U)));

// The order is on the first q nodes, and the replicas at first reach only the q nodes that share
// the fewest with them.
TEST_P(RollbackSizeScenario, OneDiskMoreThanAMajorityRecoversTheOrder) {
  const ProcessGroup nodes = get_nodes();
  const uint32_t majority = simulation.get_config().get_quorums().memory_majority;
  ProcessGroup holders = subtract_group(nodes, {&node});
  holders.resize(majority - 1);
  const ProcessGroup other_nodes = subtract_group(subtract_group(nodes, holders), {&node});
  std::ranges::for_each(other_nodes, &Process::crash);
  simulation.run_for(500ms);
  take_snapshot();
  commit_order();
  cut_power_and_roll_back();

  const ProcessGroup hidden_nodes(holders.begin(), holders.begin() + (nodes.size() - majority));
  network.disconnect_groups(simulation.get_replicas(), hidden_nodes);
  network.disconnect_groups(subtract_group(nodes, holders), hidden_nodes);
  EXPECT_FALSE(resume_trading());
  network.restore_routes(network.get_processes(), {hidden_nodes.front()});
  simulation.end_outage();
  EXPECT_TRUE(simulation.wait_until_ready());
  heal_and_check_promises();
}

}  // namespace
}  // namespace fenceline::simulation
