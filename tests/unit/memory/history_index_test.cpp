#include "memory/history/history_index.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace fenceline::memory {
namespace {

using testing::ElementsAre;

// Batch b is register b + 1 of one epoch, at position 100 b.
Extent make_extent(uint64_t first, uint64_t end, uint64_t initial_length = 0) {
  return {{first, end}, {Epoch{0, 1}, first + 1, {100 * first, 100 * end}, initial_length}};
}

void add_checkpoint(HistoryIndex& index, uint64_t batch_count, WallTime timestamp = {}) {
  Checkpoint checkpoint;
  checkpoint.timestamp = timestamp;
  checkpoint.batch_count = batch_count;
  index.add_checkpoint(checkpoint, {100 * batch_count, 100 * batch_count + 1}, 1000);
}

ValueLocation get_location(const HistoryIndex& index, uint64_t batch) {
  return index.locate_batch(batch).value_or(Extent{}).location;
}

TEST(HistoryIndexTest, CheckpointInsideAnIntervalSplitsItsExtentsAndGaps) {
  HistoryIndex index;
  add_checkpoint(index, 30);
  index.add_extent(make_extent(5, 20));
  add_checkpoint(index, 10);
  add_checkpoint(index, 25);
  EXPECT_THAT(index.get_gaps(),
              ElementsAre(BatchRange{0, 5}, BatchRange{20, 25}, BatchRange{25, 30}));
  EXPECT_EQ(get_location(index, 12).first_index, 13);
}

TEST(HistoryIndexTest, SeekHintAppliesOnlyToLaterBatchesOfItsExtent) {
  HistoryIndex index;
  add_checkpoint(index, 30);
  index.add_extent(make_extent(0, 30));
  index.add_seek_hint(10, 1000);
  index.add_seek_hint(12, 9999);
  EXPECT_EQ(get_location(index, 9).span.begin, 0);
  EXPECT_EQ(get_location(index, 15).span.begin, 1000);
}

TEST(HistoryIndexTest, MergeNeverScansAcrossTheRecordsOfAReplacedLog) {
  HistoryIndex index;
  add_checkpoint(index, 10);
  add_checkpoint(index, 20);
  index.add_extent(make_extent(0, 10));
  index.add_extent(make_extent(10, 20, 11));
  index.remove_checkpoint(10);
  EXPECT_EQ(index.get_intervals().size(), 2);
  EXPECT_EQ(get_location(index, 10).span.begin, 1000);
}

TEST(HistoryIndexTest, NoExpiryRemovesAStoredBatchThatIsHeld) {
  HistoryIndex index;
  for (uint64_t end = 10; end <= 40; end += 10) {
    add_checkpoint(index, end);
  }
  index.add_extent(make_extent(0, 10));
  index.add_extent(make_extent(20, 30));
  index.set_held_batch(5);
  index.expire_before(40);
  index.remove_checkpoint(0);
  EXPECT_EQ(index.get_annotations().expired_batch_count, 0);
  // Batches 10 to 20 are missing, so there is nothing to keep of them.
  index.set_held_batch(15);
  index.expire_before(40);
  EXPECT_EQ(index.get_annotations().expired_batch_count, 20);
  index.set_held_batch(30);
  index.remove_before(30);
  EXPECT_EQ(index.get_annotations().expired_batch_count, 20);
}

TEST(HistoryIndexTest, SizeIsBoundedAndEveryBatchStaysReachable) {
  HistoryIndex index;
  const uint64_t end_batch = 10 * (HistoryIndex::kMaxIntervals + 200);
  for (uint64_t first = 0; first < end_batch; first += 10) {
    add_checkpoint(index, first + 10);
    index.add_extent(make_extent(first, first + 10));
  }
  EXPECT_EQ(index.get_intervals().size(), HistoryIndex::kMaxIntervals);
  EXPECT_LT(wire::get_encoded_size(index.get_intervals()), 600 * kKiB);
  EXPECT_TRUE(index.is_complete());
  for (uint64_t batch = 0; batch < end_batch; ++batch) {
    ASSERT_EQ(get_location(index, batch).first_index, batch + 1);
    ASSERT_TRUE(get_location(index, batch).span.contains(100 * batch));
  }
}

TEST(HistoryIndexTest, CheckpointWithoutATimestampExpiresWithTheNextOne) {
  const WallTime start_time{std::chrono::hours(1000)};
  const RetentionRule rule{0, std::chrono::hours(1)};
  HistoryIndex index;
  add_checkpoint(index, 10);
  add_checkpoint(index, 20, start_time);
  add_checkpoint(index, 30, start_time + 2 * rule.max_age);
  index.apply_retention(rule, start_time + rule.max_age, start_time + 2 * rule.max_age);
  EXPECT_EQ(index.get_origin().batch_count, 0);
  index.apply_retention(rule, start_time + 2 * rule.max_age, start_time + 2 * rule.max_age);
  EXPECT_EQ(index.get_origin().batch_count, 20);
}

TEST(HistoryIndexTest, MinimumAgeKeepsHistoryBeyondTheSizeLimit) {
  const WallTime start_time{std::chrono::hours(1000)};
  const RetentionRule rule{.max_bytes = 1, .min_age = std::chrono::hours(10)};
  HistoryIndex index;
  for (int hour = 1; hour <= 4; ++hour) {
    add_checkpoint(index, 10 * hour, start_time + std::chrono::hours(hour));
  }
  const auto apply_rule = [&](int wall_hour, int log_hour) {
    index.apply_retention(rule, start_time + std::chrono::hours(wall_hour),
                          start_time + std::chrono::hours(log_hour));
    return index.get_origin().batch_count;
  };
  EXPECT_EQ(apply_rule(11, 11), 0);
  // A step of the node's own clock removes nothing.
  EXPECT_EQ(apply_rule(100, 11), 0);
  EXPECT_EQ(apply_rule(13, 13), 20);
  EXPECT_FALSE(index.can_retain_more(rule, start_time + std::chrono::hours(13)));
  EXPECT_TRUE(index.can_retain_more({.max_bytes = 1, .min_age = std::chrono::hours(12)},
                                    start_time + std::chrono::hours(13)));
}

TEST(HistoryIndexTest, IntervalInstalledDuringAClockStepExpiresOnTime) {
  const WallTime start_time{std::chrono::hours(1000)};
  const RetentionRule rule{0, std::chrono::hours(1)};
  HistoryIndex index;
  add_checkpoint(index, 10, start_time);
  index.raise_newest_timestamp(start_time + 100 * rule.max_age);
  add_checkpoint(index, 20, start_time);
  index.apply_retention(rule, start_time, start_time);
  EXPECT_EQ(index.get_origin().batch_count, 0);
  index.apply_retention(rule, start_time + 2 * rule.max_age, start_time + 2 * rule.max_age);
  EXPECT_EQ(index.get_origin().batch_count, 10);
}

TEST(HistoryIndexTest, RestoreRejectsUnorderedIntervalsAndOverlappingExtents) {
  std::vector<Interval> intervals(2);
  EXPECT_FALSE(HistoryIndex().restore_intervals({}));
  EXPECT_FALSE(HistoryIndex().restore_intervals(intervals));
  intervals[1].batch_count = 10;
  intervals[1].extents = {make_extent(0, 6), make_extent(5, 10)};
  EXPECT_FALSE(HistoryIndex().restore_intervals(intervals));
  intervals[1].extents.pop_back();
  EXPECT_TRUE(HistoryIndex().restore_intervals(intervals));
}

}  // namespace
}  // namespace fenceline::memory
