// The operator's procedures, under load.
#include <thread>

#include <gmock/gmock.h>

#include "command_fixture.h"
#include "config/cluster_directory.h"
#include "config/replaced_keys.h"

namespace fenceline {
namespace {

using harness::make_memory_node;
using harness::make_replica;
using ::testing::HasSubstr;

class AdminTest : public CommandTest {
 protected:
  void wait_for_state(Principal node, const std::set<std::string>& states) {
    const char* kind = node.role == Role::kReplica ? "replicas" : "memory_nodes";
    ASSERT_TRUE(harness::wait_until([&] {
      return states.contains(read_status().at(kind).at(node.index).at("state").get<std::string>());
    })) << to_string(node)
        << ": " << read_status();
  }

  // Moves `node` to a second loopback address while its old process keeps running.
  harness::Process replace_node(Principal node) {
    const bool is_replica = node.role == Role::kReplica;
    const std::string id = std::to_string(node.index);
    run_successfully({"admin", is_replica ? "replace-replica" : "replace-memory-node", "--id", id,
                      "--host", "127.0.0.2"});
    return require_value(harness::Process::start(
        {.arguments = {harness::get_program_path("fenceline"), is_replica ? "replica" : "memory",
                       "--cluster", get_cluster().get_directory() / "bundles/127.0.0.2", "--id",
                       id}}));
  }

  void expect_locked_out(const crypto::PrivateKey& key) {
    const harness::ClusterObserver observer(
        require_value(config::load_config(get_cluster().get_directory())), key);
    EXPECT_TRUE(harness::wait_until(
        [&] { return observer.query_metrics(observer.get_config().list_nodes()).empty(); }));
  }

  crypto::PrivateKey load_key(Principal principal) {
    return require_value(config::load_key(get_cluster().get_directory(), principal));
  }
};

TEST_F(AdminTest, TransfersLeadershipToTheNamedReplica) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  start_load();
  const Principal successor = find_follower(3);
  run_successfully({"admin", "transfer-leadership", "--to", std::to_string(successor.index)});
  wait_for_progress();
  EXPECT_EQ(find_leader(), successor);
  finish_load();
}

// The leader's timeout expires while the command waits 1 s for the leader's status.
TEST_F(AdminTest, TransferSucceedsIfATimeoutStartsItsTermFirst) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  const std::string successor = std::to_string(find_follower().index);
  get_cluster().pause_node(find_leader());
  std::this_thread::sleep_for(std::chrono::milliseconds(1400));
  EXPECT_EQ(run_successfully({"admin", "transfer-leadership", "--to", successor}),
            "replica-" + successor + " leads.\n");
}

TEST_F(AdminTest, AddsRevokesAndRekeysAClientWithoutARestart) {
  start_cluster();
  run_successfully({"admin", "add-client", "--client", "5000"});
  submit_lines(5000, "added\n");
  EXPECT_THAT(run_expecting_error({"admin", "add-client", "--client", "5000"}),
              HasSubstr("--replace-key"));
  run_successfully({"admin", "revoke-client", "--client", "5000"});
  EXPECT_THAT(run_expecting_error({"submit", "--client", "5000", "--timeout", "5"}, "revoked\n"),
              HasSubstr("key"));
  run_successfully({"admin", "add-client", "--client", "5000", "--replace-key"});
  submit_lines(5000, "rekeyed\n");
  EXPECT_EQ(run_successfully({"tail", "--no-follow"}),
            "1\tclient-5000\tadded\n2\tclient-5000\trekeyed\n");
}

TEST_F(AdminTest, MistypedClientIdentifierRevokesNobody) {
  start_cluster();
  for (const char* client : {" 011", "+010", "0x3", "3 ", "3.0", "true", ""}) {
    const harness::CommandResult result =
        require_value(get_cluster().run_cli({"admin", "revoke-client", "--client", client}));
    EXPECT_NE(result.exit_code, 0) << client << ": " << result.output;
  }
  EXPECT_THAT(run_expecting_error({"admin", "revoke-client", "--client", "9999"}),
              HasSubstr("never registered"));
  EXPECT_EQ(query_metric(find_leader(), "registry_number"), 0);
  EXPECT_EQ(run_successfully({"admin", "revoke-client", "--client", "011"}),
            "Client 11 is revoked.\n");
}

