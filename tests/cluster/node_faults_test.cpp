// Crashes, pauses and restarts of real processes under load.
#include <fcntl.h>
#include <sys/stat.h>

#include "cluster_fixture.h"
#include "config/cluster_directory.h"

namespace fenceline {
namespace {

using namespace std::chrono_literals;
using enum bench::ServiceExpectation;
using harness::make_memory_node;
using NodeFaultsTest = ClusterTest;

constexpr uint64_t kMaxResidentBytes = 1024 * kMiB;

TEST_F(NodeFaultsTest, EachNodeHangsInTurn) {
  start_cluster();
  start_load();
  for (const Principal node : get_cluster().get_config().list_nodes()) {
    SCOPED_TRACE(to_string(node));
    get_cluster().pause_node(node);
    wait_for_progress();
    get_cluster().resume_node(node);
    wait_for_metric(node, "committing", 1);
  }
  finish_load();
  for (const Principal node : get_cluster().get_config().list_nodes()) {
    EXPECT_LT(query_metric(node, "peak_resident_bytes"), kMaxResidentBytes) << to_string(node);
  }
}

TEST_F(NodeFaultsTest, ReplicaPausedAcrossTrimsRejoinsWithoutLeaderChange) {
  harness::LocalClusterOptions options{.cluster = {.tuning = make_stable_tuning()}};
  if (!is_peak_run()) {
    options.cluster.tuning.checkpoint_interval_bytes = 32 * kKiB;
  }
  start_cluster(options);
  start_load();
  const Principal leader = find_leader();
  const Principal follower = find_follower();
  const uint64_t term = query_metric(leader, "term");

  get_cluster().pause_node(follower);
  std::this_thread::sleep_for(is_peak_run() ? 60s : 0s);
  for (int trim_count = 0; trim_count < 5; ++trim_count) {
    wait_for_trim();
  }
  get_cluster().resume_node(follower);
  wait_for_metric(follower, "last_slot", query_metric(leader, "last_slot"));
  wait_for_progress();

  EXPECT_EQ(query_metric(leader, "term"), term);
  EXPECT_LT(query_metric(follower, "peak_resident_bytes"), kMaxResidentBytes);
  finish_load();
}

TEST_F(NodeFaultsTest, SecondProcessWithLeaderIdentityBreaksNoPromise) {
  for (const uint32_t max_byzantine_replicas : {2, 0}) {
    start_cluster({.cluster = {.max_byzantine_replicas = max_byzantine_replicas}});
    start_load();
    const Principal leader = find_leader();
    config::ClusterConfig config = get_cluster().get_config();
    config::NodeConfig& node = config.get_node(leader);
    node.port = get_cluster().get_spare_port(0);
    node.client_port = get_cluster().get_spare_port(1);
    node.metrics_port = get_cluster().get_spare_port(2);
    const std::filesystem::path directory = get_cluster().get_directory() / "duplicate";
    const crypto::PrivateKey key =
        require_value(config::load_key(get_cluster().get_directory(), leader));
    require_value(config::save_config(directory, config));
    require_value(config::save_key(directory, leader, key));

    const harness::Process duplicate = require_value(
        harness::Process::start({{harness::get_program_path("fenceline"), "replica", "--cluster",
                                  directory, "--id", std::to_string(leader.index)}}));
    const harness::ClusterObserver observer(config, get_cluster().get_observer().get_key());
    ASSERT_TRUE(
        harness::wait_until([&] { return observer.query_metric(leader, "last_slot") > 0; }));
    wait_for_progress();
    finish_load();
  }
}

TEST_F(NodeFaultsTest, TwoMemoryNodeCrashesAbortToBackupUntilTheyReturn) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  start_load();
  const Principal leader = find_leader();
  wait_for_metric(leader, "fast_path", 1);
  const uint64_t backup_count = query_metric(leader, "decided_orders_total", "backup");
  get_cluster().kill_nodes({make_memory_node(1), make_memory_node(4)});
  wait_for_metric(leader, "decided_orders_total", backup_count + 100, "backup");
  EXPECT_EQ(query_metric(leader, "fast_path"), 0);

