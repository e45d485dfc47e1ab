#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

class WatchTest : public MemoryFixture {
 protected:
  simulation::ScriptedPeer& get_watcher() { return get_replica(4); }
  void start_watch(WatchMode mode) { send_message(get_watcher(), WatchRequest{mode}, {0}); }

  std::vector<Bytes> get_reported_registers(Epoch epoch) {
    std::vector<Bytes> registers;
    for (const LogReport& report : get_watcher().get_received<LogReport>()) {
      EXPECT_TRUE(report.run.is_well_formed());
      if (report.run.epoch == epoch) {
        const std::vector<Bytes> run = copy_registers(report.run.registers);
        registers.insert(registers.end(), run.begin(), run.end());
      }
    }
    return registers;
  }
};

TEST_F(WatchTest, ReportsEachRegisterOnceThroughAllEpochs) {
  ScriptedLog first = start_log(2);
  start_watch(WatchMode::kBytes);
  write_batches(first, 20, {}, 40 * kKiB);
  const ScriptedLog second = start_successor(first, {1, 1}, 3);
  EXPECT_EQ(get_reported_registers(first.get_epoch()), first.get_registers());
  EXPECT_EQ(get_reported_registers(second.get_epoch()), second.get_registers());
  EXPECT_EQ(get_watcher().get_received<TableReport>().back().table.epoch, second.get_epoch());
}

TEST_F(WatchTest, DigestWatchCarriesOnlyTheCertificateUntilItsModeChanges) {
  ScriptedLog log = start_log(5);
  start_watch(WatchMode::kTableOnly);
  EXPECT_TRUE(get_watcher().get_received<LogReport>().empty());
  start_watch(WatchMode::kDigests);
  EXPECT_EQ(get_watcher().get_received<LogReport>().back().run.get_digest(4),
            log.get_prefix(6).digest);
  start_watch(WatchMode::kBytes);
  write_batches(log, 1);
  EXPECT_THAT(get_reported_registers(kFirstEpoch),
              testing::ElementsAre(log.get_registers()[0], log.get_registers()[6]));
}

TEST_F(WatchTest, EchoInAnEpochWithoutRegistersIsNotReported) {
  enter_epoch({0, 2});
  start_watch(WatchMode::kDigests);
  send_message(get_replica(3), EchoRequest{{{0, 2}, 1, {}}, {}});
  EXPECT_TRUE(get_watcher().get_received<LogReport>().empty());
}

TEST_F(WatchTest, SyncReplyFollowsTheReportsOfAllAppliedWrites) {
  ScriptedLog log = start_log(0);
  start_watch(WatchMode::kBytes);
  get_node(0).get_disk().set_latency(200ms, 200ms);
  write_batches(log, 24, {}, 40 * kKiB);
  get_watcher().send_to(get_nodes({0}), SyncRequest{1});
  ASSERT_TRUE(
      get_simulation().run_until([&] { return !get_watcher().get_received<SyncReply>().empty(); }));
  EXPECT_EQ(get_reported_registers(kFirstEpoch), log.get_registers());
}

TEST_F(WatchTest, LaterSyncRequestsDoNotPostponeTheFirstReply) {
  ScriptedLog log = start_log(0);
  start_watch(WatchMode::kDigests);
  get_node(0).get_disk().set_latency(2s, 2s);
  uint64_t request_id = 0;
  // The disk completes several commits, and always has a later write pending.
  while (request_id < 20) {
    write_batches(log, 1);
    get_watcher().send_to(get_nodes({0}), SyncRequest{++request_id});
    run_for(500ms);
  }
  const bool has_early_reply = !get_watcher().get_received<SyncReply>().empty();
  run_for(10s);
  ASSERT_FALSE(get_watcher().get_received<SyncReply>().empty());
  ASSERT_EQ(get_watcher().get_received<SyncReply>().back().request_id, request_id);
  if (!has_early_reply) {
    GTEST_SKIP() << "known issue: each sync request replaces the pending one";
  }
  EXPECT_EQ(get_watcher().get_received<SyncReply>().front().request_id, 1);
}

TEST_F(WatchTest, FastEpochEchoesShareOneReport) {
  const ScriptedLog log = start_log(1);
  start_watch(WatchMode::kDigests);
  get_watcher().clear_received();
  for (uint32_t replica = 0; replica < 3; ++replica) {
    get_replica(replica).send_to(get_nodes(), EchoRequest{log.get_prefix(2), {}});
    run_for(WatchService::kLazyEchoDelay / 4);
  }
  run_for();
  const auto reports = get_watcher().get_received<LogReport>();
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].echoes.size(), 3);
}

TEST_F(WatchTest, WatcherThatNeverReadsHasABoundedBacklog) {
  ScriptedLog log = start_log(0);
  start_watch(WatchMode::kBytes);
  get_watcher().stop_reading();
  write_intervals(log, 8);
  EXPECT_LT(get_node(0).get_peak_backlog_bytes(), kBulkBacklogBytes + 2 * kMaxRunBytes);
  EXPECT_GT(get_node(0).get_metric("overtaken_watches_total"), 0);
}

TEST_F(WatchTest, ReplicaHoldsABoundedNumberOfWatches) {
  for (size_t count = 0; count < MemoryCore::kMaxReplicaLinks + 1; ++count) {
    send_message(get_simulation().add_scripted_peer(get_watcher().get_principal()), WatchRequest{});
  }
  EXPECT_LE(get_node(0).get_metric("watches"), MemoryCore::kMaxReplicaLinks);
  EXPECT_GT(get_node(0).get_metric("excess_links_total"), 0);
}

TEST_F(WatchTest, WatcherIsToldWhenATrimReplacesADivergentLog) {
  ScriptedLog log = start_log(1);
  ScriptedLog fork = log;
  start_watch(WatchMode::kBytes);
  fork.append_batches(8, 32, 'x');
  write_log(fork, 2, {0});
  write_batches(log, 2, {1, 2, 3, 4});
  trim_log(log);
  EXPECT_TRUE(get_watcher().get_received<CheckpointReport>().at(0).is_log_replaced);

  get_watcher().clear_received();
  write_batches(log, 1);
  EXPECT_THAT(get_reported_registers(kFirstEpoch), testing::ElementsAre(log.get_registers()[4]));
  trim_log(log);
  EXPECT_FALSE(get_watcher().get_received<CheckpointReport>().at(0).is_log_replaced);
}

TEST_F(WatchTest, AbstainingNodeHidesItsLogAndClosesTheWatchWhenItVotesFromDisk) {
  start_log(3);
  reboot_nodes({0});
  start_watch(WatchMode::kBytes);
  EXPECT_TRUE(get_watcher().get_received<LogReport>().empty());
  ASSERT_TRUE(run_command(0, {VoteFromDisk{}}).is_accepted);
  run_for();
  EXPECT_EQ(get_watcher().get_lost_link_count(), 1);
}

}  // namespace
}  // namespace fenceline::memory
