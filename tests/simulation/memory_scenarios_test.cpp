// Faults of memory nodes and their disks, under a whole cluster.
#include <set>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/promises.h"

namespace fenceline::simulation {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// Every scenario ends by checking all promises, on whatever faults it has left in place.
class MemoryScenario : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(simulation.wait_until_ready()); }
  void TearDown() override { EXPECT_THAT(check_promises(simulation, promise_options), IsEmpty()); }

  MemoryProcess& get_node(size_t index) { return simulation.get_memory_node(index); }
  uint64_t get_next_slot() { return simulation.get_subscriber(0).get_next_slot(); }
  uint64_t sum_node_metric(std::string_view name, std::string_view label_value = {}) {
    return sum_metric(simulation.get_memory_nodes(), name, label_value);
  }

  void run_load(Duration duration, const LoadOptions& options = {}) {
    simulation.start_load(options);
    simulation.run_for(duration);
  }

  [[nodiscard]] bool wait_until_healthy(uint64_t node_count) {
    return simulation.wait_until([&] { return sum_node_metric("healthy") == node_count; }, 60s);
  }

  // Leaves an acknowledged order on nodes 0, 1 and 2 and nowhere else.
  void commit_on_three_nodes() {
    get_node(3).crash();
    get_node(4).crash();
    simulation.run_for(1s);
    old_disk = get_node(2).get_disk().take_snapshot();
    ASSERT_EQ(simulation.get_client(0).submit_orders(1), 1);
    ASSERT_TRUE(simulation.wait_until_ready());
    for (Process* replica : simulation.get_replicas()) {
      replica->crash();
    }
    get_node(3).start();
    get_node(4).start();
  }

  // Offers another order while nodes 0 and 1 are hidden, and then heals the cluster.
  void expect_no_quorum() {
    simulation.get_network().isolate_group(simulation.get_memory_nodes({0, 1}));
    for (Process* replica : simulation.get_replicas()) {
      replica->start();
    }
    ASSERT_EQ(simulation.get_client(1).submit_orders(1), 1);
    simulation.run_for(20s);
    EXPECT_EQ(simulation.get_client(1).get_pending_count(), 1);
    EXPECT_EQ(get_node(2).get_metric("stored_writes_total"), 0);
    simulation.heal();
    simulation.end_outage();
  }

  // Flips bits and truncates a file on nodes 0 and 1.
  void damage_disks() {
    for (size_t index = 0; index < 2; ++index) {
      for (int flip = 0; flip < 20; ++flip) {
        ASSERT_TRUE(get_node(index).get_disk().flip_random_bit());
      }
      ASSERT_TRUE(get_node(index).get_disk().truncate_random_file());
    }
  }

  // Ends with the repaired nodes in every quorum.
  void expect_repair(std::string_view detection_metric) {
    simulation.run_for(5s);
    ASSERT_TRUE(wait_until_healthy(5));
    for (size_t index = 0; index < 2; ++index) {
      EXPECT_GT(get_node(index).get_metric(detection_metric), 0);
      EXPECT_GT(get_node(index).get_metric("repairs_total"), 0);
    }
    get_node(3).crash();
    get_node(4).crash();
  }

  Simulation simulation;
  PromiseOptions promise_options;
  SimulatedDisk::Snapshot old_disk;
};

TEST_F(MemoryScenario, EmptyNodeThatRejoinedFormsNoQuorumWithoutTheOrder) {
  commit_on_three_nodes();
  get_node(2).restart_empty();
  simulation.run_for(1s);
  EXPECT_EQ(get_node(2).get_metric("rejoins_total", "abstention"), 1);
  expect_no_quorum();
}

TEST_F(MemoryScenario, OldNodeThatRejoinedFormsNoQuorumWithoutTheOrder) {
  commit_on_three_nodes();
  get_node(2).restart_old(old_disk);
  simulation.run_for(1s);
  EXPECT_EQ(get_node(2).get_metric("rejoins_total", "abstention"), 1);
  expect_no_quorum();
}

