// Runs the scenarios of tests/gateway, which use the npm package `soupbintcp` and tshark.
#include "fenceline/client.h"
#include "gateway/logins.h"
#include "restore_fixture.h"

namespace fenceline {
namespace {

class GatewayTest : public RestoreTest, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override { start_cluster_with_logins({}); }
  void start_cluster_with_logins(const config::Tuning& tuning) {
    start_cluster({.cluster = {.tuning = tuning}});
    require_value(gateway::write_initial_logins(get_cluster().get_directory(), 16));
  }
  // Returns the leader at the scenario's start.
  Principal run_scenario(const char* name);
};

class GatewayRetentionTest : public GatewayTest {
 protected:
  void SetUp() override {
    start_cluster_with_logins({.max_batch_bytes = 64 * kKiB,
                               .checkpoint_interval_bytes = 32 * kKiB,
                               .segment_bytes = 512 * kKiB});
    require_value(get_cluster().set_retention(2 * kMiB));
  }
};

Principal GatewayTest::run_scenario(const char* name) {
  const Principal leader = find_leader();
  Json description = {{"program", harness::get_program_path("fenceline")},
                      {"engineProgram", harness::get_program_path("matching-engine")},
                      {"directory", get_cluster().get_directory().string()},
                      {"leaderPid", get_cluster().find_process(leader)->get_pid()}};
  for (uint16_t index = 0; index < 5; ++index) {
    description["ports"].push_back(get_cluster().get_spare_port(index));
  }
  for (const Principal node : list_nodes(Role::kMemoryNode)) {
    description["memoryPids"].push_back(get_cluster().find_process(node)->get_pid());
  }
  const harness::CommandResult result = require_value(
      harness::run_command({"node", FENCELINE_SOURCE_DIRECTORY "/tests/gateway/run_scenario.js",
                            description.dump(), name}));
  EXPECT_EQ(result.exit_code, 0) << result.error_output;
  return leader;
}

TEST_F(GatewayTest, OrdersSurviveALeaderKillAndAGatewayRestart) {
  const Principal leader = run_scenario("surviveLeaderKillAndGatewayRestart");
  // The fixture would report the killed process as a crash.
  get_cluster().kill_nodes({leader});
}

TEST_F(GatewayTest, LiveSessionSurvivesAFailover) {
  get_cluster().kill_nodes({run_scenario("keepLiveSessionThroughFailover")});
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

TEST_F(GatewayTest, IndexOfAnAbandonedHistoryIsRebuilt) {
  run_scenario("indexOrdersAcrossBackup");
  restore_memory_nodes();
  accept_loss();
  submit_lines(0, "new 2\nnew 3\n");
  run_scenario("rebuildIndexOfAbandonedHistory");
}

TEST_F(GatewayRetentionTest, IndexSurvivesRetentionOfAnIdleLog) {
  require_value(get_cluster().set_retention(1));
  run_scenario("keepIndexWhenRetentionReachesTheEndOfAnIdleLog");
}

TEST_P(GatewayTest, Passes) { run_scenario(GetParam()); }
TEST_P(GatewayRetentionTest, Passes) { run_scenario(GetParam()); }

std::string get_scenario_name(const testing::TestParamInfo<const char*>& scenario) {
  return scenario.param;
}

INSTANTIATE_TEST_SUITE_P(Scenario, GatewayRetentionTest,
                         testing::Values("reportTruncatedHistoryAndKeepNumbers",
                                         "keepMessageNumbersBeyondRetentionOrRefuse"),
                         get_scenario_name);

INSTANTIATE_TEST_SUITE_P(
    Scenario, GatewayTest,
    testing::Values(
        "acceptSplitVersion4LoginAndRareHeartbeats", "sendHeartbeatsDuringOutage",
        "preferNewestLoginAndDropAbandonedOnes", "nameTheCauseOfEachRejection",
        "satisfyTsharkDissector", "rejectLoginsDuringOutageAndWhenRevoked",
        "startBeyondTheEndAtTheNextMessage", "closeSessionsBeforeExitOnSigterm",
        "expireOnlyTheSessionsOfKilledGateway", "refuseUnsentOrdersAndCloseAfterDisconnectInOutage",
        "closeSilentMemberAfterRequestedHeartbeatTimeout",
        "deliverFillsOnceAcrossEngineTakeoverAndGatewayRestart",
        "deliverOnlyOwnMessagesOfConfiguredEngines", "resendExactlyOnceOnCombinedStream",
        "commitOrdersDuringUnfinishedReplay", "replayFromReplicasWhileIndexLags",
        "tradeAndReplayWithoutStreamKey", "continueStoredIndexAndRebuildDamagedOne",
        "addAndRemoveMembersWithoutRestart", "exportValidMetricsAndFollowOutageInHealth",
        "throttleWrongPasswords", "throttleWrongPasswordsOfOneRound",
        "limitConcurrentPasswordGuesses", "useOneDescriptorPerMember", "keepLocalPathsInTheLog",
        "replayTenMembersAndAnswerTheirNewOrders", "tradeDuringFourUnfinishedFeedReplays",
        "runCommandsOfUnitFileAndLogEachConnection", "attributeDelayToPausedGateway",
        "serveStockClientThroughOpensslWithBothTlsVersions",
        "reloadCertificateWithoutEndingConnections", "nameTheInvalidTlsFile",
        "closePeersWithAnotherProtocol", "rejectEarlyOrderInPartialTlsRecord",
        "answerOrdersBeforeCloseNotify"),
    get_scenario_name);

}  // namespace
}  // namespace fenceline
