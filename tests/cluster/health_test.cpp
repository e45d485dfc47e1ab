// What an operator sees through `status`, /health, /metrics and the nodes' logs.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <gmock/gmock.h>

#include "base/version.h"
#include "command_fixture.h"
#include "config/cluster_directory.h"
#include "config/config_signatures.h"
#include "harness/http.h"
#include "net/socket.h"
#include "net/status_query.h"
#include "session/client_protocol.h"

namespace fenceline {
namespace {

using harness::wait_until;
using testing::HasSubstr;

constexpr Principal kMemoryNode{Role::kMemoryNode, 0};
constexpr Principal kReplica{Role::kReplica, 0};

class HealthTest : public CommandTest {
 protected:
  wire::Address get_metrics_address(Principal node) {
    const config::NodeConfig& config = get_cluster().get_config().get_node(node);
    return {config.host, config.metrics_port};
  }

  harness::HttpResponse fetch_page(Principal node, const std::string& path) {
    return harness::fetch_page(get_metrics_address(node), path);
  }

  FileDescriptor connect_to_metrics_port() {
    return require_value(
        net::start_connect(get_metrics_address(kMemoryNode), net::LinkClass::kClient));
  }

  bool wait_for_log(Principal node, std::string_view text) {
    return wait_until([&] { return get_cluster().read_log(node).find(text) != std::string::npos; });
  }

  bool wait_for_sample(Principal node, const std::string& sample) {
    return wait_until([&] {
      return fetch_page(node, "/metrics").body.find("\nfenceline_" + sample + "\n") !=
             std::string::npos;
    });
  }

  std::filesystem::path get_data_directory() {
    return config::get_data_directory(get_cluster().get_directory(), {kMemoryNode.index});
  }

  void expect_disk_fault(const std::string& state) {
    ASSERT_TRUE(wait_until([&] { return read_status()["memory_nodes"][0]["state"] == state; }));
    EXPECT_EQ(read_status()["tolerable_failures"]["memory_nodes"], 1);
    EXPECT_EQ(fetch_page(kMemoryNode, "/health").status, 503);
    EXPECT_TRUE(wait_for_sample(kMemoryNode, "healthy 0"));
    EXPECT_TRUE(wait_for_sample(kReplica, "tolerable_failures{role=\"memory\"} 1"));
    EXPECT_TRUE(wait_for_log(kMemoryNode, "error: not committing, state " + state));
  }

  void expect_not_committing(const std::vector<Principal>& nodes) {
    for (const Principal node : nodes) {
      ASSERT_TRUE(wait_for_sample(node, "committing 0")) << to_string(node);
      EXPECT_EQ(fetch_page(node, "/health").status, 503);
      EXPECT_TRUE(wait_for_log(node, "warning: not committing"));
    }
    EXPECT_EQ(read_status()["committing"], false);
  }
};

TEST_F(HealthTest, DeletedDataDirectoryIsAFaultEverywhere) {
  start_cluster();
  std::filesystem::remove_all(get_data_directory());
  ASSERT_NO_FATAL_FAILURE(expect_disk_fault("disk_failed"));
  EXPECT_TRUE(wait_for_log(kMemoryNode, "No such file or directory"));
}

TEST_F(HealthTest, HungDiskIsAFaultEverywhere) {
  start_cluster({.cluster = {.durability = config::Durability::kMemory}});
  // Opening a FIFO blocks until its other end is opened.
  const std::filesystem::path fifo_path = get_data_directory() / "fifo";
  ASSERT_EQ(::mkfifo(fifo_path.c_str(), 0600), 0);
  std::filesystem::rename(fifo_path, get_data_directory() / "0000000000.seg");
  expect_disk_fault("disk_hung");
}

TEST_F(HealthTest, NoNodeCommitsWithThreeFollowersKilled) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  const std::vector<Principal> survivors = {find_leader(), find_follower(4), kMemoryNode};
  get_cluster().kill_nodes({find_follower(1), find_follower(2), find_follower(3)});
  ASSERT_NO_FATAL_FAILURE(expect_not_committing(survivors));

