#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

using testing::HasSubstr;

class RejoinTest : public MemoryFixture {
 protected:
  // Leaves the nodes stopped.
  void format_nodes(const Nodes& nodes) {
    crash_nodes(nodes);
    for (const uint32_t node : nodes) {
      simulation::SimulatedDisk& disk = get_node(node).get_disk();
      get_node(node).cut_power();
      disk.wipe();
      ASSERT_TRUE(storage::format_store(
          disk, storage::make_store_options(get_simulation().get_config(), {node})));
    }
  }

  void expect_only_node_zero_abstains() {
    run_for(1s);
    EXPECT_TRUE(read_table(0).abstains_from(kFirstEpoch));
    EXPECT_EQ(get_node(0).get_metric("rejoins_total", "disk"), 0);
    EXPECT_EQ(sum_metric(get_nodes({1, 2, 3, 4}), "voting"), 4);
  }
};

class UnsyncedRejoinTest : public MemoryFixture {
 protected:
  UnsyncedRejoinTest() : MemoryFixture(config::Durability::kMemory) {}
};

TEST_F(RejoinTest, EmptyNodeAbstainsThroughTheHighestEpochOfItsPeers) {
  ScriptedLog log = start_log(2);
  enter_epoch({1, 1}, {0, 1, 2});
  get_node(0).restart_empty();
  run_for(1s);
  EXPECT_EQ(read_table(0).abstention_epoch, (Epoch{1, 1}));
  EXPECT_EQ(query_node<ReadReply>(0, ReadRequest{1, kFirstEpoch, 0, 1, false}).status,
            ReadStatus::kUnknown);
  enter_epoch(kFirstEpoch, {0});
  write_log(log, 0, {0});
  enter_epoch({1, 1}, {0});
  write_log(log.make_successor({1, 1}, 3), 0, {0});
  EXPECT_EQ(get_node(0).get_metric("fenced_writes_total"), 3);
  EXPECT_EQ(get_node(0).get_metric("refused_writes_total", "abstaining"), 1);
}

TEST_F(RejoinTest, NodeIsHealthyOnlyAfterACheckpointAboveItsAbstention) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 2);
  get_node(0).restart_empty();
  ASSERT_TRUE(wait_until_metric(0, "repairs_total", 2));
  const ScriptedLog next = start_successor(log, {0, 3}, 1);
  EXPECT_EQ(get_node(0).get_metric("voting"), 1);
  EXPECT_FALSE(get_node(0).is_healthy());
  trim_log(next);
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));

  crash_nodes({});
  start_nodes({0});
  EXPECT_EQ(read_history(0), next.get_history());
}

TEST_F(RejoinTest, SilentPeersAreNoReasonToVote) {
  start_log(2);
  crash_nodes({3, 4});
  reboot_nodes({0, 1});
  run_for(60s);
  EXPECT_EQ(read_table(0).voting_state, VotingState::kWaiting);
  EXPECT_TRUE(read_summary(0).epochs.empty());

  ASSERT_TRUE(run_command(0, {VoteFromDisk{}}).is_accepted);
  EXPECT_EQ(read_summary(0).epochs.at(0).log.length, 3);
}

TEST_F(RejoinTest, FourRebootedNodesVoteFromDiskAndNeedANewRound) {
  const ScriptedLog log = start_log(2);
  crash_nodes({3, 4});
  reboot_nodes({0, 1, 2});
  run_for(60s);
  EXPECT_EQ(sum_metric(get_nodes({0, 1, 2}), "waiting"), 3);
  reboot_nodes({3});
  for (uint32_t node = 0; node < 4; ++node) {
    const SummaryReply summary = read_summary(node);
    EXPECT_FALSE(summary.table.abstains_from(kFirstEpoch));
    EXPECT_TRUE(summary.table.needs_epoch_above(kFirstEpoch));
    EXPECT_EQ(summary.table.unverified_epoch, kFirstEpoch);
    EXPECT_EQ(summary.epochs.at(0).log, log.get_prefix(3));
  }
}

TEST_F(RejoinTest, NodeThatVotesFromDiskFencesTheHighestEpochOfItsPeers) {
  start_log(2);
  enter_epoch({1, 1}, {3});
  reboot_nodes({});
  EXPECT_EQ(read_table(0).unverified_epoch, (Epoch{1, 1}));
  enter_epoch({1, 1}, {0});
  EXPECT_EQ(read_table(0).grant_holder, Incarnation{});
}

TEST_F(RejoinTest, DiskStaysUnverifiedUntilACheckpointOfALaterEpoch) {
  const ScriptedLog log = start_log(2);
  reboot_nodes({});
  const ScriptedLog next = start_successor(log, {0, 3}, 1);
  crash_nodes({0});
  start_nodes({0});
  EXPECT_EQ(read_table(0).unverified_epoch, kFirstEpoch);
  EXPECT_EQ(get_node(0).get_metric("store_unverified"), 1);
  trim_log(next);
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));
  EXPECT_EQ(read_table(0).unverified_epoch, std::nullopt);
  EXPECT_EQ(get_node(0).get_metric("store_current"), 1);
}

