#include "storage/partial_page.h"
#include "store_fixture.h"

namespace fenceline::storage {
namespace {

using testing::ElementsAre;

class StoreTest : public testing::Test, public StoreFixture {
 protected:
  StoreTest() { open_and_renew_mark(); }

  std::vector<std::string> fill_segments(uint64_t segment_count) {
    std::vector<std::string> texts;
    while (store->get_append_position() < segment_count * kSegmentBytes) {
      texts.emplace_back(texts.size() * 997 % store->get_max_payload_bytes(),
                         'a' + texts.size() % 26);
      append_and_sync(texts.back());
    }
    return texts;
  }
};

TEST_F(StoreTest, DiskDurabilityCommitsOnlyAfterTheSync) {
  const Position position = append_text("order").value();
  store->poll(now);
  EXPECT_LE(store->get_committed_position(), position);
  poll_until([&] { return store->get_committed_position() > position; });
  EXPECT_EQ(store->get_durable_position(), store->get_committed_position());
}

TEST_F(StoreTest, MemoryDurabilityCommitsAtOnceAndSyncsInTheBackground) {
  options.durability = config::Durability::kMemory;
  ASSERT_EQ(open_disk(), DiskCondition::kCurrent);
  append_and_sync("first");
  const Position position = append_text("second").value();
  store->poll(now);
  EXPECT_GT(store->get_committed_position(), position);
  EXPECT_LE(store->get_durable_position(), position);
  poll_until([&] { return store->get_durable_position() > position; });
}

TEST_F(StoreTest, RecordsAppendedDuringASyncShareTheNextOne) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(append_text("order"));
    store->poll(now);
  }
  wait_until_idle();
  EXPECT_EQ(get_metric("storage_syncs_total"), 2);
}

TEST_F(StoreTest, SyncLatencyRunsFromTheSubmissionToTheCompletion) {
  ASSERT_TRUE(append_text("order"));
  store->poll(now);
  now += std::chrono::milliseconds(300);
  wait_until_idle();
  Metrics metrics;
  store->collect_metrics(metrics);
  EXPECT_EQ(metrics.get_value("storage_sync_latency_microseconds", "200000"), 0);
  EXPECT_EQ(metrics.get_value("storage_sync_latency_microseconds", "500000"), 1);
}

TEST_F(StoreTest, DeferredRecordWaitsForAnotherRecordARequestOrItsDeadline) {
  const auto count_syncs_after_deferral = [&](const std::function<void()>& end_wait) {
    const Position first = append_text("first").value();
    poll_until([&] { return store->get_committed_position() > first; });
    const uint64_t sync_count = get_metric("storage_syncs_total");
    const Position position =
        store->append({to_byte_view("echo")}, AppendPriority::kDeferred).value();
    const TimePoint deadline = store->poll(now);
    EXPECT_LE(deadline, now + std::chrono::milliseconds(25));
    end_wait();
    poll_until([&] { return store->get_committed_position() > position; });
    const bool is_early = now < deadline;
    wait_until_idle();
    return std::pair(get_metric("storage_syncs_total") - sync_count, is_early);
  };
  using Expected = std::pair<uint64_t, bool>;
  EXPECT_EQ(count_syncs_after_deferral([&] { EXPECT_TRUE(append_text("next")); }),
            Expected(1, true));
  EXPECT_EQ(count_syncs_after_deferral([&] { store->request_commit(); }), Expected(1, true));
  EXPECT_EQ(count_syncs_after_deferral([] {}), Expected(1, false));
}

TEST_F(StoreTest, ReadsCrossSegmentsAtAnyMaxBytes) {
  const std::vector<std::string> expected = fill_segments(5);
  for (const size_t max_bytes : {size_t{0}, size_t{600}, 8 * kKiB, SIZE_MAX}) {
    EXPECT_EQ(read_texts(0, store->get_append_position(), max_bytes).value(), expected);
  }
}

TEST_F(StoreTest, ReadWaitsUntilItsRangeIsDurable) {
  const Position position = append_text("first").value();
  ASSERT_TRUE(append_text("second"));
  EXPECT_THAT(read_texts(position, position + 1, kKiB).value(), ElementsAre("first"));
}