  require_value(get_cluster().start_all_nodes());
  for (const Principal node : survivors) {
    EXPECT_TRUE(wait_until([&] { return fetch_page(node, "/health").status == 200; }));
  }
}

TEST_F(HealthTest, PausedFollowersCountAsFailedThoughTheirLinksStayOpen) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  const Principal leader = find_leader();
  const std::array followers = {find_follower(1), find_follower(2), find_follower(3)};
  get_cluster().pause_node(followers[0]);
  ASSERT_TRUE(wait_for_sample(leader, "tolerable_failures{role=\"replica\"} 1"));
  get_cluster().pause_node(followers[1]);
  get_cluster().pause_node(followers[2]);
  expect_not_committing({leader, kMemoryNode});
}

// An interrupted `replace-replica` has reached the replicas, but not the memory nodes.
TEST_F(HealthTest, ReplicaWhoseKeyTheLogHasReplacedDoesNotCount) {
  start_cluster();
  const config::ClusterConfig& config = get_cluster().get_config();
  const crypto::PrivateKey operator_key =
      require_value(config::load_key(get_cluster().get_directory(), kOperatorPrincipal));
  const config::RegistryChange change{
      1, config::make_replacement(config, kReplica, crypto::PrivateKey::generate().get_public_key(),
                                  operator_key)};
  std::ignore = net::query_nodes(config, operator_key,
                                 {list_nodes(Role::kReplica),
                                  wire::encode_message(session::RegistryChangeRequest{
                                      config::sign_statement(change, config.id, operator_key)}),
                                  session::OperatorReply::kType, harness::kDefaultTimeout});
  ASSERT_TRUE(wait_until([&] { return read_status()["replicas"][0]["state"] == "replaced"; }));
  EXPECT_LE(read_status()["tolerable_failures"]["replicas"], 1);
  EXPECT_TRUE(wait_until([&] { return fetch_page(kReplica, "/health").status == 503; }));
  EXPECT_TRUE(wait_for_sample({Role::kReplica, 1}, "tolerable_failures{role=\"replica\"} 1"));
}

TEST_F(HealthTest, HaltAndSuspensionsAreShown) {
  start_cluster();
  EXPECT_THAT(run_successfully({"status"}), testing::Not(HasSubstr("Suspended")));
  run_successfully({"admin", "suspend-client", "--client", "1"});
  ASSERT_TRUE(wait_until([&] { return read_status()["suspended_clients"] == 1; }));
  EXPECT_EQ(read_status()["halted"], false);
  run_successfully({"admin", "suspend-client", "--all", "--except", "0"});
  ASSERT_TRUE(wait_until([&] { return read_status()["halted"] == true; }));
  EXPECT_TRUE(
      wait_until([&] { return run_successfully({"status"}).find("HALTED") != std::string::npos; }));
  run_successfully({"admin", "resume-client", "--all"});
  EXPECT_TRUE(wait_until([&] {
    const Json status = read_status();
    return status["halted"] == false && status["suspended_clients"] == 0;
  }));
}

TEST_F(HealthTest, AcceptLossIsNamedOnlyOnceNoMajorityOfDisksCanReturn) {
  start_cluster();
  get_cluster().kill_nodes(
      {{Role::kMemoryNode, 2}, {Role::kMemoryNode, 3}, {Role::kMemoryNode, 4}});
  for (const uint32_t index : {2, 3, 4}) {
    EXPECT_EQ(read_status()["required_command"], nullptr);
    require_value(get_cluster().erase_disk({index}));
    require_value(get_cluster().start_node({Role::kMemoryNode, index}));
    ASSERT_TRUE(wait_until(
        [&] { return read_status()["memory_nodes"][index].value("store_lost", false); }));
  }
  EXPECT_TRUE(wait_until(
      [&] { return read_status()["required_command"] == "fenceline admin accept-loss"; }));
  EXPECT_THAT(run_successfully({"status"}), HasSubstr("DISK EMPTY"));
}

TEST_F(HealthTest, MetricsPassPromtool) {
  start_cluster();
  for (const Principal node : {find_leader(), find_follower(), kMemoryNode}) {
    const harness::HttpResponse response = fetch_page(node, "/metrics");
    ASSERT_EQ(response.status, 200);
    const harness::CommandResult result =
        require_value(harness::run_command({"promtool", "check", "metrics"}, response.body));
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
  }
}

