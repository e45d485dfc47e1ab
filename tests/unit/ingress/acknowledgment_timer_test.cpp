#include "ingress/acknowledgment_timer.h"

#include <gtest/gtest.h>

namespace fenceline::ingress {
namespace {

using namespace std::chrono_literals;

TEST(AcknowledgmentTimerTest, TimesEverySixteenthEntryOnceAndOnlyInItsBinding) {
  const ClientId client{5};
  const TimePoint start_time(1h);
  LatencyHistogram histogram;
  AcknowledgmentTimer timer(histogram);
  timer.record_arrivals(client, {.session = 9, .next_sequence = 167, .move_number = 2}, 7,
                        start_time);
  const auto acknowledge_entries = [&](uint32_t move_number, Duration latency) {
    for (uint64_t sequence = 1; sequence < 200; ++sequence) {
      if (AcknowledgmentTimer::is_sampled(client, sequence)) {
        timer.record_acknowledgment(client, 9, move_number, sequence, start_time + latency);
      }
    }
  };
  acknowledge_entries(3, 1ms);
  acknowledge_entries(2, 2ms);
  acknowledge_entries(2, 1s);

  Metrics metrics;
  histogram.collect_metrics("latency", metrics);
  EXPECT_EQ(metrics.get_value("latency", "1700"), 0U);
  EXPECT_EQ(metrics.get_value("latency", "2000"), 10U);
  EXPECT_EQ(metrics.get_value("latency", "+Inf"), 10U);
}

}  // namespace
}  // namespace fenceline::ingress
