#include <algorithm>
#include <numeric>

#include "memory_fixture.h"
#include "storage/layout.h"
#include "storage/segment_allocator.h"

namespace fenceline::memory {
namespace {

using HistoryTest = MemoryFixture;

TEST_F(HistoryTest, TrimNeedsThreeValidSignatures) {
  const ScriptedLog log = start_log(3);
  const Checkpoint checkpoint = log.make_checkpoint();
  send_message(get_replica(1), make_trim(checkpoint, 1));
  send_message(get_replica(1), make_trim(checkpoint, 1));
  send_message(get_replica(2), make_trim(checkpoint, 2));
  send_message(get_replica(3), make_trim(checkpoint, 2));
  run_for(1s);
  EXPECT_TRUE(get_replica(1).get_received<StateRequest>().empty());
  EXPECT_EQ(get_node(0).get_metric("rejected_trims_total", "signature"), 1);

  send_message(get_replica(4), make_trim(checkpoint, 4));
  run_for(500ms);
  supply_state(4, to_byte_view("another state"));
  EXPECT_EQ(get_node(0).get_metric("rejected_trims_total", "state"), 1);
  EXPECT_FALSE(read_summary(0).checkpoint);
  supply_state(1, log.make_state());
  EXPECT_EQ(read_summary(0).checkpoint, checkpoint);
}

class LargeIntervalTest : public MemoryFixture {
 protected:
  LargeIntervalTest() : MemoryFixture(config::Durability::kDisk, /*window_bytes=*/16 * kMiB) {}
};

TEST_F(LargeIntervalTest, ReadOfOneBatchSkipsMostOfItsInterval) {
  ScriptedLog log = start_log(0, {0});
  for (int count = 0; count < 240; ++count) {
    write_batches(log, 2, {0}, count < 100 ? 2000 : 28000);
  }
  trim_log(log, {0});
  const std::vector<Bytes> batches = read_history(0);
  ASSERT_EQ(batches.size(), 480U);
  // A restart drops the seek hints, and a descending read gets none from the previous one.
  reboot_nodes({0});
  const uint64_t initial_bytes = get_node(0).get_metric("storage_read_bytes_total");
  for (uint64_t index = 479; index < batches.size(); index -= 20) {
    const auto reply = query_node<HistoryReply>(
        0, HistoryRequest{.first_batch = index, .end_batch = index + 1, .max_bytes = 1});
    EXPECT_THAT(copy_registers(reply.batches), testing::ElementsAre(batches[index]));
  }
  // Scans from the start would read 65 MB.
  EXPECT_LT(get_node(0).get_metric("storage_read_bytes_total") - initial_bytes, 16 * kMiB);
}

class LargeCheckpointTest : public MemoryFixture {
 protected:
  // Returns when node 0 has asked all three signers for the state.
  LargeCheckpointTest() {
    std::iota(state.begin(), state.end(), uint8_t{0});
    checkpoint.state_digest = crypto::compute_digest(state);
    for (uint32_t replica = 1; replica <= 3; ++replica) {
      send_message(get_replica(replica), make_trim(checkpoint, replica), {0});
    }
    run_for(500ms);
  }

  void send_state(uint32_t replica, const Bytes& bytes) {
    get_replica(replica).send_to(get_nodes({0}), StateReply{bytes});
  }

