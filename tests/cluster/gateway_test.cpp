// Runs the scenarios of tests/gateway, which use the npm package `soupbintcp` and tshark.
#include "fenceline/client.h"
#include "gateway/logins.h"
#include "restore_fixture.h"

namespace fenceline {
namespace {

class GatewayTest : public RestoreTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    start_cluster();
    require_value(gateway::write_initial_logins(get_cluster().get_directory(), 2));
  }
  void run_scenario(const char* name);

  // At the start of the last scenario.
  Principal leader;
};

void GatewayTest::run_scenario(const char* name) {
  leader = find_leader();
  Json description = {{"program", harness::get_program_path("fenceline")},
                      {"directory", get_cluster().get_directory().string()},
                      {"leaderPid", get_cluster().find_process(leader)->get_pid()}};
  for (uint16_t index = 0; index < 4; ++index) {
    description["ports"].push_back(get_cluster().get_spare_port(index));
  }
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    description["memoryPids"].push_back(get_cluster().find_process(node)->get_pid());
  }
  const harness::CommandResult result = require_value(
      harness::run_command({"node", FENCELINE_SOURCE_DIRECTORY "/tests/gateway/scenarios.js",
                            description.dump(), name}));
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
}

TEST_F(GatewayTest, RefusedOrderKeepsItsSequenceNumber) {
  Poller poller = require_value(Poller::create());
  const Cluster cluster = require_value(Cluster::load(get_cluster().get_directory()));
  Client client = require_value(Client::connect(poller, cluster, 1, {}));
  require_value(client.submit("first"));
  require_value(client.submit("refused", Duration::zero()));
  require_value(client.submit("third"));
  ASSERT_TRUE(
      poller.poll_until([&] { return client.get_pending_count() == 0; }, harness::kDefaultTimeout));
  run_scenario("replayRefusedOrder");
}

TEST_F(GatewayTest, FeedResumesOnlyWithinTheKeptHistory) {
  trade_across_backup();
  restore_memory_nodes();
  accept_loss();
  submit_lines(0, "new 3\nnew 4\nnew 5\n");
  run_scenario("resumeFeedOnlyWithinKeptHistory");
}

TEST_F(GatewayTest, SequenceNumbersSurviveAKeyReplacement) {
  run_scenario("sendThreeOrders");
  const harness::CommandResult result = require_value(
      get_cluster().run_cli({"admin", "add-client", "--client", "1", "--replace-key"}));
  ASSERT_EQ(result.exit_code, 0) << result.error_output;
  run_scenario("continueAfterThreeOrders");
}

TEST_F(GatewayTest, SequenceNumbersSurviveALibraryClientThatDoesNotResume) {
  run_scenario("sendThreeOrders");
  Poller poller = require_value(Poller::create());
  const Cluster cluster = require_value(Cluster::load(get_cluster().get_directory()));
  Client client = require_value(Client::connect(poller, cluster, 1, {}));
  require_value(client.submit("library"));
  ASSERT_TRUE(
      poller.poll_until([&] { return client.get_pending_count() == 0; }, harness::kDefaultTimeout));
  run_scenario("continueAfterThreeOrders");
}

TEST_P(GatewayTest, Passes) {
  run_scenario(GetParam());
  // The fixture reports a process that a scenario killed as a crash.
  get_cluster().kill_nodes({leader});
}

INSTANTIATE_TEST_SUITE_P(Scenario, GatewayTest,
                         testing::Values("surviveLeaderKillAndGatewayRestart",
                                         "acceptSplitVersion4LoginAndRareHeartbeats",
                                         "sendHeartbeatsDuringOutage",
                                         "preferNewestLoginAndDropAbandonedOnes",
                                         "nameTheCauseOfEachRejection", "satisfyTsharkDissector"),
                         [](const auto& scenario) { return scenario.param; });

}  // namespace
}  // namespace fenceline
