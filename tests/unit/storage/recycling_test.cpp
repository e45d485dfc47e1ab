// Recycled segments hold the records of their former segment wherever the log has not written yet.
#include <random>

#include "storage/file_remover.h"
#include "storage/segment_allocator.h"
#include "store_fixture.h"

namespace fenceline::storage {
namespace {

using testing::ElementsAre;

// Its log ends in a recycled segment, and its payloads are random, as ciphertext is.
class RecycledStore : public StoreFixture {
 public:
  // The segments that a store keeps allocated from a segment boundary on.
  static constexpr size_t kHeadroomCount = 4;

  explicit RecycledStore(uint64_t seed = 1) : StoreFixture(seed), random_(seed) {
    open_and_renew_mark();
    advance_log(10);
    FENCELINE_CHECK(has_stale_bytes());
  }

  std::string make_random_text(size_t size) {
    std::string text(size, 0);
    std::ranges::generate(text, [&] { return static_cast<char>(1 + random_() % 255); });
    return text;
  }

  // Releases all earlier records, so replay starts at the append position.
  void release_log() {
    const Position position = store->get_append_position();
    store->save_metadata({}, position);
    store->remove_before(position);
  }

  void advance_log(uint64_t segment_count) {
    const Position end = store->get_append_position() + segment_count * kSegmentBytes;
    while (store->get_append_position() < end) {
      append_and_sync(make_random_text(4000));
      release_log();
      wait_until_idle();
    }
  }

  bool has_stale_bytes() {
    const Position position = store->get_append_position();
    const Bytes& contents = get_segment_file(position).contents;
    return contents.size() > kSegmentBytes &&
           !is_all_zeros(ByteView(contents).first(kSegmentBytes).subspan(position % kSegmentBytes));
  }

  size_t count_segment_files() {
    return std::ranges::count_if(disk.get_files(),
                                 [](const auto& file) { return file.first.ends_with(".seg"); });
  }