  ScriptedLog log = start_log(3);
  Checkpoint checkpoint = log.make_checkpoint();
  Bytes state = Bytes(3 * kMiB);
};

TEST_F(LargeCheckpointTest, RegistersAreCommittedBetweenItsParts) {
  send_state(1, state);
  ASSERT_TRUE(get_simulation().run_until(
      [&] { return get_node(0).get_metric("storage_unsynced_bytes") > 0; }));
  write_batches(log, 1, {0});
  const SummaryReply summary = read_summary(0);
  EXPECT_FALSE(summary.checkpoint);
  EXPECT_EQ(summary.epochs.at(0).log.length, log.get_length());
  ASSERT_TRUE(wait_until_metric(0, "trims_total", 1));
  EXPECT_TRUE(copy_bytes(seek_checkpoint(0, checkpoint.seek_key).state) == state);
}

TEST_F(LargeCheckpointTest, PartsOfSeveralSendersAreAssembledSeparately) {
  const Bytes forged_part(kMiB);
  // The end of the answer to an earlier request.
  get_replica(2).send_to(get_nodes({0}), StateReply{forged_part, 2 * kMiB, true});
  for (uint32_t offset = 0; offset < state.size(); offset += kMiB) {
    get_replica(1).send_to(get_nodes({0}), StateReply{forged_part, offset, false});
    get_replica(2).send_to(get_nodes({0}), StateReply{ByteView(state).subspan(offset, kMiB), offset,
                                                      offset + kMiB == state.size()});
    run_for(5ms);
  }
  ASSERT_TRUE(wait_until_metric(0, "trims_total", 1));
  EXPECT_EQ(get_node(0).get_metric("rejected_trims_total", "state"), 0);
  EXPECT_TRUE(copy_bytes(seek_checkpoint(0, checkpoint.seek_key).state) == state);
}

TEST_F(LargeCheckpointTest, ForgedStatesDoNotDisplaceTheValidOne) {
  const Bytes forged_state(state.size());
  send_state(1, forged_state);
  run_for(5ms);
  send_state(2, state);
  run_for(5ms);
  send_state(3, forged_state);
  ASSERT_TRUE(wait_until_metric(0, "trims_total", 1));
  EXPECT_EQ(get_node(0).get_metric("rejected_trims_total", "state"), 1);
  EXPECT_TRUE(copy_bytes(seek_checkpoint(0, checkpoint.seek_key).state) == state);
}

TEST_F(LargeCheckpointTest, InstallationDoesNotContinueInAGenerationThatAbandonedIt) {
  constexpr uint64_t kNumber = config::kMinGenerationNumber;
  constexpr uint64_t kFirstTerm = kNumber * config::kMaxTermsPerSecond;
  send_state(1, state);
  ASSERT_TRUE(get_simulation().run_until(
      [&] { return get_node(0).get_metric("storage_unsynced_bytes") > 0; }));
  for (uint32_t node = 0; node < 5; ++node) {
    ASSERT_TRUE(run_command(node, {SealGeneration{kNumber}}).is_accepted);
  }
  const Checkpoint start{.prefix = {{kFirstTerm, 1}, 1, {}},
                         .state_digest = crypto::compute_digest({})};
  const auto generation = sign_statement(config::Generation{kNumber, kFirstTerm});
  for (uint32_t node = 1; node < 4; ++node) {
    ASSERT_TRUE(run_command(node, {EnterGeneration{generation, start, {}}}).is_accepted);
  }
  ASSERT_TRUE(wait_until_metric(0, "history_generation", kNumber));
  run_for(1s);
  EXPECT_EQ(get_node(0).get_metric("trims_total"), 0);
  EXPECT_THAT(read_history(0), testing::IsEmpty());
}

TEST_F(HistoryTest, TrimKeepsTheCertificateAndDropsUndecidedSuffixes) {
  const ScriptedLog first = start_log(6);
  ScriptedLog second = first.make_successor({1, 0}, 4);
  enter_epoch(second.get_epoch());
  second.append_batches(2);
  write_log(second, 0);
  trim_log(second);

  const SummaryReply summary = read_summary(0);
  ASSERT_EQ(summary.epochs.size(), 1);
  EXPECT_EQ(summary.epochs[0].certificate, second.get_registers()[0]);
  EXPECT_EQ(query_node<ReadReply>(0, ReadRequest{1, kFirstEpoch, 5, 1, true}).status,
            ReadStatus::kTrimmed);
  EXPECT_EQ(read_history(0), second.get_history());
  EXPECT_EQ(sum_metric(get_nodes(), "mirrored_bytes_total"), 0);
}

TEST_F(HistoryTest, SeekFindsTheNewestCheckpointAtOrBelowTheKey) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 1);
  const Bytes first_state = log.make_state();
  write_intervals(log, 1);
  EXPECT_EQ(seek_checkpoint(0, 99).status, ReadStatus::kOk);
  EXPECT_FALSE(seek_checkpoint(0, 99).certified);
  EXPECT_EQ(copy_bytes(seek_checkpoint(0, 100).state), first_state);
  EXPECT_EQ(copy_bytes(seek_checkpoint(0, 199).state), first_state);
  EXPECT_EQ(copy_bytes(seek_checkpoint(0, 5000).state), log.make_state());
}