  require_value(get_cluster().start_all_nodes());
  wait_for_metric(leader, "fast_path", 1);
  finish_load();
}

TEST_F(NodeFaultsTest, CrashOnlyClusterTradesOnOneReplicaAndThreeMemoryNodes) {
  start_cluster({.cluster = {.max_byzantine_replicas = 0}});
  start_load();
  const Principal survivor = find_follower(4);
  std::vector<Principal> nodes = list_nodes(Role::kReplica);
  std::erase(nodes, survivor);
  nodes.insert(nodes.end(), {make_memory_node(0), make_memory_node(2)});
  get_cluster().kill_nodes(nodes);
  wait_for_progress();
  wait_for_metric(survivor, "is_leader", 1);
  finish_load();
}

TEST_F(NodeFaultsTest, OrdersTakeOneSlotAcrossLeaderCrashesAndRestartOfAllReplicas) {
  start_cluster();
  start_load();
  for (int crash_count = 0; crash_count < 6; ++crash_count) {
    const uint64_t trim_slot = query_metric(make_memory_node(0), "trim_slot");
    get_cluster().kill_nodes({find_leader()});
    wait_for_progress();
    wait_for_metric(make_memory_node(0), "trim_slot", trim_slot + 1);
    require_value(get_cluster().start_all_nodes());
  }
  get_cluster().kill_nodes(list_nodes(Role::kReplica));
  require_value(get_cluster().start_all_nodes());
  wait_for_progress();
  finish_load();
}

TEST_F(NodeFaultsTest, TwoReplicasAcknowledgeNothingUntilThirdReturns) {
  start_cluster();
  start_load();
  const std::vector<Principal> followers = {find_follower(1), find_follower(2), find_follower(3)};
  get_cluster().kill_nodes(followers);
  expect_service(kImpossible);
  std::this_thread::sleep_for(2s);
  expect_service(kRequired);
  require_value(get_cluster().start_node(followers.back()));
  wait_for_progress();
  finish_load();
}

TEST_F(NodeFaultsTest, ThreeMemoryNodesRebootOneAfterAnother) {
  start_cluster();
  start_load();
  expect_service(kOptional);
  for (uint32_t id = 0; id < 3; ++id) {
    get_cluster().kill_nodes({make_memory_node(id)});
    get_cluster().erase_runtime_directory({id});
    require_value(get_cluster().start_node(make_memory_node(id)));
  }
  expect_service(kRequired);
  wait_for_progress();
  for (uint32_t id = 0; id < 3; ++id) {
    wait_for_metric(make_memory_node(id), "healthy", 1);
  }
  finish_load();
}

// L3. Every opening, also that after the crash with its backlog, takes longer than these timeouts.
TEST_F(NodeFaultsTest, TimeoutsHundredTimesTooTightCauseNoElectionLoop) {
  config::Tuning tuning;
  tuning.leader_timeout /= 100;
  tuning.abort_timeout /= 100;
  tuning.ingress_timeout /= 100;
  start_cluster({.cluster = {.tuning = tuning}});
  start_load();
  get_cluster().kill_nodes({find_leader()});
  EXPECT_TRUE(harness::wait_until([this] {
    const uint64_t term = query_metric(make_memory_node(0), "term");
    wait_for_progress(make_background_workload().phases[0].orders_per_second * 2);
    return query_metric(make_memory_node(0), "term") == term;
  }));
  finish_load();
}

TEST_F(NodeFaultsTest, CommitsContinueWhileStandardErrorIsFullPipe) {
  create_cluster();
  const std::filesystem::path pipe_path = get_cluster().get_directory() / "unread";
  ASSERT_EQ(::mkfifo(pipe_path.c_str(), S_IRUSR | S_IWUSR), 0);
  const FileDescriptor pipe(::open(pipe_path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  while (::write(pipe.get(), "x", 1) == 1) {
  }
  ASSERT_EQ(errno, EAGAIN);
  for (const Principal node : get_cluster().get_config().list_nodes()) {
    harness::ProcessOptions options = get_cluster().get_process_options(node);
    options.error_path = pipe_path;
    require_value(get_cluster().start_node(node, options));
  }
  start_load();
  // Every surviving node logs the leader change or the lost links.
  get_cluster().kill_nodes({find_leader(), make_memory_node(0), make_memory_node(1)});
  wait_for_progress();
  finish_load();
}

}  // namespace
}  // namespace fenceline