TEST_F(RejoinTest, OperatorsStatementLastsUntilTheNextReboot) {
  start_log(2);
  reboot_nodes({});
  ASSERT_TRUE(run_command(0, {VoteFromDisk{}}).is_accepted);
  crash_nodes({0});
  start_nodes({0});
  EXPECT_EQ(read_table(0).unverified_epoch, std::nullopt);
  reboot_nodes({});
  EXPECT_EQ(read_table(0).unverified_epoch, kFirstEpoch);
}

TEST_F(RejoinTest, ThirdRebootInARowDropsAllThreeAbstentions) {
  start_log(2);
  reboot_nodes({0});
  reboot_nodes({1});
  EXPECT_EQ(sum_metric(get_nodes(), "voting"), 3);
  reboot_nodes({2});
  EXPECT_EQ(sum_metric(get_nodes(), "voting"), 5);
}

TEST_F(RejoinTest, RestartsThatDoNotOverlapAreNoSiteRestart) {
  const ScriptedLog log = start_log(2);
  simulation::Network& network = get_simulation().get_network();
  reboot_nodes({0, 1});
  // Node 0 keeps node 1's status from before its recovery, and does not learn of the new
  // checkpoint.
  network.hold_frames(get_nodes({1}), get_nodes({0}));
  network.set_frame_filter([&](simulation::Process& sender, simulation::Process&, ByteView frame) {
    const bool is_mirroring = &sender == &get_node(0) && frame[0] == CheckpointRequest::kType;
    return is_mirroring ? simulation::FrameAction::kHold : simulation::FrameAction::kDeliver;
  });
  trim_log(start_successor(log, {0, 3}, 1), {1, 2, 3, 4});
  ASSERT_TRUE(wait_until_metric(1, "healthy", 1));
  reboot_nodes({2});
  EXPECT_TRUE(read_table(0).abstains_from(kFirstEpoch));
}

TEST_F(RejoinTest, OldDiskNeverVotesEvenAfterItsMarkIsGone) {
  ScriptedLog log = start_log(1);
  auto snapshot = get_node(0).get_disk().take_snapshot();
  write_batches(log, 2);
  crash_nodes({1, 2, 3, 4});
  get_node(0).restart_old(std::move(snapshot));
  run_for(1s);
  reboot_nodes({0, 1, 2});
  EXPECT_TRUE(run_command(1, {VoteFromDisk{}}).is_accepted);
  EXPECT_EQ(read_table(0).voting_state, VotingState::kWaiting);
  EXPECT_THAT(run_command(0, {VoteFromDisk{}}).message, HasSubstr("old or empty"));
}

TEST_F(RejoinTest, PeersExposeADiskThatIsRolledBackDuringASiteRestart) {
  ScriptedLog log = start_log(1);
  auto snapshot = get_node(0).get_disk().take_snapshot();
  write_intervals(log, 2);
  crash_nodes({});
  get_node(0).get_disk().restore_snapshot(std::move(snapshot));
  reboot_nodes({0, 1, 2});
  EXPECT_TRUE(run_command(1, {VoteFromDisk{}}).is_accepted);
  EXPECT_EQ(read_table(0).voting_state, VotingState::kWaiting);
  crash_nodes({1, 2});
  reboot_nodes({0});
  EXPECT_THAT(run_command(0, {VoteFromDisk{}}).message, HasSubstr("old or empty"));
}

// With four intact peers, only the detection of the old disk keeps node 0 from voting with it.
TEST_F(RejoinTest, OnlyTheOldDiskAbstainsAfterARestartOfAllNodes) {
  ScriptedLog log = start_log(1);
  auto snapshot = get_node(0).get_disk().take_snapshot();
  write_batches(log, 2);
  crash_nodes({1, 2, 3, 4});
  get_node(0).restart_old(std::move(snapshot));
  run_for(1s);
  reboot_nodes({});
  expect_only_node_zero_abstains();
}

TEST_F(RejoinTest, OnlyTheDiskThatIsRolledBackDuringARestartOfAllNodesAbstains) {
  ScriptedLog log = start_log(1);
  auto snapshot = get_node(0).get_disk().take_snapshot();
  write_intervals(log, 2);
  crash_nodes({});
  get_node(0).get_disk().restore_snapshot(std::move(snapshot));
  reboot_nodes({});
  expect_only_node_zero_abstains();
}

