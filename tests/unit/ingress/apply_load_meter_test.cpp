#include "ingress/apply_load_meter.h"

#include <cmath>
#include <deque>

#include <gtest/gtest.h>

namespace fenceline::ingress {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

TEST(ApplyLoadMeterTest, OnePauseAtAModerateLoadCausesNoInterval) {
  ApplyLoadMeter meter;
  for (int count = 0; count < 100; ++count) {
    meter.record_apply_time(200us);
    meter.finish_sample(1ms);
  }
  meter.record_apply_time(2s);
  meter.finish_sample(2s);
  EXPECT_EQ(meter.get_interval(), 0ns);
}

// 10,000 clients send 200 orders a second each, an entry costs 600 ns, and they react after 8 ms.
TEST(ApplyLoadMeterTest, IntervalSettlesWhereTheThreadKeepsUp) {
  constexpr double kOrderRate = 200;
  ApplyLoadMeter meter;
  std::deque<Duration> intervals(8);
  for (int step = 0; step < 1000; ++step) {
    const double interval = Seconds(intervals.front()).count();
    const double entry_rate = 10'000 / (interval + std::exp(-kOrderRate * interval) / kOrderRate);
    const double share = entry_rate * 600e-9;
    meter.record_apply_time(std::chrono::floor<Duration>(share * 1ms));
    meter.finish_sample(1ms);
    intervals.pop_front();
    intervals.push_back(meter.get_interval());
    if (step > 300) {
      ASSERT_NEAR(share, 0.61, 0.02);
      ASSERT_NEAR(interval, 0.0096, 0.001);
    }
  }
}

}  // namespace
}  // namespace fenceline::ingress