TEST_F(MemoryScenario, OldNodeWithoutItsMarkDoesNotVoteWhilePeersAreSilent) {
  commit_on_three_nodes();
  get_node(2).cut_power();
  get_node(2).restart_old(old_disk);
  expect_no_quorum();
  EXPECT_EQ(get_node(2).get_metric("waiting"), 1);
}

TEST_F(MemoryScenario, WipingAllNodesInTurnLosesNothingAndNeverStopsTrading) {
  run_load(10s);
  // Slow links make mirroring take much longer than readmission.
  const ProcessGroup nodes = simulation.get_memory_nodes();
  simulation.get_network().set_extra_delay(nodes, nodes, 30ms);
  simulation.start_load({.mean_interval = 50ms});
  uint64_t next_slot = 0;
  TimePoint delivery_time = simulation.get_time();
  Duration longest_gap{};
  for (size_t index = 0; index < nodes.size(); ++index) {
    get_node(index).restart_empty();
    const auto is_healthy = [&] {
      longest_gap = std::max(longest_gap, simulation.get_time() - delivery_time);
      if (std::exchange(next_slot, get_next_slot()) != get_next_slot()) {
        delivery_time = simulation.get_time();
      }
      return get_node(index).is_healthy();
    };
    ASSERT_TRUE(simulation.wait_until(is_healthy, 60s));
    EXPECT_GT(get_node(index).get_metric("mirrored_bytes_total"), 0);
  }
  EXPECT_LT(longest_gap, 500ms);
}

TEST_F(MemoryScenario, PowerCutOfEveryNodeLosesNothing) {
  for (int cut = 0; cut < 3; ++cut) {
    run_load(700ms);
    for (size_t index = 0; index < 5; ++index) {
      get_node(index).cut_power();
      simulation.get_replica(index).cut_power();
    }
    simulation.run_for(1s);
    simulation.heal();
    ASSERT_TRUE(wait_until_healthy(5));
    EXPECT_GE(sum_node_metric("rejoins_total", "disk"), 3);
    const uint64_t next_slot = get_next_slot();
    ASSERT_TRUE(simulation.wait_until([&] { return get_next_slot() > next_slot + 10; }));
  }
}

TEST_F(MemoryScenario, ServiceResumesWhenOnlyFourNodesReturnFromAPowerCut) {
  run_load(1s);
  for (Process* node : simulation.get_memory_nodes()) {
    node->cut_power();
  }
  for (Process* node : simulation.get_memory_nodes({0, 2, 3, 4})) {
    simulation.run_for(2s);
    node->start();
  }
  simulation.end_outage();
  ASSERT_TRUE(simulation.wait_until([&] { return sum_node_metric("healthy") == 4; }));
  EXPECT_EQ(sum_node_metric("rejoins_total", "disk"), 4);
}

TEST_F(MemoryScenario, ServiceResumesWhenOnlyThreeNodesReturnAndTheOperatorAttestsThem) {
  run_load(1s);
  for (Process* node : simulation.get_memory_nodes()) {
    node->cut_power();
  }
  for (Process* node : simulation.get_memory_nodes({0, 2, 4})) {
    node->start();
    simulation.run_for(2s);
  }
  EXPECT_EQ(sum_node_metric("waiting"), 3);
  simulation.attest_disks({0, 2, 4});
  simulation.end_outage();
  ASSERT_TRUE(simulation.wait_until([&] { return sum_node_metric("healthy") == 3; }));
  EXPECT_EQ(sum_node_metric("rejoins_total", "disk"), 3);
}

TEST_F(MemoryScenario, ServiceResumesWhenThreeNodesRebootOneAfterAnother) {
  for (const Duration spacing : {1ms, 50ms, 150ms, 1000ms, 4000ms}) {
    run_load(300ms, {.mean_interval = 20ms});
    for (Process* node : simulation.get_memory_nodes({0, 1, 2})) {
      node->cut_power();
      node->start();
      simulation.run_for(spacing);
    }
    ASSERT_TRUE(simulation.wait_until([&] { return sum_node_metric("healthy") == 5; }));
    EXPECT_GE(sum_node_metric("rejoins_total"), 3);
  }
}