TEST_F(HistoryTest, OneRequestStreamsAcrossCheckpointsAndTheQueueIsBounded) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 3);
  send_message(get_replica(4), HistoryRequest{1, 5, 28, UINT64_MAX}, {0});
  run_for(100ms);
  uint64_t next_batch = 5;
  for (const HistoryReply& reply : get_replica(4).get_received<HistoryReply>()) {
    EXPECT_EQ(reply.first_batch, next_batch);
    next_batch += copy_registers(reply.batches).size();
    EXPECT_EQ(reply.is_last, next_batch == 28);
  }
  EXPECT_EQ(next_batch, 28);

  get_replica(4).stop_reading();
  for (uint64_t id = 0; id < 2 * kMaxQueuedReads; ++id) {
    get_replica(4).send_to(get_nodes({0}), HistoryRequest{id, 0, 30, UINT64_MAX});
  }
  run_for(1s);
  EXPECT_GT(get_node(0).get_metric("read_queue_overflows_total"), 0);
  EXPECT_LT(get_node(0).get_peak_backlog_bytes(), kBulkBacklogBytes + 2 * kMaxRunBytes);
}

TEST_F(HistoryTest, ProcessRestartKeepsHistoryAndUntrimmedRegistersWithoutPeers) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 2);
  write_batches(log, 2);
  const ScriptedLog trimmed = log;
  write_batches(log, 3);
  trim_log(trimmed);
  write_batches(log, 4);
  crash_nodes({});
  start_nodes({0});
  EXPECT_EQ(read_summary(0).epochs.at(0).log, log.get_prefix(log.get_length()));
  EXPECT_EQ(read_history(0), trimmed.get_history());
  ASSERT_TRUE(run_command(0, {VoteFromDisk{}}).is_accepted);
  EXPECT_TRUE(get_node(0).is_healthy());
}

TEST_F(HistoryTest, NodeThatMissedTrimsCopiesCheckpointsAndBatches) {
  ScriptedLog log = start_log(2);
  crash_nodes({0});
  write_intervals(log, 1);
  const Bytes first_state = log.make_state();
  write_intervals(log, 2);
  get_node(1).pause();
  start_nodes({0});
  ASSERT_TRUE(wait_until_metric(0, "repairs_total", 3));
  EXPECT_EQ(read_history(0), log.get_history());
  EXPECT_EQ(copy_bytes(seek_checkpoint(0, 150).state), first_state);

  write_batches(log, 1);
  EXPECT_EQ(read_summary(0).epochs.at(0).log, log.get_prefix(log.get_length()));
}

TEST_F(HistoryTest, DivergentRegistersNeverBecomeHistory) {
  ScriptedLog log = start_log(1);
  ScriptedLog fork = log;
  fork.append_batches(8, 32, 'x');
  write_log(fork, 2, {0});
  write_batches(log, 3, {1, 2, 3, 4});
  trim_log(log);
  write_batches(log, 3);
  trim_log(log);
  ASSERT_TRUE(wait_until_metric(0, "repairs_total", 1));
  EXPECT_EQ(read_history(0), log.get_history());
}

// Each epoch is on three nodes, and each survivor holds one epoch only.
TEST_F(HistoryTest, SurvivorsAssembleAHistoryThatNoneOfThemHoldsWhole) {
  const ScriptedLog first = start_log(3, {0, 3, 4});
  const ScriptedLog second = start_successor(first, {1, 0}, 3, {1, 3, 4});
  const ScriptedLog third = start_successor(second, {2, 0}, 3, {2, 3, 4});
  crash_nodes({3, 4});
  trim_log(third, {0, 2});
  crash_nodes({1});
  EXPECT_EQ(get_node(0).get_metric("retired_logs"), 1);
  crash_nodes({0});
  start_nodes({0, 1});
  for (uint32_t node = 0; node < 3; ++node) {
    ASSERT_TRUE(wait_until_metric(node, "repairs_total", 1));
    EXPECT_EQ(read_history(node), third.get_history());
  }
  run_for(1s);
  EXPECT_EQ(sum_metric(get_nodes(), "retired_logs"), 0);
}

// Node 0 stores six batches, and installs a later checkpoint whose other batches no node has.
class WitnessedPrefixTest : public MemoryFixture {
 protected:
  void start_epoch(Epoch epoch) {
    log = ScriptedLog(get_simulation().get_config().id, epoch);
    log.complete_certificate();
    log.append_batches(6);
    enter_epoch(epoch);
    write_log(log, 0, {0});
  }