TEST_F(AdminTest, TransferToALeaderThatIsDownFails) {
  start_cluster({.cluster = {.tuning = make_stable_tuning()}});
  const std::string leader = std::to_string(find_leader().index);
  for (const Principal replica : list_nodes(Role::kReplica)) {
    get_cluster().pause_node(replica);
  }
  get_cluster().kill_nodes(list_nodes(Role::kReplica));
  EXPECT_THAT(run_expecting_error({"admin", "transfer-leadership", "--to", leader}),
              HasSubstr("is not running"));
}

TEST_F(AdminTest, ReplacedReplicaIsLockedOutAndOldHistoryStillVerifies) {
  start_cluster();
  start_load();
  const Principal node = find_leader();
  const crypto::PrivateKey old_key = load_key(node);
  const harness::Process replacement = replace_node(node);
  wait_for_state(node, {"leader", "follower"});
  expect_locked_out(old_key);
  // Every witness quorum now includes the replacement.
  get_cluster().kill_nodes(
      {make_replica((node.index + 1) % 5), make_replica((node.index + 2) % 5)});
  wait_for_progress();
  finish_load();
  run_successfully({"verify"});
}

TEST_F(AdminTest, ReplacedMemoryNodeIsLockedOutAndItsReplacementVotes) {
  start_cluster();
  start_load();
  const Principal node = make_memory_node(4);
  const crypto::PrivateKey old_key = load_key(node);
  const harness::Process replacement = replace_node(node);
  wait_for_state(node, {"healthy"});
  expect_locked_out(old_key);
  get_cluster().kill_nodes({make_memory_node(1), make_memory_node(2)});
  wait_for_progress();
  finish_load();
}

TEST_F(AdminTest, ClientWithAnOutdatedClusterFileReachesARekeyedReplica) {
  start_cluster({.cluster = {.replica_count = 3, .max_byzantine_replicas = 0}});
  get_cluster().kill_nodes({make_replica(2)});
  for (int count = 0; count < 2; ++count) {
    run_successfully({"admin", "replace-replica", "--id", "2"});
  }
  get_cluster().kill_nodes({make_replica(0), make_replica(1)});
  require_value(get_cluster().start_node(make_replica(2)));
  wait_for_state(make_replica(2), {"leader"});

  require_value(config::save_config(get_cluster().get_directory(), get_cluster().get_config()));
  submit_lines(0, "with the original file\n");
  EXPECT_TRUE(config::ReplacedKeys(get_cluster().get_directory(), get_cluster().get_config().id)
                  .contains_key(ReplicaId{2}, 0));
  submit_lines(0, "with a key that is known to be replaced\n");
}

TEST_F(AdminTest, ReplacementFromAnOutdatedClusterFileIsRefused) {
  start_cluster();
  const Arguments rekey_command = {"admin", "replace-replica", "--id", "4"};
  run_successfully(rekey_command);
  for (uint32_t index = 0; index < 4; ++index) {
    wait_for_metric(make_replica(index), "registry_number", 1);
  }
  require_value(config::save_config(get_cluster().get_directory(), get_cluster().get_config()));
  get_cluster().kill_nodes({make_replica(4)});
  EXPECT_THAT(run_expecting_error(rekey_command),
              HasSubstr("an earlier command gave replica-4 key_version 1"));
}

TEST_F(AdminTest, RollingRestartKeepsEveryPromise) {
  start_cluster();
  start_load();
  for (const Principal node : get_cluster().get_config().list_nodes()) {
    EXPECT_EQ(require_value(get_cluster().stop_node(node)), 0);
    wait_for_progress();
    require_value(get_cluster().start_node(node));
    wait_for_state(node, {"leader", "follower", "healthy"});
  }
  finish_load();
}

TEST(InitTest, BundleHoldsOnlyTheKeysOfItsHost) {
  const harness::TemporaryDirectory directory =
      require_value(harness::TemporaryDirectory::create());
  const harness::CommandResult result = require_value(harness::run_command(
      {harness::get_program_path("fenceline"), "init", directory.get_path(), "--replicas", "3",
       "--memory-nodes", "3", "--replica-hosts", "a,b,c", "--memory-hosts", "c,d,e"}));
  ASSERT_EQ(result.exit_code, 0) << result.error_output;
  std::set<std::string> names;
  for (const char* subdirectory : {"", "keys", "data"}) {
    for (const auto& entry :
         std::filesystem::directory_iterator(directory.get_path() / "bundles/c" / subdirectory)) {
      names.insert(entry.path().filename());
    }
  }
  EXPECT_EQ(names, (std::set<std::string>{"cluster.toml", "keys", "data", "memory-0",
                                          "memory-0.key", "replica-2.key"}));
}

}  // namespace
}  // namespace fenceline