TEST_F(MemoryScenario, DamageOnTwoRunningNodesIsFoundAndRepaired) {
  run_load(5s);
  damage_disks();
  expect_repair("damaged_ranges_total");
}

TEST_F(MemoryScenario, DamageOnTwoStoppedNodesIsFoundAndRepaired) {
  run_load(5s);
  get_node(0).crash();
  get_node(1).crash();
  damage_disks();
  // A start reads only the end of the log, which random damage can miss.
  for (size_t index = 0; index < 2; ++index) {
    auto& files = get_node(index).get_disk().get_files();
    const auto newest = std::find_if(files.rbegin(), files.rend(), [](const auto& entry) {
      return entry.first.ends_with(".seg") && !entry.second.contents.empty();
    });
    newest->second.contents.resize(newest->second.contents.size() / 2);
    newest->second.size = newest->second.contents.size();
  }
  simulation.heal();
  expect_repair("rejoins_total");
}

TEST_F(MemoryScenario, ServiceResumesWhenFullDisksAreFreed) {
  for (size_t index = 0; index < 5; ++index) {
    SimulatedDisk& disk = get_node(index).get_disk();
    disk.set_capacity(disk.get_used_bytes());
  }
  run_load(10s, {.max_payload_bytes = 4 * kKiB});
  const uint64_t next_slot = get_next_slot();
  run_load(20s, {.mean_interval = 100ms});
  EXPECT_EQ(get_next_slot(), next_slot);
  EXPECT_EQ(sum_node_metric("disk_full"), 5);
  EXPECT_GT(sum_node_metric("refused_writes_total", "disk_full"), 0);
  for (size_t index = 0; index < 5; ++index) {
    get_node(index).get_disk().set_capacity(UINT64_MAX);
  }
  simulation.end_outage();
}

TEST_F(MemoryScenario, SubscriberBehindTheTrimPointGetsTheHistory) {
  simulation.get_subscriber(0).pause();
  run_load(5s, {.max_payload_bytes = 2 * kKiB});
  simulation.get_network().reset_links(simulation.get_subscribers(), simulation.get_memory_nodes());
  const uint64_t trim_slot = get_node(0).get_metric("trim_slot");
  const uint64_t served_bytes = sum_node_metric("served_history_bytes_total");
  EXPECT_LT(get_next_slot(), trim_slot);
  simulation.get_subscriber(0).resume();
  ASSERT_TRUE(simulation.wait_until([&] { return get_next_slot() > trim_slot; }));
  EXPECT_GT(sum_node_metric("served_history_bytes_total"), served_bytes);
}

TEST_F(MemoryScenario, SubscriberWhoseWatchIsOvertakenByTrimsGetsTheHistory) {
  simulation.get_subscriber(0).pause();
  run_load(5s, {.max_payload_bytes = 2 * kKiB});
  EXPECT_GT(sum_node_metric("overtaken_watches_total"), 0);
  simulation.get_subscriber(0).resume();
}

TEST_F(MemoryScenario, SubscriberBehindRetentionGetsAnError) {
  SubscriberProcess& subscriber = simulation.get_subscriber(0);
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{0, 10s}});
  // The checker learns the removed slots from this second subscriber.
  simulation.add_subscriber();
  subscriber.pause();
  run_load(15s, {.max_payload_bytes = 2 * kKiB});
  subscriber.resume();
  ASSERT_TRUE(simulation.wait_until([&] { return subscriber.get_error().has_value(); }));
  EXPECT_THAT(subscriber.get_error(),
              testing::Optional(testing::Field(&Error::code, ErrorCode::kOutOfRetention)));
  EXPECT_LE(subscriber.get_next_slot(), get_node(0).get_metric("retention_slot"));
  promise_options.first_retained_slot = get_node(0).get_metric("trim_slot");
}