  void send_echo(uint32_t replica, uint64_t length, uint64_t decided_length = 0) {
    send_message(get_replica(replica), EchoRequest{log.get_prefix(length), {}, decided_length},
                 {0});
  }

  void trim_across_gap() {
    log.append_batches(2);
    trim_log(log, {0});
    ASSERT_TRUE(wait_until_metric(0, "trims_total", 1));
  }

  [[nodiscard]] std::vector<Bytes> get_first_batches(size_t count) const {
    std::vector<Bytes> batches = log.get_history();
    batches.resize(count);
    return batches;
  }

  ScriptedLog log{{}, {}};
};

TEST_F(WitnessedPrefixTest, TrimAcrossAGapKeepsWhatThreeReplicasEchoedInAFastEpoch) {
  start_epoch({1, 1});
  ASSERT_TRUE(log.get_epoch().is_fast());
  send_echo(0, 4);
  send_echo(2, 7);
  send_echo(3, 6);
  trim_across_gap();
  EXPECT_EQ(read_history(0), get_first_batches(3));
  crash_nodes({0});
  start_nodes({0});
  EXPECT_EQ(read_history(0), get_first_batches(3));
}

TEST_F(WitnessedPrefixTest, TrimAcrossAGapKeepsOnlyWhatThreeReplicasDecidedInABackupEpoch) {
  start_epoch({1, 0});
  ASSERT_FALSE(log.get_epoch().is_fast());
  send_echo(0, 7, 3);
  send_echo(2, 7, 7);
  send_echo(3, 7, 7);
  send_echo(4, 7);
  trim_across_gap();
  EXPECT_EQ(read_history(0), get_first_batches(2));
}

TEST_F(WitnessedPrefixTest, DecidedLengthOfABackupEpochSurvivesRestartsAroundTheTrim) {
  start_epoch({1, 0});
  send_echo(0, 7, 5);
  send_echo(2, 7, 7);
  send_echo(3, 7, 6);
  run_for(50ms);
  crash_nodes({0});
  start_nodes({0});
  trim_across_gap();
  EXPECT_EQ(read_history(0), get_first_batches(4));
  crash_nodes({0});
  start_nodes({0});
  EXPECT_EQ(read_history(0), get_first_batches(4));
}

TEST_F(WitnessedPrefixTest, DecidedLengthSurvivesALaterSnapshot) {
  start_epoch({1, 0});
  ScriptedLog trimmed = log;
  log.append_batches(4);
  write_log(log, 7, {0});
  for (const uint32_t replica : {0, 2, 3}) {
    send_echo(replica, 11, 10);
  }
  trim_log(trimmed, {0});
  ASSERT_TRUE(wait_until_metric(0, "trims_total", 1));
  run_for(200ms);
  crash_nodes({0});
  start_nodes({0});
  trim_across_gap();
  EXPECT_EQ(read_history(0), get_first_batches(9));
}

TEST_F(WitnessedPrefixTest, DecidedLengthSharesTheSyncOfItsEcho) {
  start_epoch({1, 0});
  send_echo(0, 5, 4);
  send_echo(2, 5, 4);
  run_for(50ms);
  const uint64_t sync_count = get_node(0).get_metric("storage_syncs_total");
  send_echo(3, 5, 4);
  run_for(50ms);
  EXPECT_EQ(get_node(0).get_metric("storage_syncs_total"), sync_count + 1);
}

TEST_F(WitnessedPrefixTest, TrimKeepsNoBatchOfAnEarlierGeneration) {
  constexpr uint64_t kNumber = config::kMinGenerationNumber;
  constexpr uint64_t kFirstTerm = kNumber * config::kMaxTermsPerSecond;
  start_epoch({1, 1});
  for (const uint32_t replica : {0, 2, 3}) {
    send_echo(replica, 7);
  }
  ScriptedLog kept(get_simulation().get_config().id, {kFirstTerm, 1});
  kept.append_batches(3);
  Bytes batches;
  for (const Bytes& batch : kept.get_history()) {
    append_register(batches, batch);
  }
  const auto generation = sign_statement(config::Generation{kNumber, kFirstTerm});
  const Bytes state = kept.make_state();
  for (uint32_t node = 1; node < 4; ++node) {
    ASSERT_TRUE(run_command(node, {SealGeneration{kNumber}}).is_accepted);
    ASSERT_TRUE(run_command(node, {CopyBatches{kNumber, 0, batches}}).is_accepted);
  }
  for (uint32_t node = 1; node < 4; ++node) {
    ASSERT_TRUE(run_command(node, {EnterGeneration{generation, kept.make_checkpoint(), state}})
                    .is_accepted);
  }
  ASSERT_TRUE(wait_until_metric(0, "repairs_total", 1));
  EXPECT_EQ(read_history(0), kept.get_history());
}