 private:
  std::mt19937_64 random_;
};

class RecyclingTest : public testing::Test, public RecycledStore {};

TEST_F(RecyclingTest, SteadyRetentionCreatesNoSegmentAndKeepsDiskUseConstant) {
  const uint64_t created_count = get_metric("storage_created_segments_total");
  const uint64_t recycled_count = get_metric("storage_recycled_segments_total");
  const uint64_t used_bytes = disk.get_used_bytes();
  advance_log(20);
  EXPECT_EQ(get_metric("storage_created_segments_total"), created_count);
  EXPECT_EQ(get_metric("storage_recycled_segments_total"), recycled_count + 20);
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
  EXPECT_EQ(get_metric("disk_bytes"), used_bytes);
}

TEST_F(RecyclingTest, RecycledSegmentsAreNotPrewritten) {
  const Position position = store->get_append_position() + kSegmentBytes;
  const Bytes& contents = get_segment_file(position).contents;
  EXPECT_LT(std::ranges::count(ByteView(contents).first(kSegmentBytes), 0), kSegmentBytes / 16);
}

// A stale record starts at every page, which is also where the log ends.
TEST_F(RecyclingTest, StaleRecordsAreNeitherReplayedNorDamage) {
  append_and_sync("new");
  cut_power();
  EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
  EXPECT_THAT(replay_texts(), ElementsAre("new"));
  EXPECT_EQ(get_metric("storage_torn_writes_total"), 0);
}

TEST_F(RecyclingTest, EveryCombinationOfStaleAndWrittenSectorsIsATornWrite) {
  const auto earlier_files = disk.take_snapshot();
  const std::string text = make_random_text(3 * kSectorBytes);
  const Position position = append_and_sync(text);
  const Bytes written = get_segment_file(position).contents;
  cut_power();
  for (unsigned written_mask = 0; written_mask < 256; ++written_mask) {
    disk.restore_snapshot(earlier_files);
    for (size_t index = 0; index < 8; ++index) {
      const size_t offset = position % kSegmentBytes + index * kSectorBytes;
      if ((written_mask >> index & 1) != 0) {
        std::copy_n(&written[offset], kSectorBytes, &get_segment_file(position).contents[offset]);
      }
    }
    ASSERT_EQ(open_disk(), DiskCondition::kMarkMissing) << "written_mask " << written_mask;
    // The record occupies the first four sectors.
    ASSERT_EQ(replay_texts(), std::vector(written_mask % 16 == 15 ? 1 : 0, text));
  }
}

TEST_F(RecyclingTest, EveryBitFlipOrOverwrittenSectorInTheLastRecordIsDamage) {
  const Position position = append_and_sync(make_random_text(2 * kSectorBytes));
  cut_power();
  const auto snapshot = disk.take_snapshot();
  for (size_t bit_index = 0; bit_index < (kRecordHeaderBytes + 2 * kSectorBytes) * 8;
       bit_index += bit_index < kRecordHeaderBytes * 8 ? 1 : 61) {
    disk.restore_snapshot(snapshot);
    flip_log_bit(position + bit_index / 8, bit_index % 8);
    ASSERT_EQ(open_disk(), DiskCondition::kDamaged) << "bit_index " << bit_index;
  }
  disk.restore_snapshot(snapshot);
  std::ranges::copy(make_random_text(kSectorBytes),
                    &get_segment_file(position).contents[position % kSegmentBytes + kSectorBytes]);
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

TEST_F(RecyclingTest, StaleSectorIsDamageIfALaterTrailerCoversIt) {
  const Position position = store->get_append_position();
  const Bytes stale = get_segment_file(position).contents;
  append_and_sync("first");
  append_and_sync("second");
  cut_power();
  const size_t offset = position % kSegmentBytes;
  std::copy_n(&stale[offset], kSectorBytes, &get_segment_file(position).contents[offset]);
  EXPECT_EQ(open_disk(), DiskCondition::kDamaged);
}

TEST_F(RecyclingTest, PartialPageIsRestoredIntoAStaleSector) {
  ASSERT_TRUE(append_text("short"));
  wait_until_idle();
  cut_power();
  EXPECT_EQ(open_disk(), DiskCondition::kMarkMissing);
  EXPECT_THAT(replay_texts(), ElementsAre("short"));
}

TEST_F(RecyclingTest, SegmentThatTwoProcessesWroteIsRemovedInsteadOfRecycled) {
  append_and_sync(make_random_text(4000));
  ASSERT_EQ(open_disk(), DiskCondition::kCurrent);
  const size_t file_count = count_segment_files();
  for (int page_count = 0; page_count < 64; ++page_count) {
    append_and_sync(make_random_text(4000));
    release_log();
    wait_until_idle();
    simulation::SimulatedDisk copy(1, [this] { return now; });
    copy.restore_snapshot(disk.take_snapshot());
    ASSERT_EQ(open_store(copy, options).value()->get_condition(), DiskCondition::kMarkMissing);
  }
  EXPECT_GT(get_metric("storage_recycled_segments_total"), 0);
  EXPECT_LE(count_segment_files(), file_count + 1);
}

// The instants cover each request of the recycling: the table, both manifest updates and the
// rename.
TEST(RecyclingCrashTest, PowerCutAtAnyStepKeepsEveryCommitAndDetectsDamageInTheLast) {
  uint64_t stale_end_count = 0;
  for (uint64_t step_count = 1; step_count <= 400; ++step_count) {
    SCOPED_TRACE(step_count);
    RecycledStore fixture(step_count);
    std::map<Position, std::string> texts;
    for (uint64_t step = 0; step < step_count; ++step) {
      if (fixture.store->get_durable_position() == fixture.store->get_append_position()) {
        fixture.store->save_metadata({}, texts.empty() ? 0 : texts.rbegin()->first);
        fixture.store->remove_before(fixture.store->get_append_position());
        const std::string text = fixture.make_random_text(4000);
        texts[fixture.append_text(text).value()] = text;
      }
      fixture.store->poll(fixture.now += std::chrono::microseconds(50));
    }
    const auto last_durable = texts.lower_bound(fixture.store->get_durable_position());
    stale_end_count += fixture.has_stale_bytes() ? 1 : 0;
    fixture.cut_power();
    const auto snapshot = fixture.disk.take_snapshot();
    ASSERT_EQ(fixture.open_disk(), DiskCondition::kMarkMissing);
    Position replayed_end = 0;
    ASSERT_TRUE(fixture.store->replay([&](const Record& record) {
      EXPECT_EQ(to_string_view(record.payload), texts[record.position]);
      replayed_end = record.get_end();
    }));
    if (last_durable != texts.begin()) {
      const Position position = std::prev(last_durable)->first;
      ASSERT_GT(replayed_end, position);
      fixture.disk.restore_snapshot(snapshot);
      fixture.flip_log_bit(position + 1000);
      ASSERT_EQ(fixture.open_disk(), DiskCondition::kDamaged);
    }
  }
  EXPECT_GT(stale_end_count, 300);
}

TEST_F(RecyclingTest, SurplusIsRemovedAndSoAreTheSparesOfAnIdleLog) {
  for (int page_count = 0; page_count < 80; ++page_count) {
    append_and_sync(make_random_text(4000));
  }
  release_log();
  run_for(std::chrono::seconds(1));
  EXPECT_EQ(count_segment_files(), kHeadroomCount + SegmentAllocator::kMaxSpareCount);
  run_for(SegmentAllocator::kSpareTimeout);
  EXPECT_EQ(count_segment_files(), kHeadroomCount);
}

TEST_F(RecyclingTest, FullDiskKeepsNoSpareSegment) {
  ASSERT_GT(count_segment_files(), kHeadroomCount);
  disk.set_capacity(disk.get_used_bytes());
  bool is_written = false;
  store->write_copy_file({Bytes(kPageBytes)}, [&](const CopyFile&) { is_written = true; });
  run_for(std::chrono::seconds(1));
  EXPECT_TRUE(is_written);
  EXPECT_EQ(count_segment_files(), kHeadroomCount);
}

class FileRemoverTest : public testing::Test {
 protected:
  static constexpr uint64_t kFileBytes = 10 * FileRemover::kStepBytes;
  static constexpr Duration kStepDuration = std::chrono::milliseconds(1);

  FileRemoverTest() {
    disk.set_latency(kStepDuration, kStepDuration);
    disk.get_files()["file"].size = kFileBytes;
    remover.enqueue_file("file", kFileBytes);
  }

  Duration measure_removal(bool is_disk_full) {
    while (!disk.get_files().empty()) {
      const TimePoint deadline =
          remover.poll(now, append_position += log_growth_bytes, is_disk_full);
      now = std::min(deadline, disk.get_next_completion_time());
      disk.run_callbacks();
      EXPECT_EQ(remover.get_queued_bytes(), disk.get_used_bytes());
    }
    return now - TimePoint();
  }

  TimePoint now;
  simulation::SimulatedDisk disk{1, [this] { return now; }};
  FileRemover remover{disk};
  Position append_position = 0;
  uint64_t log_growth_bytes = 1;
};

TEST_F(FileRemoverTest, PausesAfterEachStep) {
  EXPECT_EQ(measure_removal(false), (10 + 9 * FileRemover::kPauseFactor) * kStepDuration);
}

TEST_F(FileRemoverTest, DoesNotPauseBesideAnIdleLog) {
  log_growth_bytes = 0;
  EXPECT_EQ(measure_removal(false), 10 * kStepDuration);
}

TEST_F(FileRemoverTest, FreesExpeditedBytesWithoutPauses) {
  remover.expedite_bytes(kFileBytes - FileRemover::kStepBytes);
  EXPECT_EQ(measure_removal(false), (10 + FileRemover::kPauseFactor) * kStepDuration);
}

TEST_F(FileRemoverTest, RemovesTheWholeFileFromAFullDisk) {
  EXPECT_EQ(measure_removal(true), kStepDuration);
}

}  // namespace
}  // namespace fenceline::storage
