#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

using PermissionsTest = MemoryFixture;

TEST_F(PermissionsTest, TermRisesToTheThirdHighestRequestAndNeverFalls) {
  send_message(get_replica(3), TermRequest{UINT64_MAX});
  send_message(get_replica(4), TermRequest{9});
  EXPECT_EQ(read_table(0).epoch.term, 0);
  send_message(get_replica(1), TermRequest{2});
  EXPECT_EQ(read_table(0).epoch, (Epoch{2, 0}));
  send_message(get_replica(1), TermRequest{0});
  EXPECT_EQ(read_table(0).epoch.term, 2);
}

TEST_F(PermissionsTest, WithdrawnRequestDoesNotCount) {
  send_message(get_replica(1), TermRequest{1});
  send_message(get_replica(1), TermRequest{0});
  send_message(get_replica(2), TermRequest{1});
  send_message(get_replica(3), TermRequest{1});
  EXPECT_EQ(read_table(0).epoch.term, 0);
}

TEST_F(PermissionsTest, OnlyTheLeaderRaisesTheRound) {
  send_message(get_replica(1), FenceRequest{{0, 3}, kLeaderIncarnation});
  EXPECT_EQ(read_table(0).epoch, Epoch{});
  EXPECT_EQ(get_node(0).get_metric("rejected_frames_total"), 1);
}

TEST_F(PermissionsTest, EarlyFenceAppliesWhenItsTermIsEntered) {
  send_message(get_replica(1), FenceRequest{{1, 1}, kLeaderIncarnation});
  EXPECT_EQ(read_table(0).epoch, Epoch{});
  for (uint32_t replica = 2; replica < 5; ++replica) {
    send_message(get_replica(replica), TermRequest{1});
  }
  EXPECT_EQ(read_table(0).epoch, (Epoch{1, 1}));
  EXPECT_EQ(read_table(0).grant_holder, kLeaderIncarnation);
}

TEST_F(PermissionsTest, GrantStaysWithTheFirstIncarnationAcrossARestart) {
  enter_epoch(kFirstEpoch);
  crash_nodes({0});
  start_nodes({0});
  send_message(get_replica(0), FenceRequest{kFirstEpoch, {8}});
  EXPECT_EQ(read_table(0).grant_holder, kLeaderIncarnation);
}

TEST_F(PermissionsTest, FenceIsShownOnlyOnceItIsDurable) {
  get_node(0).get_disk().set_latency(200ms, 200ms);
  enter_epoch(kFirstEpoch);
  EXPECT_EQ(read_table(0).epoch, Epoch{});
  run_for(1s);
  EXPECT_EQ(read_table(0).epoch, kFirstEpoch);
}

TEST_F(PermissionsTest, RoundsAreLimitedUntilATrim) {
  const ScriptedLog log = start_log(1);
  for (uint32_t round = 2; round <= 100; ++round) {
    send_message(get_replica(0), FenceRequest{{0, round}, kLeaderIncarnation});
  }
  EXPECT_EQ(read_table(0).epoch.round, kMaxUntrimmedRounds);
  EXPECT_EQ(get_node(0).get_metric("limited_rounds_total"), 100 - kMaxUntrimmedRounds);
  trim_log(log);
  EXPECT_EQ(read_table(0).epoch.round, 100);
}

TEST_F(PermissionsTest, RolesCannotSendEachOthersRequests) {
  const ScriptedLog log = start_log(0, {1});
  auto& subscriber = get_simulation().add_scripted_peer(kSubscriberPrincipal);
  send_frame(subscriber, log.encode_write(0));
  send_message(subscriber, TermRequest{1});
  send_message(get_replica(0), OperatorRequest{RetentionRule{1, {}}});
  send_message(get_replica(0), PeerStatus{});
  send_frame(get_replica(0), {WriteRequest::kType, 1, 2});
  EXPECT_EQ(get_node(0).get_metric("rejected_frames_total"), 5);
  EXPECT_TRUE(read_summary(0).epochs.empty());
}

TEST_F(PermissionsTest, LeaderAloneCertifiesNoCheckpoint) {
  const ScriptedLog log(get_simulation().get_config().id, {4, 999});
  send_message(get_replica(4), make_trim(log.make_checkpoint(), 4));
  run_for(2 * TrimService::kLogTimeout);
  supply_state(4, log.make_state());
  EXPECT_FALSE(read_summary(0).checkpoint);
}

TEST_F(PermissionsTest, OnlyTheOperatorReadsTheLogsOfAWaitingNode) {
  const ScriptedLog log = start_log(3);
  crash_nodes({1, 2, 3, 4});
  reboot_nodes({0});
  ReadRequest request{.epoch = log.get_epoch(), .max_count = 1};
  ASSERT_EQ(query_node<ReadReply>(0, request).status, ReadStatus::kUnknown);
  request.should_show_withheld_logs = true;
  EXPECT_EQ(query_node<ReadReply>(0, request).run.get_count(), 1);
  send_message(get_replica(0), request, {0});
  send_message(get_replica(0), WatchRequest{.should_show_withheld_logs = true}, {0});
  EXPECT_EQ(get_node(0).get_metric("rejected_frames_total"), 2);
}

TEST_F(PermissionsTest, ReplicaGetsNoSummary) {
  send_message(get_replica(0), SummaryRequest{}, {0});
  EXPECT_TRUE(get_replica(0).get_received<SummaryReply>().empty());
  EXPECT_EQ(get_node(0).get_metric("rejected_frames_total"), 1);
}

TEST_F(PermissionsTest, ReplacedKeyIsLockedOutOnAllNodesAndAfterARestart) {
  send_message(get_replica(4), TermRequest{3});
  const crypto::PrivateKey new_key(crypto::Secret{1});
  const Principal replica = to_principal(ReplicaId{4});
  const config::RegistryChange change{1, get_simulation().make_replacement(replica, new_key)};
  ASSERT_TRUE(run_command(0, {sign_statement(change)}).is_accepted);
  run_for(500ms);
  send_message(get_replica(1), TermRequest{3});
  send_message(get_replica(2), TermRequest{3});
  EXPECT_EQ(read_table(2).epoch.term, 0);

  crash_nodes({});
  start_nodes({2});
  EXPECT_EQ(get_replica(4).get_link_count(), 0);
  EXPECT_EQ(get_node(2).get_endpoint().identify_peer(new_key.get_public_key()), replica);
}

}  // namespace
}  // namespace fenceline::memory