TEST_F(HistoryTest, SurvivorsAssembleAHistoryWhoseTrimReachedOnlyAMinority) {
  const ScriptedLog first = start_log(3, {0, 3, 4});
  const ScriptedLog second = start_successor(first, {1, 0}, 3, {1, 3, 4});
  const ScriptedLog third = start_successor(second, {2, 0}, 3, {2, 3, 4});
  crash_nodes({1, 3, 4});
  trim_log(third);
  EXPECT_EQ(get_node(0).get_metric("retired_logs"), 0);
  crash_nodes({0});
  start_nodes({0, 1});
  for (uint32_t node = 0; node < 3; ++node) {
    ASSERT_TRUE(wait_until_metric(node, "repairs_total", 1)) << "node " << node;
    EXPECT_EQ(read_history(node), third.get_history()) << "node " << node;
  }
  run_for(1s);
  EXPECT_EQ(sum_metric(get_nodes(), "retired_logs"), 0);
}

TEST_F(HistoryTest, CopyThatNoPeerCanFinishResumesWithoutStoringBatchesTwice) {
  const ScriptedLog first = start_log(3, {1, 2, 3});
  const ScriptedLog second = start_successor(first, {1, 0}, 3, {1, 2, 3});
  crash_nodes({0});
  trim_log(second);
  crash_nodes({2, 3, 4});
  corrupt_bytes(1, second.get_registers()[1]);
  start_nodes({0});
  const uint64_t first_bytes = get_node(0).get_metric("mirrored_bytes_total");
  EXPECT_GT(first_bytes, 0);
  run_for(5s);
  start_nodes({2});
  EXPECT_EQ(read_history(0), second.get_history());
  EXPECT_EQ(get_node(0).get_metric("mirrored_bytes_total"), 2 * first_bytes);
}

TEST_F(HistoryTest, ScrubFindsAndRepairsDamagedBatchesAndCheckpoints) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 1);
  const Bytes first_state = log.make_state();
  write_intervals(log, 2);
  corrupt_bytes(0, ByteView(log.get_registers()[15]).first(32));
  corrupt_bytes(1, first_state);
  for (uint32_t node = 0; node < 2; ++node) {
    ASSERT_TRUE(wait_until_metric(node, "repairs_total", 1));
    EXPECT_EQ(get_node(node).get_metric("damaged_ranges_total"), 1);
    EXPECT_EQ(read_history(node), log.get_history());
    EXPECT_EQ(copy_bytes(seek_checkpoint(node, 100).state), first_state);
  }
}

TEST_F(HistoryTest, RetentionBySizeFreesSegmentsAndReadersGetAnError) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 16);
  const uint64_t full_size = get_node(3).get_disk().get_used_bytes();
  set_retention({.max_bytes = kMiB});
  EXPECT_EQ(seek_checkpoint(3, 1399).status, ReadStatus::kOutOfRetention);
  EXPECT_EQ(seek_checkpoint(3, 1399).retained_seek_key, 1400);
  EXPECT_EQ(seek_checkpoint(3, 1400).status, ReadStatus::kOk);
  EXPECT_EQ(query_node<HistoryReply>(3, HistoryRequest{1, 139, 160, 1}).status,
            ReadStatus::kOutOfRetention);
  EXPECT_EQ(read_history(3, 140).size(), 20);
  run_for(storage::SegmentAllocator::kSpareTimeout);
  EXPECT_LT(get_node(3).get_disk().get_used_bytes(), full_size);
}

