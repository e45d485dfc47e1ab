// When a member whose orders hide its heartbeats is closed.
#include "gateway/backlog_timer.h"

#include <gtest/gtest.h>

namespace fenceline::gateway {
namespace {

using namespace std::chrono_literals;

class BacklogTimerTest : public testing::Test {
 protected:
  // Keeps the input full for `duration`, and returns whether the timer has expired in it.
  bool has_expired_within(Duration duration, uint64_t bytes_per_second) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 100ms) {
      if (timer_.record_full_input(now_, /*timeout=*/30s, [this] { return byte_count_; })) {
        return true;
      }
      byte_count_ += bytes_per_second / 10;
    }
    return false;
  }

  BacklogTimer timer_;
  TimePoint now_;
  uint64_t byte_count_ = 100 * kMiB;
};

TEST_F(BacklogTimerTest, SlowBacklogExpiresAtTheTimeout) {
  EXPECT_FALSE(has_expired_within(30s, 130'000));
  EXPECT_TRUE(has_expired_within(100ms, 130'000));
}

TEST_F(BacklogTimerTest, MemberThatSendsMoreThanItsKernelHoldsIsLiveUntilItHangs) {
  EXPECT_FALSE(has_expired_within(1h, 150'000));
  byte_count_ += BacklogTimer::kMaxSendBufferBytes;
  EXPECT_TRUE(has_expired_within(60s, 0));
}

TEST_F(BacklogTimerTest, PauseStopsTheTimeoutWithoutRestartingIt) {
  EXPECT_FALSE(has_expired_within(29s, 0));
  for (const TimePoint end = now_ + 1h; now_ < end; now_ += 100ms) {
    timer_.record_pause(now_);
  }
  EXPECT_FALSE(has_expired_within(500ms, 0));
  EXPECT_TRUE(has_expired_within(1s, 0));
}

TEST_F(BacklogTimerTest, GapAndResetRestartTheTimeout) {
  EXPECT_FALSE(has_expired_within(29s, 0));
  now_ += 2s;
  EXPECT_FALSE(has_expired_within(29s, 0));
  timer_.reset();
  EXPECT_FALSE(has_expired_within(29s, 0));
  EXPECT_TRUE(has_expired_within(2s, 0));
}

}  // namespace
}  // namespace fenceline::gateway