TEST_F(HealthTest, VersionAndDiskSpaceAreReported) {
  start_cluster();
  const Json status = read_status();
  ASSERT_EQ(status["replicas"][0].value("version", ""), get_version());
  EXPECT_THAT(run_successfully({"status"}), HasSubstr(get_version()));
  EXPECT_TRUE(wait_for_log(kReplica, "fenceline " + get_version()));
  EXPECT_TRUE(wait_for_sample(kMemoryNode, "build_info{version=\"" + get_version() + "\"} 1"));
  EXPECT_EQ(status["memory_nodes"][0]["disk_capacity_bytes"],
            std::filesystem::space(get_data_directory()).capacity);
}

TEST_F(HealthTest, OperatorCommandsAreLogged) {
  start_cluster();
  run_successfully({"admin", "revoke-client", "--client", "3"});
  ASSERT_TRUE(wait_for_log(kReplica, "operator command applied: revoke-client client-3"));
  run_successfully({"admin", "set-retention", "--max-bytes", "500000000000"});
  EXPECT_TRUE(wait_for_log(kMemoryNode, "applied: set-retention --max-bytes 500000000000"));
  const Principal follower = find_follower();
  run_successfully({"admin", "transfer-leadership", "--to", std::to_string(follower.index)});
  EXPECT_TRUE(wait_for_log(follower, "transfer-leadership to " + to_string(follower)));
}

// The leader and f followers suffice to end the term. Any other follower can learn of the new term
// before the resignation.
TEST_F(HealthTest, RollingRestartCountsAsTransfers) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  for (int restart_index = 0; restart_index < 3; ++restart_index) {
    const Principal leader = find_leader();
    std::vector<Principal> followers = list_nodes(Role::kReplica);
    std::erase(followers, leader);
    const auto count_changes = [&](std::string_view cause) {
      uint64_t count = 0;
      for (const Principal follower : followers) {
        count += query_metric(follower, "leader_changes_total", cause);
      }
      return count;
    };
    const uint64_t initial_count = count_changes({});
    const uint64_t initial_transfer_count = count_changes("transfer");
    const uint64_t initial_joined_count = count_changes("joined");
    require_value(get_cluster().stop_node(leader));
    ASSERT_TRUE(wait_until([&] { return count_changes({}) >= initial_count + followers.size(); }));
    const uint64_t transfer_count = count_changes("transfer") - initial_transfer_count;
    EXPECT_GE(transfer_count, get_cluster().get_config().max_byzantine_replicas);
    EXPECT_EQ(transfer_count + count_changes("joined") - initial_joined_count, followers.size());
    require_value(get_cluster().start_all_nodes());
  }
}

TEST_F(HealthTest, EndlessRequestLineIsCutOff) {
  start_cluster();
  const FileDescriptor socket = connect_to_metrics_port();
  ASSERT_EQ(::fcntl(socket.get(), F_SETFL, 0), 0);
  const std::string chunk = "GET /" + std::string(kMiB, 'a');
  size_t chunk_count = 0;
  while (chunk_count < 64 && ::send(socket.get(), chunk.data(), chunk.size(), MSG_NOSIGNAL) > 0) {
    ++chunk_count;
  }
  EXPECT_LT(chunk_count, 64);
  EXPECT_EQ(fetch_page(kMemoryNode, "/metrics").status, 200);
  EXPECT_EQ(fetch_page(kMemoryNode, "/cluster.toml").status, 404);
}

TEST_F(HealthTest, IdleConnectionsHoldFewDescriptors) {
  start_cluster();
  const harness::Process& process = *get_cluster().find_process(kMemoryNode);
  const size_t descriptor_limit = process.count_descriptors() + 32;
  std::vector<FileDescriptor> sockets;
  EXPECT_TRUE(wait_until([&] {
    sockets.push_back(connect_to_metrics_port());
    return sockets.size() == 200;
  }));
  ASSERT_LT(process.count_descriptors(), descriptor_limit);
  sockets.clear();
  EXPECT_EQ(fetch_page(kMemoryNode, "/metrics").status, 200);
}

}  // namespace
}  // namespace fenceline
