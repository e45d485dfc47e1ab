#include <fmt/core.h>

#include "store_fixture.h"

namespace fenceline::storage {
namespace {

using testing::ElementsAre;

class ReadErrorTest : public testing::Test, public StoreFixture {
 protected:
  ReadErrorTest() { open_and_renew_mark(); }

  Position find_next_record(Position position) {
    std::optional<Position> next;
    store->find_next_record(position, store->get_append_position(),
                            [&](Position found) { next = found; });
    poll_until([&] { return next.has_value(); });
    return next.value_or(0);
  }
};

TEST_F(ReadErrorTest, FailureOfAnyReadOfAStartLosesNothing) {
  wait_for_version(store->save_metadata({42}, 0));
  append_and_sync("in a segment");
  ASSERT_TRUE(append_text("in the partial page"));
  wait_until_idle();
  cut_power();
  const auto snapshot = disk.take_snapshot();
  for (const int failure_count : {1, 2, 1000}) {
    int read_count = 1;
    for (int first_failure = 0; first_failure < read_count; ++first_failure) {
      SCOPED_TRACE(fmt::format("{} failures from read {}", failure_count, first_failure));
      disk.restore_snapshot(snapshot);
      read_count = 0;
      disk.set_read_fault([&](const DiskRequest& /*request*/) {
        return ++read_count > first_failure && read_count <= first_failure + failure_count;
      });
      std::ignore = open_store(disk, options);
      disk.set_read_fault({});
      EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
      EXPECT_THAT(copy_bytes(store->get_metadata()), ElementsAre(42));
      EXPECT_THAT(replay_texts(), ElementsAre("in a segment", "in the partial page"));
      cut_power();
    }
  }
}

TEST_F(ReadErrorTest, UnreadablePageIsSkippedOnlyOnRequestAndThenBlocksNoStart) {
  append_and_sync("kept");
  const Position position = append_and_sync("lost");
  crash_process();
  disk.set_unreadable_page(get_segment_file_name(0), position);
  EXPECT_EQ(open_store(disk, options).error().code, ErrorCode::kSystem);
  options.should_skip_unreadable_data = true;
  EXPECT_GE(open_disk(), DiskCondition::kOld);
  options.should_skip_unreadable_data = false;
  open_and_renew_mark();
  append_and_sync("new");
  EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
  EXPECT_THAT(replay_texts(), ElementsAre("kept", "new"));
}

TEST_F(ReadErrorTest, OneUnreadableManifestLeavesTheOther) {
  for (size_t copy_index = 0; copy_index < kManifestCopyCount; ++copy_index) {
    disk.set_unreadable_page(get_manifest_file_name(copy_index), 0);
    EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
  }
}

TEST_F(ReadErrorTest, ManifestsThatFailTheirChecksumsArePreserved) {
  crash_process();
  for (size_t copy_index = 0; copy_index < kManifestCopyCount; ++copy_index) {
    disk.get_files().at(get_manifest_file_name(copy_index)).contents[20] ^= 1;
  }
  const Bytes damaged = disk.get_files().at("manifest.1").contents;
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
  EXPECT_EQ(disk.get_files().at("manifest.1.damaged-0").contents, damaged);
}

TEST_F(ReadErrorTest, BadSectorHidesOnlyItsOwnRecordsAndIsNoDiskFault) {
  append_and_sync("before");
  const Position lost = append_and_sync(std::string(kPageBytes, 'x'));
  const Position next = append_and_sync("after");
  disk.set_unreadable_page(get_segment_file_name(0), lost);
  std::optional<Result<RecordRun>> run;
  store->read(0, next + 1, kMiB, [&](Result<RecordRun> result) { run = std::move(result); });
  poll_until([&] { return run.has_value(); });
  EXPECT_TRUE(run && *run && (*run)->records.size() == 1);
  EXPECT_EQ(read_texts(lost, next, kMiB).error().code, ErrorCode::kSystem);
  EXPECT_EQ(find_next_record(lost), next);
  EXPECT_EQ(store->get_fault(), DiskFault::kNone);
}

TEST_F(ReadErrorTest, FlippedPayloadBitHidesOnlyItsRecord) {
  const Position damaged = store->get_append_position();
  ASSERT_TRUE(append_text("damaged"));
  const Position next = append_and_sync("in the same page");
  flip_log_bit(damaged + kRecordHeaderBytes);
  EXPECT_EQ(find_next_record(damaged), next);
}

TEST_F(ReadErrorTest, DiskIsFailedWhileItReadsNothing) {
  const Position position = append_and_sync("order");
  disk.set_read_fault([](const DiskRequest& /*request*/) { return true; });
  EXPECT_FALSE(read_texts(position, position + 1, 0));
  EXPECT_EQ(store->get_fault(), DiskFault::kFailed);
  disk.set_read_fault({});
  poll_until([&] { return store->get_fault() == DiskFault::kNone; });
}

}  // namespace
}  // namespace fenceline::storage