// A node that took stale sectors for damage would rejoin, and five such nodes would never vote.
TEST_F(MemoryScenario, PowerCutsOfTheSiteInRecycledSegmentsLoseNoOrder) {
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{.max_bytes = kMiB}});
  simulation.start_load({.max_payload_bytes = 4 * kKiB, .read_percent = 0});
  for (int cut_count = 0; cut_count < 3; ++cut_count) {
    // A node keeps five segments ahead of its log.
    ASSERT_TRUE(simulation.wait_until(
        [&] { return get_node(0).get_metric("storage_recycled_segments_total") >= 8; }, 60s));
    for (Process* node : simulation.get_memory_nodes()) {
      node->cut_power();
    }
    simulation.heal();
    simulation.end_outage();
    if (!wait_until_healthy(5)) {
      break;
    }
    for (size_t index = 0; index < 5; ++index) {
      EXPECT_FALSE(get_node(index).get_store().has_found_damage());
    }
  }
  simulation.stop_load();
  simulation.run_for(1s);
  promise_options.first_retained_slot = get_node(0).get_metric("trim_slot");
}

TEST_F(MemoryScenario, NodeWithAnOldCheckpointHangsNoSubscriber) {
  simulation.add_scripted_peer(kOperatorPrincipal)
      .send_to(simulation.get_memory_nodes(),
               memory::OperatorRequest{memory::RetentionRule{.max_bytes = 512 * kKiB}});
  run_load(1s);
  Network& network = simulation.get_network();
  network.disconnect_groups(simulation.get_memory_nodes({0}), simulation.get_memory_nodes());
  network.disconnect_groups(simulation.get_memory_nodes({0}), simulation.get_replicas());
  run_load(3s, {.max_payload_bytes = 2 * kKiB, .read_percent = 0});
  simulation.stop_load();
  const uint64_t removed_slot = get_node(0).get_metric("trim_slot") + 10;
  const uint64_t retained_slot = get_node(1).get_metric("trim_slot");
  EXPECT_GT(get_node(1).get_metric("retention_slot"), removed_slot);
  // Each reader's first request times out.
  std::set<const Process*> readers;
  network.set_frame_filter([&](Process& sender, Process& /*receiver*/, ByteView frame) {
    return frame[0] == memory::CheckpointRequest::kType && readers.insert(&sender).second
               ? FrameAction::kHold
               : FrameAction::kDeliver;
  });
  for (int attempt = 0; attempt < 10; ++attempt) {
    SubscriberProcess& late = simulation.add_subscriber(removed_slot);
    SubscriberProcess& current = simulation.add_subscriber(retained_slot);
    EXPECT_TRUE(simulation.wait_until(
        [&] { return late.get_error() && current.get_next_slot() > retained_slot; }));
  }
  network.set_frame_filter({});
  simulation.heal();
  promise_options.first_retained_slot = retained_slot;
}

TEST_F(MemoryScenario, EachNodeHangsInTurnWithoutALeaderChange) {
  const uint64_t term = simulation.get_epoch().term;
  run_load(2s);
  const uint64_t expected_slot_count = get_next_slot();
  for (Process* node : simulation.get_memory_nodes()) {
    const uint64_t first_slot = get_next_slot();
    node->pause();
    simulation.run_for(2s);
    EXPECT_GT(get_next_slot() - first_slot, expected_slot_count * 8 / 10);
    node->resume();
  }
  simulation.run_for(1s);
  ASSERT_TRUE(wait_until_healthy(5));
  EXPECT_EQ(simulation.get_epoch().term, term);
  for (const Process* process : simulation.get_network().get_processes()) {
    EXPECT_LT(process->get_peak_backlog_bytes(), kMiB) << process->get_name();
  }
}

}  // namespace
}  // namespace fenceline::simulation
