#include "storage/prewriter.h"

#include "store_fixture.h"

namespace fenceline::storage {
namespace {

// The segments hold ones, so every zero is a prewritten byte.
class PrewriterTest : public testing::Test {
 protected:
  static constexpr LogLayout kLayout{.segment_bytes = 2 * kMiB};
  static constexpr uint64_t kSegmentCount = 4;

  PrewriterTest() {
    disk.set_latency({}, {});
    for (uint64_t segment = 0; segment < kSegmentCount; ++segment) {
      disk.get_files()[get_segment_file_name(segment)] = {Bytes(kLayout.segment_bytes, 1),
                                                          kLayout.segment_bytes};
    }
  }

  void commit_until(Position end, size_t commit_bytes) {
    for (Position position = commit_bytes; position <= end; position += commit_bytes) {
      prewriter.record_commit(commit_bytes);
      prewriter.poll({}, position, kSegmentCount * kLayout.segment_bytes);
      disk.run_callbacks();
    }
  }

  size_t count_prewritten_bytes(uint64_t segment) {
    return std::ranges::count(disk.get_files().at(get_segment_file_name(segment)).contents, 0);
  }

  simulation::SimulatedDisk disk{1, [] { return TimePoint(); }};
  Prewriter prewriter{disk, kLayout};
};

TEST_F(PrewriterTest, SmallCommitsKeepOneSegmentPrewritten) {
  commit_until(2 * kLayout.segment_bytes, 16 * kKiB);
  EXPECT_EQ(count_prewritten_bytes(1), kLayout.segment_bytes);
  EXPECT_EQ(count_prewritten_bytes(2), kLayout.segment_bytes);
  EXPECT_EQ(count_prewritten_bytes(3), 0);
}

TEST_F(PrewriterTest, PrewritesAreLimitedToTwiceTheCommittedBytes) {
  commit_until(256 * kKiB, kPageBytes);
  EXPECT_EQ(count_prewritten_bytes(0), 512 * kKiB);
}

TEST_F(PrewriterTest, LargeCommitsCauseNoPrewrites) {
  commit_until(kLayout.segment_bytes, 256 * kKiB);
  EXPECT_EQ(count_prewritten_bytes(0) + count_prewritten_bytes(1), 0);
}

TEST(StorePrewriteTest, SlowPrewriteNeverErasesACommit) {
  StoreFixture fixture;
  fixture.open_and_renew_mark();
  fixture.wait_until_idle();
  Store& store = *fixture.store;
  std::vector<std::string> expected;
  while (store.get_append_position() < 2 * StoreFixture::kSegmentBytes) {
    const Position position = fixture.append_text(expected.emplace_back(4000, 'x')).value();
    fixture.disk.set_latency({}, {});
    store.poll(fixture.now);
    // The poll that completes the commit submits the prewrite.
    fixture.disk.set_latency(std::chrono::milliseconds(10), std::chrono::milliseconds(10));
    fixture.poll_until([&] { return store.get_committed_position() > position; });
  }
  fixture.wait_until_idle();
  EXPECT_EQ(fixture.open_disk(), DiskCondition::kCurrent);
  EXPECT_TRUE(fixture.replay_texts() == expected);
}

}  // namespace
}  // namespace fenceline::storage
