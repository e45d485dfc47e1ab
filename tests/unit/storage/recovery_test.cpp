#include <set>

#include "storage/manifest.h"
#include "store_fixture.h"

namespace fenceline::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RecoveryTest : public testing::Test, public StoreFixture {};

TEST_F(RecoveryTest, ConditionPersistsUntilTheMarkIsRenewed) {
  EXPECT_EQ(open_disk(), DiskCondition::kFormatted);
  EXPECT_EQ(open_disk(), DiskCondition::kFormatted);
  open_and_renew_mark();
  EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
  cut_power();
  EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
  append_and_sync("abstention");
  EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
}

TEST_F(RecoveryTest, ProcessCrashDuringTheFirstRenewalIsNotTakenForAReboot) {
  std::set<DiskCondition> conditions;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    StoreFixture fixture(seed);
    fixture.open_disk();
    fixture.store->renew_mark(1);
    for (uint64_t step = 0; step < seed % 12; ++step) {
      fixture.now += std::chrono::microseconds(100);
      fixture.store->poll(fixture.now);
    }
    fixture.crash_process();
    conditions.insert(fixture.open_disk());
  }
  EXPECT_THAT(conditions, ElementsAre(DiskCondition::kCurrent, DiskCondition::kFormatted));
}

TEST_F(RecoveryTest, OldDiskStaysOldAfterItPassesTheMarkAndAfterAReboot) {
  open_and_renew_mark();
  append_and_sync("first");
  const auto snapshot = disk.take_snapshot();
  append_and_sync("second");
  crash_process();
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(open_disk(), DiskCondition::kOld);
  append_and_sync(std::string(5000, 'x'));
  EXPECT_EQ(open_disk(), DiskCondition::kOld);
  cut_power();
  EXPECT_EQ(open_disk(), DiskCondition::kOld);
}

TEST_F(RecoveryTest, DiskOfAnEarlierKeyIsOldAlthoughItReachesItsMark) {
  open_and_renew_mark();
  options.key_version = 2;
  EXPECT_EQ(open_disk(), DiskCondition::kOld);
  EXPECT_EQ(open_disk(), DiskCondition::kOld);
  open_and_renew_mark();
  EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
}

TEST_F(RecoveryTest, ReplayOmitsRecordsThatAnotherProcessAppendsAfterTheRecovery) {
  open_and_renew_mark();
  append_and_sync("recovered");
  const auto earlier_files = disk.take_snapshot();
  append_and_sync("later");
  const auto later_segment = get_segment_file(0);
  cut_power();
  disk.restore_snapshot(earlier_files);
  open_disk();
  get_segment_file(0) = later_segment;
  EXPECT_THAT(replay_texts(), testing::ElementsAre("recovered"));
}

TEST_F(RecoveryTest, DiskThatLacksOnlyMetadataIsOld) {
  open_and_renew_mark();
  const auto snapshot = disk.take_snapshot();
  wait_for_version(store->save_metadata({1}, 0));
  crash_process();
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(open_disk(), DiskCondition::kOld);
}

TEST_F(RecoveryTest, CopyOfAFormattedDiskIsOldOnceTheNodeHasRun) {
  const auto snapshot = disk.take_snapshot();
  open_and_renew_mark();
  crash_process();
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(open_disk(), DiskCondition::kOld);
}

TEST_F(RecoveryTest, EmptyDiskIsNeverTakenForAFormattedOne) {
  disk.wipe();
  EXPECT_EQ(open_disk(), DiskCondition::kEmpty);
  append_and_sync("abstention");
  EXPECT_EQ(open_disk(), DiskCondition::kEmpty);
}

TEST_F(RecoveryTest, EveryBitFlipInTheLastRecordIsDamageEvenWithoutTheMark) {
  open_and_renew_mark();
  append_and_sync("first");
  const Position position = append_and_sync("last");
  cut_power();
  const auto snapshot = disk.take_snapshot();
  for (size_t bit_index = 0; bit_index < (kRecordHeaderBytes + 4) * 8; ++bit_index) {
    disk.restore_snapshot(snapshot);
    flip_log_bit(position + bit_index / 8, bit_index % 8);
    EXPECT_EQ(open_disk(), DiskCondition::kDamaged) << "bit_index " << bit_index;
  }
}