TEST_F(HistoryTest, RuleThatIsRelaxedAtOnceLeavesNoNodeWaitingForRemovedHistory) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 16);
  run_for(1s);
  // Both rules arrive within one status period.
  for (uint32_t node = 0; node < 5; ++node) {
    ASSERT_TRUE(run_command(node, {RetentionRule{.max_bytes = kMiB}}).is_accepted);
  }
  for (uint32_t node = 0; node < 5; ++node) {
    ASSERT_TRUE(wait_until_metric(node, "retention_slot", 1400));
    ASSERT_TRUE(run_command(node, {RetentionRule{}}).is_accepted);
  }
  run_for(5s);
  for (uint32_t node = 0; node < 5; ++node) {
    EXPECT_EQ(get_node(node).get_metric("healthy"), 1);
    EXPECT_EQ(get_node(node).get_metric("retention_slot"), 1400);
  }
}

TEST_F(HistoryTest, DiskReadThatRetentionOvertakesIsNotReportedAsDamage) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 64);
  get_node(3).get_disk().set_latency(2s, 2s);
  get_replica(1).send_to(get_nodes({3}), HistoryRequest{1, 0, 10, 1});
  run_for(1ms);
  get_node(3).get_disk().set_latency(100us, 500us);
  set_retention({.max_bytes = kMiB});
  run_for(3s);
  EXPECT_EQ(get_replica(1).get_received<HistoryReply>().at(0).status, ReadStatus::kOutOfRetention);
  EXPECT_EQ(get_node(3).get_metric("damaged_ranges_total"), 0);
}

TEST_F(HistoryTest, WipedNodeBecomesHealthyWithTheHistoryThatRetentionByAgeLeft) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 2);
  run_for(20s);
  write_intervals(log, 2);
  set_retention({.max_age = 15s});
  get_node(0).restart_empty();
  run_for(1s);
  trim_log(start_successor(log, {0, 3}, 0));
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));
  EXPECT_EQ(get_node(0).get_metric("retention_slot"), 200);
  EXPECT_EQ(read_history(0, 20).size(), 20);
}

TEST_F(HistoryTest, NodeWhoseWholeHistoryWasDamagedKeepsLaterSegments) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 4);
  set_retention({.max_bytes = kMiB});
  set_retention({});
  crash_nodes({1, 2, 3, 4});
  for (auto& [name, file] : get_node(0).get_disk().get_files()) {
    if (storage::parse_segment_file_name(name)) {
      std::ranges::fill(file.contents, 0);
    }
  }
  // Two intervals and three checkpoints.
  ASSERT_TRUE(wait_until_metric(0, "damaged_ranges_total", 5));
  start_nodes({1, 2, 3, 4});
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));

  crash_nodes({1, 2, 3, 4});
  write_intervals(log, 8);
  EXPECT_EQ(read_history(0, 20).size(), 100);
}

TEST_F(HistoryTest, MinorityOfPeersWithoutTheOldestCheckpointRemovesNoBatch) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 2);
  const Bytes origin_state = log.make_state();
  write_intervals(log, 2);
  set_retention({.max_bytes = kMiB});
  ASSERT_EQ(get_node(0).get_metric("retention_slot"), 200);
  crash_nodes({3, 4});
  for (uint32_t node = 0; node < 3; ++node) {
    corrupt_bytes(node, origin_state);
  }
  ASSERT_TRUE(wait_until_metric(0, "damaged_ranges_total", 1));
  run_for(1s);
  start_nodes({3, 4});
  EXPECT_EQ(read_history(0, 20).size(), 20);
  EXPECT_EQ(copy_bytes(seek_checkpoint(0, 200).state), origin_state);
}

TEST_F(HistoryTest, FullDiskRefusesWritesButTakesFencesAndRecovers) {
  ScriptedLog log = start_log(0);
  simulation::SimulatedDisk& disk = get_node(0).get_disk();
  disk.set_capacity(disk.get_used_bytes());
  while (get_node(0).get_metric("refused_writes_total", "disk_full") == 0) {
    ASSERT_LT(log.get_length(), 500);
    write_intervals(log, 1);
  }
  const ScriptedLog next = start_successor(log, {1, 1}, 1);
  EXPECT_EQ(read_table(0).epoch, next.get_epoch());
  EXPECT_TRUE(read_table(0).is_disk_full);
  trim_log(next);
  disk.set_capacity(UINT64_MAX);
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));
  EXPECT_FALSE(read_table(0).is_disk_full);
  EXPECT_EQ(read_history(0), next.get_history());
}

}  // namespace
}  // namespace fenceline::memory
