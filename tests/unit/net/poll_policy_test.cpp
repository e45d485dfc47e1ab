#include "net/poll_policy.h"

#include <gtest/gtest.h>

namespace fenceline::net {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

class TrafficMeterTest : public testing::Test {
 protected:
  void record_events(int repeat_count, Duration interval, size_t event_count) {
    for (int count = 0; count < repeat_count; ++count) {
      now += interval;
      for (size_t index = 0; index < event_count; ++index) {
        meter.record_event(now);
      }
    }
  }

  TimePoint now{std::chrono::hours(1)};
  TrafficMeter meter{{.busy_poll = milliseconds(10)}};
};

TEST_F(TrafficMeterTest, HeartbeatsAreNotDense) {
  for (int heartbeat = 0; heartbeat < 100; ++heartbeat) {
    record_events(1, milliseconds(20), 1);
    record_events(10, microseconds(100), 3);
    ASSERT_FALSE(meter.is_dense(now));
  }
}

TEST_F(TrafficMeterTest, SteadyOrdersAreDenseUntilBusyPollExpires) {
  record_events(100, milliseconds(2), 1);
  EXPECT_TRUE(meter.is_dense(now + milliseconds(9)));
  EXPECT_FALSE(meter.is_dense(now + milliseconds(10)));
  record_events(1, milliseconds(100), 1);
  EXPECT_FALSE(meter.is_dense(now));
}

TEST_F(TrafficMeterTest, LowEagernessPollsOnlyForThousandsOfEventsPerSecond) {
  meter.set_eagerness(PollEagerness::kLow);
  record_events(100, milliseconds(1), 30);
  EXPECT_FALSE(meter.is_dense(now));
  record_events(30, microseconds(100), 1);
  EXPECT_TRUE(meter.is_dense(now));
  record_events(100, milliseconds(1), 30);
  EXPECT_FALSE(meter.is_dense(now));
}

TEST_F(TrafficMeterTest, LongRoundsWithoutAPauseAreDense) {
  meter.set_eagerness(PollEagerness::kLow);
  for (int round = 0; round < 3; ++round, now += milliseconds(1)) {
    meter.record_event(now, now + milliseconds(1));
  }
  EXPECT_TRUE(meter.is_dense(now));
}

TEST_F(TrafficMeterTest, OneLongGapDoesNotEndDenseTraffic) {
  meter.set_eagerness(PollEagerness::kLow);
  record_events(200, microseconds(100), 1);
  record_events(1, milliseconds(9), 1);
  EXPECT_TRUE(meter.is_dense(now));
}

TEST_F(TrafficMeterTest, ThreadOffTheCommitPathStopsPolling) {
  record_events(200, microseconds(100), 1);
  meter.set_eagerness(PollEagerness::kNever);
  record_events(200, microseconds(100), 1);
  EXPECT_FALSE(meter.is_dense(now));
}

}  // namespace
}  // namespace fenceline::net
