// Partitions and delayed writes between real processes under load.
#include "cluster_fixture.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using enum bench::ServiceExpectation;
using harness::make_memory_node;
using harness::make_replica;
using harness::ProxyScope;

using NetworkFaultsTest = ClusterTest;

TEST_F(NetworkFaultsTest, MajorityPartitionAcknowledgesNothingAndResumesAfterHealing) {
  start_cluster({.proxy_scope = ProxyScope::kAllPorts});
  start_load();
  get_network().partition_nodes({make_replica(0), make_replica(1), make_memory_node(0),
                                 make_memory_node(1), make_memory_node(2)});
  expect_service(kImpossible);
  std::this_thread::sleep_for(is_peak_run() ? 60s : 3s);
  expect_service(kRequired);
  get_network().heal_links();
  wait_for_progress();
  finish_load();
}

TEST_F(NetworkFaultsTest, LeaderThatHearsNoMemoryNodeIsDeposed) {
  start_cluster({.proxy_scope = ProxyScope::kNodePorts});
  start_load();
  const Principal leader = find_leader();
  get_network().cut_links(list_nodes(Role::kMemoryNode), {leader});
  wait_for_other_leader(leader);
  wait_for_progress();
  finish_load();
}

// Each set of cuts lasts 1 ms to 2 s, so it can interrupt an abort or an opening, or start one.
TEST_F(NetworkFaultsTest, ServiceResumesAfterRandomOneWayCuts) {
  start_cluster({.proxy_scope = ProxyScope::kNodePorts});
  start_load();
  const uint64_t term = query_metric(make_memory_node(0), "term");
  const std::vector<Principal> nodes = get_cluster().get_config().list_nodes();
  bench::RandomStream random(1);
  expect_service(kOptional);
  const auto has_new_term = [&] { return query_metric(make_memory_node(0), "term") > term; };
  for (int step = 0; step < 60 || !has_new_term(); ++step) {
    get_network().heal_links();
    for (uint64_t cut_count = random.draw_integer() % 150; cut_count > 0; --cut_count) {
      const Principal sender = nodes[random.draw_integer() % nodes.size()];
      get_network().cut_link(sender, nodes[random.draw_integer() % nodes.size()]);
    }
    // Once the timeouts have grown, random cuts alone rarely end a term.
    if (step >= 60) {
      for (const Principal node : list_nodes(Role::kMemoryNode)) {
        get_network().cut_link(to_principal(get_cluster().get_config().get_leader(term)), node);
      }
    }
    std::this_thread::sleep_for(1ms * (1 << random.draw_integer() % 12));
  }
  expect_service(kRequired);
  get_network().heal_links();
  wait_for_progress();

  finish_load();
}

TEST_F(NetworkFaultsTest, NodeWithLostDiskFormsNoQuorumWithTwoStaleNodes) {
  const std::vector<Principal> hidden_nodes = {make_memory_node(0), make_memory_node(1)};
  const MemoryNodeId restarted_id{2};
  const Principal restarted_node = to_principal(restarted_id);
  const std::vector<Principal> stale_nodes = {make_memory_node(3), make_memory_node(4)};
  for (const bool is_disk_empty : {true, false}) {
    start_cluster({.proxy_scope = ProxyScope::kNodePorts});
    require_value(get_cluster().snapshot_disk(restarted_id));
    start_load();
    get_cluster().kill_nodes(stale_nodes);
    wait_for_progress();

    get_network().partition_nodes(hidden_nodes);
    expect_service(kImpossible);
    get_cluster().kill_nodes({restarted_node});
    require_value(is_disk_empty ? get_cluster().erase_disk(restarted_id)
                                : get_cluster().restore_disk(restarted_id));
    for (const Principal node : {stale_nodes[0], stale_nodes[1], restarted_node}) {
      require_value(get_cluster().start_node(node));
    }
    // Each stale node reaches only one intact peer, so it needs the command.
    for (const Principal node : {stale_nodes[0], stale_nodes[1], restarted_node}) {
      wait_for_metric(node, "waiting", 1);
    }
    require_value(get_cluster().run_cli({"admin", "vote-from-disk"}, ""));
    for (const Principal node : stale_nodes) {
      wait_for_metric(node, "voting", 1);
    }
    std::this_thread::sleep_for(2s);
    EXPECT_EQ(query_metric(restarted_node, "voting"), 0);

    expect_service(kRequired);
    get_network().heal_links();
    wait_for_progress();
    wait_for_metric(restarted_node, "healthy", 1);
    finish_load();
  }
}

TEST_F(NetworkFaultsTest, OldWritesAreRefusedWhenSameReplicaLeadsAgain) {
  start_cluster(
      {.cluster = {.tuning = make_stable_tuning()}, .proxy_scope = ProxyScope::kNodePorts});
  start_load();
  const Principal leader = find_leader();
  const Principal memory_node = make_memory_node(0);
  get_network().cut_link(leader, memory_node);
  wait_for_progress();
  do {
    get_cluster().kill_nodes({find_leader()});
    wait_for_progress();
    require_value(get_cluster().start_all_nodes());
  } while (find_leader() != leader);
  wait_for_metric(memory_node, "term", query_metric(leader, "term"));

  const uint64_t fenced_count = query_metric(memory_node, "fenced_writes_total");
  get_network().heal_links();
  wait_for_metric(memory_node, "fenced_writes_total", fenced_count + 1);
  wait_for_progress();
  finish_load();
}

}  // namespace
}  // namespace fenceline
