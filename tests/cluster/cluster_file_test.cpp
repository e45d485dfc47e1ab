// Hosts whose cluster files differ: moved replicas, and another durability.
#include <gmock/gmock.h>

#include "command_fixture.h"
#include "config/cluster_directory.h"

namespace fenceline {
namespace {

using testing::HasSubstr;

class ClusterFileTest : public CommandTest {
 protected:
  // Runs an admin command on the operator's copy of the directory, which no other process reads.
  void run_on_operator_copy(Arguments arguments) {
    if (!std::filesystem::exists(get_operator_directory() / "keys")) {
      require_value(config::save_config(get_operator_directory(), get_cluster().get_config()));
      require_value(harness::replace_directory(get_cluster().get_directory() / "keys",
                                               get_operator_directory() / "keys"));
      std::filesystem::create_directory_symlink("../data", get_operator_directory() / "data");
    }
    arguments.insert(arguments.begin(), {harness::get_program_path("fenceline"), "admin",
                                         "--cluster", get_operator_directory()});
    const harness::CommandResult result = require_value(harness::run_command(arguments));
    ASSERT_EQ(result.exit_code, 0) << result.error_output;
  }

  void start_from(Principal node, const std::filesystem::path& directory) {
    harness::ProcessOptions options = get_cluster().get_process_options(node);
    std::ranges::replace(options.arguments, get_cluster().get_directory().string(),
                         directory.string());
    require_value(get_cluster().start_node(node, options));
  }

  std::filesystem::path get_operator_directory() {
    return get_cluster().get_directory() / "operator";
  }
};

TEST_F(ClusterFileTest, FourMovedReplicasReachProcessesThatHaveTheOldFile) {
  start_cluster();
  start_load();
  const Principal survivor = find_follower();
  std::vector<Principal> lost_replicas = list_nodes(Role::kReplica);
  std::erase(lost_replicas, survivor);
  expect_service(bench::ServiceExpectation::kOptional);
  get_cluster().kill_nodes(lost_replicas);

  // Each bundle lacks the later moves.
  for (const Principal replica : lost_replicas) {
    const std::string host = fmt::format("127.0.0.2{}", replica.index);
    run_on_operator_copy({"move-replica", "--id", std::to_string(replica.index), "--host", host});
    start_from(replica, get_operator_directory() / "bundles" / host);
  }
  expect_service(bench::ServiceExpectation::kRequired);
  wait_for_progress();

  // The clients now depend on the new addresses alone.
  get_cluster().kill_nodes({survivor});
  wait_for_progress();
  // The survivor restarts with the old file, and is needed for a quorum.
  require_value(get_cluster().start_node(survivor));
  wait_for_metric(survivor, "committing", 1);
  get_cluster().kill_nodes({lost_replicas[2], lost_replicas[3]});
  wait_for_progress();
  finish_load();
  EXPECT_THAT(submit_lines(0, "from a new process\n"), HasSubstr("slot"));
}

TEST_F(ClusterFileTest, NodeJoinsOnlyWithTheDurabilityOfItsPeers) {
  start_cluster();
  run_on_operator_copy({"set-durability", "memory"});
  const Principal node = harness::make_memory_node(0);
  start_from(node, get_operator_directory());
  ASSERT_TRUE(harness::wait_until([&] {
    return get_cluster().read_log(node).find(R"(durability = "disk")") != std::string::npos;
  }));
  submit_lines(0, "on four disks\n");
  EXPECT_EQ(query_metric(find_leader(), "active_memory_nodes"), 4);
  EXPECT_THAT(run_successfully({"status"}), HasSubstr(R"(durability = "memory")"));

  get_cluster().kill_nodes(get_cluster().get_config().list_nodes());
  for (const Principal other : get_cluster().get_config().list_nodes()) {
    start_from(other, get_operator_directory());
  }
  EXPECT_EQ(Json::parse(submit_lines(0, "in memory\n"))["slot"], 2);
}

}  // namespace
}  // namespace fenceline