TEST_F(StoreTest, ReadReportsDamageAndServesTheOtherRecords) {
  append_and_sync("before");
  const Position damaged = append_and_sync("damaged");
  const Position after = append_and_sync("after");
  flip_log_bit(damaged + kRecordHeaderBytes);
  EXPECT_EQ(read_texts(0, after + 1, kMiB).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(get_metric("storage_corrupt_reads_total"), 1);
  EXPECT_THAT(read_texts(0, damaged, kMiB).value(), ElementsAre("before"));
  EXPECT_THAT(read_texts(after, after + 1, kMiB).value(), ElementsAre("after"));

  disk.get_files().erase(get_segment_file_name(0));
  EXPECT_EQ(read_texts(0, damaged, kMiB).error().code, ErrorCode::kCorrupt);
}

TEST_F(StoreTest, RemovalStopsAtTheReplayPosition) {
  fill_segments(2);
  const Position replay_position = store->get_append_position();
  const std::vector<std::string> expected = fill_segments(5);
  store->remove_before(store->get_append_position());
  store->save_metadata({}, replay_position);
  wait_until_idle();
  EXPECT_EQ(read_texts(0, 1, kKiB).error().code, ErrorCode::kOutOfRetention);
  EXPECT_EQ(get_metric("disk_bytes"), disk.get_used_bytes());
  ASSERT_EQ(open_disk(), DiskCondition::kCurrent);
  // The start does not wait for removals.
  EXPECT_TRUE(disk.get_files().contains(get_segment_file_name(1)));
  wait_until_idle();
  EXPECT_FALSE(disk.get_files().contains(get_segment_file_name(1)));
  EXPECT_EQ(replay_texts(), expected);
}

TEST_F(StoreTest, FullDiskAcceptsReservedRecordsAndMetadataThenRecovers) {
  disk.set_capacity(disk.get_used_bytes());
  const std::string text(1000, 'x');
  while (append_text(text)) {
    wait_until_idle();
  }
  EXPECT_EQ(get_metric("disk_full"), 1);
  EXPECT_TRUE(append_text(text, AppendPriority::kReserved));
  wait_for_version(store->save_metadata(Bytes(kSegmentBytes / 64, 1), 0));
  ASSERT_EQ(open_disk(), DiskCondition::kCurrent);
  poll_until([&] { return store->get_error().has_value(); });

  disk.set_capacity(UINT64_MAX);
  poll_until([&] { return append_text(text).has_value(); });
  EXPECT_EQ(get_metric("disk_full"), 0);
}

TEST_F(StoreTest, FailedLogWriteIsRetriedAndNeverCommitted) {
  for (const auto& [file_name, size] : std::map<std::string, size_t>{
           {get_segment_file_name(0), kPageBytes}, {kPartialPageFileName, 5}}) {
    auto file = disk.get_files().extract(file_name);
    const uint64_t failure_count = get_metric("storage_failed_writes_total");
    const Position position = append_text(std::string(size, 'x')).value();
    poll_until([&] { return get_metric("storage_failed_writes_total") >= failure_count + 2; });
    EXPECT_LE(store->get_committed_position(), position);
    disk.get_files().insert(std::move(file));
    poll_until([&] { return store->get_committed_position() > position; });
    EXPECT_FALSE(store->get_error());
  }
}

TEST_F(StoreTest, IdleStoreFindsItsDirectoryDeleted) {
  wait_until_idle();
  EXPECT_EQ(store->get_fault(), DiskFault::kNone);
  disk.wipe();
  now += std::chrono::seconds(1);
  wait_until_idle();
  EXPECT_EQ(store->get_fault(), DiskFault::kFailed);
}

TEST_F(StoreTest, HungWriteIsAFaultAndStopsCommitsWithMemoryDurability) {
  options.durability = config::Durability::kMemory;
  ASSERT_EQ(open_disk(), DiskCondition::kCurrent);
  wait_until_idle();
  disk.set_latency(std::chrono::seconds(4), std::chrono::seconds(4));
  ASSERT_TRUE(append_text("first"));
  store->poll(now);
  EXPECT_EQ(store->get_fault(), DiskFault::kNone);

  disk.set_latency({}, {});
  now += std::chrono::seconds(3);
  const Position position = append_text("second").value();
  store->poll(now);
  EXPECT_EQ(store->get_fault(), DiskFault::kHung);
  EXPECT_LE(store->get_committed_position(), position);
  wait_until_idle();
  EXPECT_EQ(store->get_fault(), DiskFault::kNone);
}

TEST_F(StoreTest, MetadataBecomesDurableUnderContinuousUpdates) {
  for (uint8_t index = 0; index < 50; ++index) {
    ASSERT_TRUE(append_text("order"));
    store->save_metadata({index}, 0);
    EXPECT_THAT(copy_bytes(store->get_metadata()), ElementsAre(index));
    now += std::chrono::microseconds(100);
    store->poll(now);
  }
  EXPECT_GT(store->get_durable_metadata_version(), 10);
}

}  // namespace
}  // namespace fenceline::storage
