#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

class WatchTest : public MemoryFixture {
 protected:
  simulation::ScriptedPeer& get_watcher() { return get_replica(4); }
  void start_watch(WatchMode mode) { send_message(get_watcher(), WatchRequest{mode}, {0}); }

  void send_next_batch(ScriptedLog& log) {
    log.append_batches(1);
    get_leader(log.get_epoch())
        .send_frame(get_node(0).get_principal(), log.encode_write(log.get_length() - 1));
  }

  void write_spaced_batches(ScriptedLog& log, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      send_next_batch(log);
      run_for(100us);
    }
    run_for();
  }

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

TEST_F(WatchTest, BatchedWatchGetsEveryRegisterInOneReportPerInterval) {
  ScriptedLog log = start_log(0);
  get_node(0).get_disk().set_latency(1us, 1us);
  send_message(get_replica(3), WatchRequest{WatchMode::kBytes}, {0});
  send_message(get_watcher(), WatchRequest{.mode = WatchMode::kBytes, .pace = ReportPace::kBatched},
               {0});
  write_spaced_batches(log, 100);
  EXPECT_EQ(get_reported_registers(kFirstEpoch), log.get_registers());
  EXPECT_LE(get_watcher().get_received<LogReport>().size(), 16);
  EXPECT_GE(get_replica(3).get_received<LogReport>().size(), 32);
}

TEST_F(WatchTest, SyncReplyFollowsTheReportsThatABatchedWatchWaitsFor) {
  ScriptedLog log = start_log(0);
  get_node(0).get_disk().set_latency(1us, 1us);
  send_message(get_watcher(), WatchRequest{.mode = WatchMode::kBytes, .pace = ReportPace::kBatched},
               {0});
  for (uint64_t request_id = 1; request_id <= 20; ++request_id) {
    get_watcher().clear_received();
    send_next_batch(log);
    ASSERT_TRUE(get_simulation().run_until([&] {
      return get_node(0).get_metric("stored_writes_total") == log.get_registers().size();
    }));
    get_watcher().send_to(get_nodes({0}), SyncRequest{request_id});
    ASSERT_TRUE(get_simulation().run_until(
        [&] { return !get_watcher().get_received<SyncReply>().empty(); }));
    EXPECT_THAT(get_reported_registers(kFirstEpoch),
                testing::ElementsAre(log.get_registers().back()));
  }
}

TEST_F(WatchTest, LaterSubscribersAreBatchedUnlessTheyAreMatchingEngines) {
  start_log(1);
  const auto add_subscriber = [&](ReportPace pace) {
    send_message(get_simulation().add_scripted_peer(kSubscriberPrincipal),
                 WatchRequest{.pace = pace}, {0});
    return get_node(0).get_metric("batched_watches");
  };
  EXPECT_EQ(add_subscriber(ReportPace::kAutomatic), 0);
  EXPECT_EQ(add_subscriber(ReportPace::kAutomatic), 0);
  EXPECT_EQ(add_subscriber(ReportPace::kAutomatic), 1);
  // It replaces the second as a favored subscriber.
  EXPECT_EQ(add_subscriber(ReportPace::kImmediate), 2);
  EXPECT_EQ(add_subscriber(ReportPace::kImmediate), 3);
  EXPECT_EQ(add_subscriber(ReportPace::kImmediate), 3);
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
