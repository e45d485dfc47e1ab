#include "memory/history/index_pages.h"

#include <random>
#include <set>

#include <gtest/gtest.h>

#include "memory_fixture.h"
#include "storage/layout.h"

namespace fenceline::memory {
namespace {

Extent make_extent(BatchRange batches, storage::Position base = 0) {
  return {batches,
          {Epoch{0, 1}, batches.first + 1, {base + 100 * batches.first, base + 100 * batches.end}}};
}

class IndexPagesTest : public testing::Test {
 protected:
  static constexpr uint64_t kIntervalBatchCount = 200;

  void add_checkpoint(uint64_t batch_count) {
    Checkpoint checkpoint;
    checkpoint.batch_count = batch_count;
    checkpoint.timestamp = WallTime(std::chrono::seconds(batch_count));
    history.add_checkpoint(checkpoint, {100 * batch_count, 100 * batch_count + 1},
                           1000 + random() % 100);
  }

  void append_interval() {
    const uint64_t first = history.get_intervals().back().batch_count;
    add_checkpoint(first + kIntervalBatchCount);
    history.add_extent(make_extent({first, first + kIntervalBatchCount}));
  }

  // Returns the number of pages that the previous update lacked.
  size_t update_pages() {
    newest_intervals = index_pages.update_pages(history, wire::kCurrentFormat);
    std::set<uint64_t> new_checksums;
    for (const storage::MetadataPage& page : index_pages.list_pages()) {
      new_checksums.insert(page.get_checksum());
    }
    const size_t count = std::ranges::count_if(
        new_checksums, [&](uint64_t checksum) { return !checksums.contains(checksum); });
    checksums = std::move(new_checksums);
    return count;
  }

  // A restored index computes its totals from all intervals.
  void expect_restorable() {
    std::vector<Interval> intervals =
        decode_index_pages(index_pages.list_pages(), wire::kCurrentFormat).value();
    std::vector<RecordSpan> spans = index_pages.list_spans();
    for (const RecordSpan span : list_record_spans(intervals)) {
      ASSERT_TRUE(std::ranges::any_of(spans, [&](RecordSpan listed) {
        return listed.begin <= span.begin && span.end <= listed.end;
      }));
    }
    intervals.insert(intervals.end(), newest_intervals.begin(), newest_intervals.end());
    ASSERT_TRUE(wire::encode(intervals) == wire::encode(history.get_intervals()));
    HistoryIndex restored;
    ASSERT_TRUE(restored.restore_intervals(std::move(intervals), history.get_annotations()));
    ASSERT_EQ(restored.get_gaps(), history.get_gaps());
    ASSERT_EQ(restored.get_lost_checkpoints(), history.get_lost_checkpoints());
    ASSERT_EQ(restored.get_disk_bytes(), history.get_disk_bytes());
  }

  void apply_random_change() {
    const uint64_t origin = history.get_origin().batch_count;
    const uint64_t end = history.get_intervals().back().batch_count;
    const uint64_t batch = origin + random() % (end - origin + 1);
    const uint64_t batch_count =
        history.get_intervals()[history.find_interval(batch) - 1].batch_count;
    const WallTime time{std::chrono::seconds(end - random() % 2000)};
    const std::vector<std::function<void()>> changes{
        [&] { append_interval(); },
        [&] { add_checkpoint(end + kIntervalBatchCount); },
        [&] { add_checkpoint(batch); },
        [&] { add_checkpoint(batch_count); },
        [&] {
          history.add_extent(make_extent({batch, batch + 1}), 10);
        },
        [&] {
          // The interval outgrows a page.
          for (uint64_t first = batch; first < batch + 100 && random() % 50 != 0; ++first) {
            history.replace_extent(make_extent({first, first + 1}, storage::kFirstCopyPosition),
                                   10);
          }
        },
        [&] { history.mark_batch_suspect(batch); },
        [&] { history.mark_checkpoint_suspect(batch_count); },
        [&] { history.clear_suspect_checkpoint(batch_count); },
        [&] { history.remove_checkpoint(batch_count); },
        [&] { history.expire_before(origin + random() % 300); },
        [&] { history.raise_newest_timestamp(time + std::chrono::hours(1)); },
        [&] { history.apply_retention({}, time, time); },
        [&] {
          if (origin > 10) {
            history.extend_origin({origin - 10});
          }
        },
        [&] { history.skip_missing_prefix({origin + 1}); }};
    changes[random() % changes.size()]();
  }

  std::mt19937_64 random{kIntervalBatchCount};
  HistoryIndex history;
  IndexPages index_pages;
  std::vector<Interval> newest_intervals;
  std::set<uint64_t> checksums;
};

TEST_F(IndexPagesTest, PagesAndTotalsFollowEveryKindOfChange) {
  for (int count = 0; count < 200; ++count) {
    append_interval();
  }
  for (int update_count = 0; update_count < 1500; ++update_count) {
    for (uint64_t count = random() % 100 == 0 ? 100 : 1; count > 0; --count) {
      apply_random_change();
    }
    update_pages();
    ASSERT_NO_FATAL_FAILURE(expect_restorable()) << "update_count " << update_count;
  }
  EXPECT_GT(checksums.size(), 5);
}

TEST_F(IndexPagesTest, CheckpointOfAFullIndexChangesAtMostThreePages) {
  for (size_t count = 0; count < 3 * HistoryIndex::kMaxIntervals; ++count) {
    append_interval();
    if (count % 4 == 0) {
      history.expire_before(count * kIntervalBatchCount / 10);
    }
    ASSERT_LE(update_pages(), 3) << "count " << count;
  }
  EXPECT_GE(history.get_intervals().size(), HistoryIndex::kMaxIntervals - 1);
  // They fit the space that a manifest reserves with the default segment size.
  EXPECT_LT(checksums.size(), kMiB / storage::kPageBytes - 4);
  expect_restorable();
}

using PagedIndexTest = MemoryFixture;

TEST_F(PagedIndexTest, RestartedNodeServesTheIntervalsOfItsPages) {
  ScriptedLog log = start_log(0);
  write_intervals(log, 70);
  ASSERT_FALSE(get_node(0).get_store().get_metadata_pages().empty());
  get_node(0).crash();
  get_node(0).start();
  ASSERT_TRUE(wait_until_metric(0, "healthy", 1));
  EXPECT_EQ(get_node(0).get_metric("history_checkpoints"), 71);
  EXPECT_EQ(get_node(0).get_metric("repairs_total"), 0);
  EXPECT_EQ(read_history(0), log.get_history());
}

}  // namespace
}  // namespace fenceline::memory
