#include "engine/takeover_timer.h"

#include <gtest/gtest.h>

namespace fenceline::engine {
namespace {

using namespace std::chrono_literals;

class TakeoverTimerTest : public testing::Test {
 protected:
  TakeoverTimerTest() { advance_log(1ms); }

  void advance_log(Duration interval) {
    ++observation_.batch_count;
    timer_.record_observation(observation_, now_ += interval);
  }

  // With a batch every millisecond, and at most for 10 s.
  Duration measure_timeout() {
    const TimePoint start_time = now_;
    while (!timer_.has_expired() && now_ - start_time < 10s) {
      advance_log(1ms);
    }
    return now_ - start_time;
  }

  TakeoverTimer timer_{200ms};
  TakeoverTimer::Observation observation_{.has_unpublished_message = true};
  TimePoint now_;
};

TEST_F(TakeoverTimerTest, EachOpeningDoublesTheTimeoutUntilAMessageIsPublished) {
  for (const Duration timeout : {200ms, 400ms, 800ms}) {
    EXPECT_EQ(measure_timeout(), timeout);
    timer_.record_opening();
  }
  ++observation_.published_count;
  advance_log(1ms);
  EXPECT_EQ(measure_timeout(), 200ms);
}

TEST_F(TakeoverTimerTest, RunsOnlyWhileAMessageWaits) {
  observation_.has_unpublished_message = false;
  timer_.record_opening();
  EXPECT_EQ(measure_timeout(), 10s);
  observation_.has_unpublished_message = true;
  advance_log(1s);
  EXPECT_EQ(measure_timeout(), 200ms);
}

TEST_F(TakeoverTimerTest, OutageCountsForAQuarterOfTheTimeout) {
  for (int count = 0; count < 100; ++count) {
    timer_.record_observation(observation_, now_ += 100ms);
  }
  advance_log(1ms);
  EXPECT_EQ(measure_timeout(), 150ms);
}

TEST_F(TakeoverTimerTest, TimeoutDoesNotOverflow) {
  for (int count = 0; count < 100; ++count) {
    timer_.record_opening();
  }
  EXPECT_EQ(measure_timeout(), 10s);
}

}  // namespace
}  // namespace fenceline::engine