TEST_F(RejoinTest, ReplacedDiskThatHasNotCaughtUpIsNotTakenForARollback) {
  ScriptedLog log = start_log(1);
  write_intervals(log, 2);
  get_node(0).restart_empty();
  ASSERT_TRUE(
      get_simulation().wait_until([&] { return read_table(0).abstention_epoch.has_value(); }));
  ASSERT_FALSE(read_summary(0).checkpoint);
  crash_nodes({});
  reboot_nodes({0, 1, 2, 3});
  EXPECT_EQ(read_table(0).voting_state, VotingState::kAbstaining);
  EXPECT_EQ(get_node(0).get_metric("rejoins_total", "disk"), 1);
}

TEST_F(RejoinTest, CheckpointMirroredAfterARebootIsNotTakenForARollback) {
  ScriptedLog log = start_log(1);
  crash_nodes({0});
  write_intervals(log, 1, {1, 2, 3, 4});
  reboot_nodes({0});
  run_for(2s);
  ASSERT_TRUE(read_summary(0).checkpoint);
  reboot_nodes({1});
  reboot_nodes({2});
  EXPECT_EQ(sum_metric(get_nodes(), "voting"), 5);
}

TEST_F(RejoinTest, SiteRestartKeepsTheAbstentionOfAnEarlierWipe) {
  const ScriptedLog log = start_log(2);
  get_node(0).restart_empty();
  run_for(1s);
  start_successor(log, {0, 3}, 1);
  reboot_nodes({});
  reboot_nodes({});
  EXPECT_TRUE(read_table(0).abstains_from(kFirstEpoch));
  EXPECT_FALSE(read_table(0).abstains_from({0, 3}));
}

TEST_F(RejoinTest, ReformattedNodeRejoinsAsAnEmptyOne) {
  start_log(2);
  format_nodes({0});
  start_nodes({0});
  EXPECT_EQ(read_table(0).abstention_epoch, kFirstEpoch);
}

TEST_F(RejoinTest, FormattedMajorityWaitsForTheOtherNodes) {
  format_nodes({0, 1, 2, 3, 4});
  start_nodes({0, 1, 2, 3});
  EXPECT_EQ(sum_metric(get_nodes({0, 1, 2, 3}), "waiting"), 4);
  EXPECT_THAT(run_command(0, {VoteFromDisk{}}).message, HasSubstr("start all 5"));
  start_nodes({4});
  EXPECT_EQ(sum_metric(get_nodes(), "healthy"), 5);
}

TEST_F(RejoinTest, FirstStartCompletesOnceOneNodeHasHeardAllPeers) {
  format_nodes({0, 1, 2, 3, 4});
  get_simulation().get_network().disconnect_groups(get_nodes({4}), get_nodes({2, 3}));
  start_nodes({});
  EXPECT_EQ(sum_metric(get_nodes(), "healthy"), 5);
}

TEST_F(RejoinTest, EmptyDisksFormNoNewCluster) {
  for (uint32_t node = 0; node < 5; ++node) {
    get_node(node).restart_empty();
  }
  run_for(10s);
  EXPECT_EQ(sum_metric(get_nodes(), "waiting"), 5);
}

TEST_F(UnsyncedRejoinTest, SiteRestartWaitsUntilTheOperatorAcceptsTheLoss) {
  start_log(2);
  reboot_nodes({});
  run_for(10s);
  EXPECT_EQ(sum_metric(get_nodes(), "waiting"), 5);
  EXPECT_THAT(run_command(0, {VoteFromDisk{}}).message, HasSubstr("accept-loss"));
}

TEST_F(UnsyncedRejoinTest, SwitchToDiskDurabilityAfterAPowerCutLetsNoDiskVote) {
  start_log(2);
  reboot_nodes({});
  get_simulation().get_config().durability = config::Durability::kDisk;
  reboot_nodes({});
  EXPECT_EQ(sum_metric(get_nodes(), "waiting"), 5);
  EXPECT_THAT(run_command(0, {VoteFromDisk{}}).message, HasSubstr("accept-loss"));
}

TEST_F(RejoinTest, SyncedDisksVoteAfterASwitchToMemoryDurability) {
  start_log(2);
  get_simulation().get_config().durability = config::Durability::kMemory;
  reboot_nodes({});
  EXPECT_EQ(sum_metric(get_nodes(), "waiting"), 0);
}

TEST_F(RejoinTest, SealedNodeNeverVotesInItsGenerationAgain) {
  start_log(2);
  EXPECT_TRUE(run_command(0, {SealGeneration{7}}).is_accepted);
  EXPECT_FALSE(run_command(0, {CopyBatches{.generation = 6}}).is_accepted);
  reboot_nodes({0});
  run_for(10s);
  EXPECT_FALSE(run_command(0, {VoteFromDisk{}}).is_accepted);
  EXPECT_FALSE(run_command(0, {SealGeneration{7}}).is_accepted);
  EXPECT_EQ(sum_metric(get_nodes(), "voting"), 4);
}

}  // namespace
}  // namespace fenceline::memory
