#include "memory_fixture.h"
#include "storage/layout.h"

namespace fenceline::memory {
namespace {

class SuspectHistoryTest : public MemoryFixture {
 protected:
  SuspectHistoryTest() { write_intervals(log, 3); }

  void corrupt_batch(uint32_t node, uint64_t batch) {
    corrupt_bytes(node, ByteView(log.get_registers()[batch + 1]).first(32));
  }
  ReadStatus read_batch(uint32_t node, uint64_t batch) {
    return query_node<HistoryReply>(node, HistoryRequest{1, batch, batch + 1, 1}).status;
  }

  ScriptedLog log = start_log(0);
};

TEST_F(SuspectHistoryTest, TransientReadErrorsNeedNoPeerAndNoCopy) {
  crash_nodes({1, 2, 3, 4});
  simulation::SimulatedDisk& disk = get_node(0).get_disk();
  const uint64_t used_bytes = disk.get_used_bytes();
  disk.set_read_fault([](const storage::DiskRequest& /*request*/) { return true; });
  EXPECT_EQ(read_batch(0, 15), ReadStatus::kReadError);
  EXPECT_EQ(seek_checkpoint(0, 200).status, ReadStatus::kReadError);
  run_for(10s);
  EXPECT_EQ(get_node(0).get_metric("disk_failed"), 1);
  disk.set_read_fault({});
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));
  EXPECT_EQ(read_history(0), log.get_history());
  EXPECT_EQ(get_node(0).get_metric("history_checkpoints"), 4);
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
}

TEST_F(SuspectHistoryTest, DamageThatAReadFindsInTheUntrimmedLogIsRepairedAtTheNextTrim) {
  const uint64_t index = log.get_length();
  write_batches(log, 3, {}, 8 * kKiB);
  ASSERT_TRUE(
      wait_until_metric(0, "scrub_passes_total", get_node(0).get_metric("scrub_passes_total") + 1));
  corrupt_batch(0, index - 1);
  const ReadRequest request{
      1, kFirstEpoch, index, 1, /*include_bytes=*/true, /*must_read_disk=*/true};
  ASSERT_EQ(query_node<ReadReply>(0, request).status, ReadStatus::kDamaged);
  trim_log(log);
  // The scrubber pauses for 2 s.
  run_for(500ms);
  EXPECT_EQ(get_node(0).get_metric("repairs_total"), 1);
  EXPECT_EQ(read_history(0), log.get_history());
}

TEST_F(SuspectHistoryTest, ReplacedCopyFileIsRemovedWithoutARetentionRule) {
  const auto count_copy_files = [&] {
    return std::ranges::count_if(get_node(0).get_disk().get_files(), [](const auto& file) {
      return storage::parse_copy_file_name(file.first).has_value();
    });
  };
  std::vector<int64_t> file_counts;
  for (uint64_t repair_count = 1; repair_count <= 2; ++repair_count) {
    corrupt_batch(0, 15);
    ASSERT_TRUE(wait_until_metric(0, "repairs_total", repair_count));
    run_for(1s);
    file_counts.push_back(count_copy_files());
  }
  EXPECT_EQ(file_counts.back(), file_counts.front());
  EXPECT_EQ(read_history(0), log.get_history());
}

TEST_F(SuspectHistoryTest, BadSectorIsFoundAndRepairedWithoutCountingItsIntervalTwice) {
  const uint64_t history_bytes = get_node(0).get_metric("history_bytes");
  get_node(0).get_disk().set_unreadable_page(storage::get_segment_file_name(0), 600 * kKiB);
  ASSERT_TRUE(wait_until_metric(0, "repairs_total", 1));
  run_for(10s);
  EXPECT_TRUE(get_node(0).is_healthy());
  EXPECT_EQ(read_history(0), log.get_history());
  EXPECT_EQ(get_node(0).get_metric("damaged_ranges_total"), 1);
  EXPECT_EQ(get_node(0).get_metric("history_bytes"), history_bytes);
}

TEST_F(SuspectHistoryTest, DamagedNodeServesItsOtherBatchesAndStaysUnhealthyAcrossARestart) {
  crash_nodes({1, 2, 3, 4});
  corrupt_batch(0, 25);
  EXPECT_NE(read_batch(0, 25), ReadStatus::kOk);
  run_for(1s);
  get_node(0).crash();
  get_node(0).start();
  run_for(1ms);
  EXPECT_FALSE(get_node(0).is_healthy());
  EXPECT_EQ(read_batch(0, 24), ReadStatus::kOk);
  EXPECT_EQ(read_batch(0, 26), ReadStatus::kOk);
}

TEST_F(SuspectHistoryTest, TwoCopiesWithDifferentDamageRepairEachOther) {
  crash_nodes({2, 3, 4});
  corrupt_batch(0, 12);
  corrupt_batch(1, 17);
  for (uint32_t node = 0; node < 2; ++node) {
    ASSERT_TRUE(wait_until_metric(node, "repairs_total", 1));
    EXPECT_EQ(read_history(node), log.get_history());
  }
}

}  // namespace
}  // namespace fenceline::memory
