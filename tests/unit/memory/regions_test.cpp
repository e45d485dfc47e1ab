#include "memory_fixture.h"

namespace fenceline::memory {
namespace {

class RegionsTest : public MemoryFixture {
 protected:
  // The last refusal that replica 0 has from node 0.
  WriteRefusal get_refusal() {
    const auto refusals = get_replica(0).get_received<WriteRefusal>(&get_node(0));
    return refusals.at(refusals.size() - 1);
  }
  LogPrefix read_log_end() { return read_summary(0).epochs.at(0).log; }
  EchoState read_echo() { return read_summary(0).epochs.at(0).echoes.at(0); }

  // Writes exactly one window to node 0 in `round`.
  ScriptedLog fill_round(uint32_t round) {
    ScriptedLog log(get_simulation().get_config().id, {0, round});
    enter_epoch(log.get_epoch());
    log.append_batches(kWindowBytes / (16 * kKiB), 16 * kKiB - kRegisterOverheadBytes);
    write_log(log, 0, {0});
    return log;
  }
};

TEST_F(RegionsTest, ReadReturnsTheWrittenBytesAndRunningDigests) {
  const ScriptedLog log = start_log(5);
  const LogRun run = query_node<ReadReply>(0, ReadRequest{1, kFirstEpoch, 2, 2, true}).run;
  ASSERT_TRUE(run.is_well_formed());
  EXPECT_THAT(copy_registers(run.registers),
              testing::ElementsAre(log.get_registers()[2], log.get_registers()[3]));
  EXPECT_EQ(run.get_digest(1), log.get_prefix(4).digest);
  EXPECT_EQ(run.get_path(0).memory_round_trips, 1);
}

TEST_F(RegionsTest, RepeatedWriteSucceedsAndDifferentWriteIsRefused) {
  ScriptedLog log = start_log(1);
  ScriptedLog fork = log;
  log.append_batches(2);
  write_log(log, 0);
  EXPECT_TRUE(get_replica(0).get_received<WriteRefusal>().empty());

  fork.append_batches(3, 32, 'x');
  write_log(fork, 1);
  EXPECT_EQ(get_refusal().cause, RefusalCause::kConflict);
  EXPECT_EQ(read_log_end(), log.get_prefix(4));
}

TEST_F(RegionsTest, GapIsRefusedWithTheNextIndex) {
  ScriptedLog log = start_log(1);
  log.append_batches(2);
  write_log(log, 3);
  EXPECT_EQ(get_refusal().cause, RefusalCause::kGap);
  EXPECT_EQ(get_refusal().next_index, 2);
}

TEST_F(RegionsTest, OnlyTheGrantHolderWrites) {
  ScriptedLog log = start_log(0);
  log.append_batches(1);
  send_frame(get_replica(0), log.encode_write(1, {8}));
  send_frame(get_replica(1), log.encode_write(1));
  EXPECT_EQ(get_node(0).get_metric("refused_writes_total", "no_permission"), 2);
  EXPECT_EQ(read_log_end().length, 1);
}

TEST_F(RegionsTest, FenceSealsLogAndEchoesBeforeItIsDurable) {
  ScriptedLog log = start_log(2);
  get_node(0).get_disk().set_latency(200ms, 200ms);
  enter_epoch({5, 1});
  write_batches(log, 4);
  send_message(get_replica(1), EchoRequest{log.get_prefix(3), {}});
  EXPECT_EQ(get_node(0).get_metric("fenced_writes_total"), 4);
  run_for(1s);
  EXPECT_EQ(read_log_end(), log.get_prefix(3));
  EXPECT_TRUE(read_summary(0).epochs.at(0).echoes.empty());
}

TEST_F(RegionsTest, WriteIsShownOnlyOnceItIsSynced) {
  ScriptedLog log = start_log(1);
  get_node(0).get_disk().set_latency(200ms, 200ms);
  write_batches(log, 1);
  EXPECT_EQ(read_log_end().length, 2);
  EXPECT_EQ(query_node<ReadReply>(0, ReadRequest{1, kFirstEpoch, 0, 9, true}).run.get_count(), 2);
  run_for(1s);
  EXPECT_EQ(read_log_end().length, 3);
}

TEST_F(RegionsTest, LeaderCannotEchoInABackupEpoch) {
  enter_epoch({0, 2});
  for (const uint32_t replica : {0, 1}) {
    send_message(get_replica(replica), EchoRequest{{{0, 2}, 1, {}}, {}});
    EXPECT_EQ(get_node(0).get_metric("refused_echoes_total", "no_permission"), 1);
  }
}

TEST_F(RegionsTest, EchoMatchesOnlyTheNodesOwnLog) {
  ScriptedLog log = start_log(1);
  ScriptedLog fork = log;
  fork.append_batches(2, 32, 'x');
  write_batches(log, 3);
  send_message(get_replica(1), EchoRequest{log.get_prefix(2), {}});
  send_message(get_replica(1), EchoRequest{fork.get_prefix(4), {}});
  send_message(get_replica(1), EchoRequest{log.get_prefix(4), {}});
  EXPECT_EQ(read_echo().digest, fork.get_prefix(4).digest);
  EXPECT_EQ(read_echo().matched_length, 2);
  EXPECT_EQ(get_node(0).get_metric("refused_echoes_total", "conflict"), 1);
}

TEST_F(RegionsTest, EarlyEchoSurvivesATrimAndARestartAndThenMatches) {
  ScriptedLog log = start_log(1);
  const ScriptedLog trimmed = log;
  log.append_batches(2);
  send_message(get_replica(1), EchoRequest{log.get_prefix(3), {}});
  trim_log(trimmed);
  crash_nodes({0});
  start_nodes({0});
  EXPECT_EQ(read_echo().matched_length, 0);
  write_log(log, 2);
  EXPECT_EQ(read_echo().matched_length, 3);
}

TEST_F(RegionsTest, EchoesAheadOfTheLogAreLimited) {
  start_log(0);
  for (uint64_t count = 0; count < EchoRegion::kMaxPendingEchoes + 10; ++count) {
    get_replica(4).send_to(get_nodes({0}), EchoRequest{{kFirstEpoch, 2 + count, {}}, {}});
  }
  run_for(100ms);
  EXPECT_EQ(get_node(0).get_metric("refused_echoes_total", "window_full"), 10);
}

TEST_F(RegionsTest, FullWindowRefusesWritesUntilATrim) {
  ScriptedLog log = fill_round(1);
  const ScriptedLog full = log;
  write_batches(log, 1, {0});
  EXPECT_EQ(get_refusal().cause, RefusalCause::kWindowFull);
  trim_log(full, {0});
  write_log(log, full.get_length(), {0});
  EXPECT_EQ(read_log_end().length, log.get_length());
}

TEST_F(RegionsTest, OversizedCertificateIsRefused) {
  enter_epoch(kFirstEpoch);
  const Bytes packed = wire::encode(Bytes(kMaxCertificateBytes + 1));
  send_message(get_replica(0), WriteRequest{kFirstEpoch, kLeaderIncarnation, 0, {}, {packed}});
  EXPECT_EQ(get_refusal().cause, RefusalCause::kTooLarge);
}

TEST_F(RegionsTest, BatchThatNamesALaterTermIsRefused) {
  start_log(0);
  const Bytes packed = wire::encode(wire::encode(kFirstEpoch.term + 1));
  send_message(get_replica(0), WriteRequest{kFirstEpoch, kLeaderIncarnation, 1, {}, {packed}});
  EXPECT_EQ(get_refusal().cause, RefusalCause::kBadTag);
}

TEST_F(RegionsTest, SealedLogsLeaveRamButStayReadableAndATermIsBounded) {
  const ScriptedLog first = fill_round(1);
  for (uint32_t round = 2; round <= WriteService::kWindowsPerTerm + 1; ++round) {
    fill_round(round);
  }
  EXPECT_EQ(get_refusal().cause, RefusalCause::kWindowFull);
  EXPECT_EQ(get_refusal().next_index, 1);
  EXPECT_LT(get_node(0).get_metric("ram_bytes"), 2 * kWindowBytes);

  const LogRun run = query_node<ReadReply>(0, ReadRequest{1, kFirstEpoch, 7, 1, true}).run;
  ASSERT_TRUE(run.is_well_formed());
  EXPECT_THAT(copy_registers(run.registers), testing::ElementsAre(first.get_registers()[7]));
  EXPECT_EQ(get_node(0).get_metric("evicted_log_reads_total"), 1);
}

}  // namespace
}  // namespace fenceline::memory
