#include "consensus/adaptive_timeouts.h"

#include <gtest/gtest.h>

namespace fenceline::consensus {
namespace {

using namespace std::chrono_literals;

void record_steady_progress(AdaptiveTimeouts& timeouts, Duration gap, Duration duration) {
  for (TimePoint now; now <= TimePoint(duration); now += gap) {
    timeouts.record_progress(now);
  }
}

AdaptiveTimeouts make_capped_timeouts() {
  AdaptiveTimeouts timeouts({.leader_timeout = 100ms, .abort_timeout = 40ms});
  for (int failure_count = 0; failure_count < 100; ++failure_count) {
    timeouts.record_failure();
  }
  return timeouts;
}

TEST(AdaptiveTimeouts, DoubleTogetherUpToTheCap) {
  const AdaptiveTimeouts timeouts = make_capped_timeouts();
  EXPECT_EQ(timeouts.get_leader_timeout(), 1600ms);
  EXPECT_EQ(timeouts.get_abort_timeout(), 640ms);
}

TEST(AdaptiveTimeouts, LongAndShortTermsAlternateWhileLeadersAreSilent) {
  AdaptiveTimeouts timeouts = make_capped_timeouts();
  for (const Duration expected : {300ms, 1600ms, 300ms, 1600ms}) {
    const Duration silence = timeouts.get_leader_timeout();
    timeouts.record_failure();
    timeouts.on_term_change(silence);
    EXPECT_EQ(timeouts.get_leader_timeout(), expected);
    EXPECT_EQ(timeouts.get_abort_timeout(), expected * 2 / 5);
  }
}

TEST(AdaptiveTimeouts, SlowRoundTripOrSustainedProgressRestoresTheLongTimeout) {
  AdaptiveTimeouts timeouts = make_capped_timeouts();
  timeouts.on_term_change(1600ms);
  ASSERT_EQ(timeouts.get_leader_timeout(), 300ms);
  timeouts.record_slow_round_trip();
  EXPECT_EQ(timeouts.get_leader_timeout(), 1600ms);
  timeouts.on_term_change(1600ms);
  record_steady_progress(timeouts, 20ms, kShrinkPeriod);
  EXPECT_EQ(timeouts.get_leader_timeout(), 800ms);
}

TEST(AdaptiveTimeouts, ReturnToTheConfiguredValueOnHeartbeatsAlone) {
  AdaptiveTimeouts timeouts = make_capped_timeouts();
  record_steady_progress(timeouts, timeouts.get_heartbeat_interval(), 60s);
  EXPECT_EQ(timeouts.get_leader_timeout(), 100ms);
}

TEST(AdaptiveTimeouts, KeepAMarginAboveMeasuredGaps) {
  AdaptiveTimeouts timeouts = make_capped_timeouts();
  record_steady_progress(timeouts, 100ms, 60s);
  EXPECT_EQ(timeouts.get_leader_timeout(), 400ms);
}

TEST(AdaptiveTimeouts, SlowProgressDoesNotRaiseThem) {
  AdaptiveTimeouts timeouts({.leader_timeout = 100ms});
  record_steady_progress(timeouts, 99ms, 60s);
  EXPECT_EQ(timeouts.get_leader_timeout(), 100ms);
}

TEST(AdaptiveTimeouts, AreShorterOnlyWhileDecisionsHaveNoGap) {
  AdaptiveTimeouts timeouts({.leader_timeout = 100ms, .abort_timeout = 40ms});
  record_steady_progress(timeouts, 1ms, 3s);
  EXPECT_EQ(timeouts.get_leader_timeout(), 20ms);
  EXPECT_EQ(timeouts.get_abort_timeout(), 8ms);
  timeouts.record_progress(TimePoint(3s + 9ms));
  EXPECT_EQ(timeouts.get_leader_timeout(), 36ms);
  timeouts.record_progress(TimePoint(3s + 19ms));
  EXPECT_EQ(timeouts.get_leader_timeout(), 100ms);
  for (TimePoint now(3s + 19ms); now < TimePoint(5s); now += 1ms) {
    timeouts.record_progress(now);
  }
  EXPECT_EQ(timeouts.get_leader_timeout(), 100ms);
}

TEST(AdaptiveTimeouts, HeartbeatsAfterADenseStreamTakeAtMostHalfTheTimeout) {
  AdaptiveTimeouts timeouts({.leader_timeout = 100ms, .abort_timeout = 40ms});
  record_steady_progress(timeouts, 100us, 3s);
  TimePoint now(3s);
  Duration gap = 100us;
  for (const Duration expected_delay : {5ms, 10ms, 20ms, 20ms}) {
    gap = timeouts.get_heartbeat_delay(gap);
    EXPECT_EQ(gap, expected_delay);
    EXPECT_LE(2 * gap, timeouts.get_leader_timeout());
    timeouts.record_progress(now += gap);
  }
}

TEST(HoldDown, GrowsWhileTheFastPathFlapsAndResetsAfterwards) {
  HoldDown hold_down;
  const TimePoint start;
  hold_down.record_path(true, start);
  EXPECT_EQ(hold_down.get_duration(), 0ms);
  hold_down.record_path(false, start);
  EXPECT_EQ(hold_down.get_duration(), 250ms);
  hold_down.record_path(true, start + 1s);
  hold_down.record_path(false, start + 2s);
  EXPECT_EQ(hold_down.get_duration(), 500ms);
  hold_down.record_path(true, start + 3s);
  hold_down.record_path(false, start + 60s);
  EXPECT_EQ(hold_down.get_duration(), 250ms);
}

}  // namespace
}  // namespace fenceline::consensus
