#include "memory/history/read_pacer.h"

#include <gtest/gtest.h>

namespace fenceline::memory {
namespace {

const TimePoint kNow = TimePoint() + std::chrono::seconds(1);

TEST(ReadPacerTest, ReadWaitsUntilTheLogHasGrownByItsBytesAndThenIsSmall) {
  ReadPacer pacer;
  pacer.record_start(1000);
  pacer.record_completion(kNow, 1001, kMaxRunBytes);
  EXPECT_EQ(pacer.get_resume_time(999 + kMaxRunBytes), kNow + ReadPacer::kMaxPause);
  EXPECT_LE(pacer.get_resume_time(1000 + kMaxRunBytes), kNow);
  EXPECT_EQ(pacer.get_max_read_bytes(), kSmallReadBytes);
}

TEST(ReadPacerTest, NeitherAnIdleNorAFastLogDelaysReads) {
  for (const storage::Position growth : {size_t{0}, kMaxRunBytes}) {
    ReadPacer pacer;
    pacer.record_start(1000);
    pacer.record_completion(kNow, 1000 + growth, kMaxRunBytes);
    EXPECT_LE(pacer.get_resume_time(1000 + growth), kNow);
    EXPECT_EQ(pacer.get_max_read_bytes(), kMaxRunBytes);
  }
}

}  // namespace
}  // namespace fenceline::memory