TEST_F(RecoveryTest, ZeroedSectorIsDamageIfALaterTrailerCoversIt) {
  open_and_renew_mark();
  append_and_sync("first");
  append_and_sync("second");
  cut_power();
  std::fill_n(get_segment_file(0).contents.begin(), kSectorBytes, 0);
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

TEST_F(RecoveryTest, RecordsBehindATornWriteNeverReappear) {
  // A prewrite would erase them even if recovery did not.
  options.durability = config::Durability::kMemory;
  open_and_renew_mark();
  // Segment allocation finishes here, so no later manifest states that the next writes are durable.
  append_and_sync("first");
  const Position torn_position = store->get_append_position();
  ASSERT_TRUE(append_text(std::string(kPageBytes - kRecordHeaderBytes, 'x')));
  ASSERT_TRUE(append_text("intact, in the same write"));
  wait_until_idle();
  cut_power();
  std::fill_n(get_segment_file(0).contents.begin() + torn_position, kSectorBytes, 0);
  EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
  EXPECT_EQ(get_metric("storage_torn_writes_total"), 1);
  append_and_sync("new");
  open_disk();
  EXPECT_THAT(replay_texts(), ElementsAre("first", "new"));
}

TEST_F(RecoveryTest, TruncationAtARecordBoundaryIsDamageAndTheLogContinues) {
  open_and_renew_mark();
  append_and_sync("kept");
  const Position position = append_and_sync("lost");
  cut_power();
  get_segment_file(0).contents.resize(position);
  get_segment_file(0).size = position;
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
  open_and_renew_mark();
  append_and_sync("new");
  EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
  EXPECT_THAT(replay_texts(), ElementsAre("kept", "new"));
}

TEST_F(RecoveryTest, EitherManifestCopyRepairsTheOther) {
  open_and_renew_mark();
  wait_for_version(store->save_metadata({42}, 0));
  crash_process();
  disk.get_files().at(get_manifest_file_name(0)).contents[20] ^= 1;
  EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
  disk.get_files().erase(get_manifest_file_name(1));
  EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
  EXPECT_THAT(copy_bytes(store->get_metadata()), ElementsAre(42));
}

TEST_F(RecoveryTest, LossOfBothManifestCopiesIsDamage) {
  open_and_renew_mark();
  append_and_sync("order");
  crash_process();
  disk.get_files().erase(get_manifest_file_name(0));
  disk.get_files().erase(get_manifest_file_name(1));
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
  EXPECT_THAT(replay_texts(), IsEmpty());
}

TEST_F(RecoveryTest, MemoryDurabilityRestoresUnsyncedRecordsAfterAProcessCrash) {
  options.durability = config::Durability::kMemory;
  open_and_renew_mark();
  append_and_sync("synced");
  ASSERT_TRUE(append_text("staged"));
  store->poll(now);
  crash_process();
  options.durability = config::Durability::kDisk;
  EXPECT_EQ(open_disk(), DiskCondition::kCurrent);
  EXPECT_GT(get_metric("storage_restored_bytes_total"), 0);
  EXPECT_THAT(replay_texts(), ElementsAre("synced", "staged"));
}

TEST_F(RecoveryTest, DiskStatesWhetherItWasSyncedWhateverTheDurabilityIsNow) {
  options.durability = config::Durability::kMemory;
  open_and_renew_mark();
  cut_power();
  options.durability = config::Durability::kDisk;
  open_disk();
  wait_for_version(store->record_clean_stop());
  open_disk();
  EXPECT_TRUE(store->may_lack_commits());

  open_and_renew_mark();
  cut_power();
  options.durability = config::Durability::kMemory;
  open_disk();
  EXPECT_FALSE(store->may_lack_commits());

  open_and_renew_mark();
  wait_for_version(store->record_clean_stop());
  open_disk();
  EXPECT_TRUE(store->may_lack_commits());
  wait_for_version(store->record_clean_stop());
  cut_power();
  open_disk();
  EXPECT_FALSE(store->may_lack_commits());
}

TEST_F(RecoveryTest, RefusesTheDiskOfAnotherNodeAndASecondFormat) {
  EXPECT_THAT(format_store(disk, options).error().message, HasSubstr("already holds a store"));
  open_disk();
  crash_process();
  EXPECT_THAT(format_store(disk, options).error().message, HasSubstr("already holds a store"));
  options.node = {3};
  EXPECT_THAT(open_store(disk, options).error().message, HasSubstr("memory-0 of this cluster"));
  options.cluster_id[0] = 1;
  EXPECT_THAT(open_store(disk, options).error().message, HasSubstr("another cluster"));
}

TEST_F(RecoveryTest, Version1BundleCopiedOverAStoreIsDamageAndNoFirstStart) {
  open_and_renew_mark();
  while (append_and_sync(std::string(kKiB, 'x')) < kSegmentBytes) {
  }
  cut_power();
  const Manifest formatted{.layout = {kSegmentBytes, options.salt},
                           .condition = DiskCondition::kFormatted,
                           .end_segment = 1};
  ASSERT_TRUE(store_manifest(disk, disk.list_files().value(), {formatted}));
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

}  // namespace
}  // namespace fenceline::storage
