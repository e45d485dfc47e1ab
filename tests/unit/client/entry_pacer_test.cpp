#include "client/entry_pacer.h"

#include <gtest/gtest.h>

namespace fenceline::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kEscalationTimeout = 250ms;

class EntryPacerTest : public testing::Test {
 protected:
  void run_round_trips(int count, Duration latency, size_t entry_bytes = 100) {
    for (int index = 0; index < count; ++index) {
      now += latency;
      pacer.record_confirmation(entry_bytes, now - latency, now);
    }
  }
  [[nodiscard]] Duration get_interval() const { return pacer.get_interval({}, /*is_full=*/false); }

  EntryPacer pacer{kEscalationTimeout};
  TimePoint now{1h};
};

TEST_F(EntryPacerTest, LatencyOfAHealthyNetworkDelaysNothing) {
  run_round_trips(100, 25ms);
  EXPECT_EQ(get_interval(), 0ms);
}

TEST_F(EntryPacerTest, PipelineThatWaitedForOneFailoverDelaysNothing) {
  run_round_trips(10, 2ms);
  const TimePoint failure_time = now;
  now += 1s;
  for (Duration offset{}; offset < 1s; offset += 10ms) {
    pacer.record_confirmation(100, failure_time + offset, now);
    ASSERT_EQ(get_interval(), 0ms);
  }
}

TEST_F(EntryPacerTest, StandingLatencyAllowsLessThanOneEntryPerRoundTrip) {
  run_round_trips(10, 60ms);
  EXPECT_GT(get_interval(), 2 * 60ms);
  EXPECT_EQ(pacer.get_interval({}, /*is_full=*/true), 0ms);
  run_round_trips(100, 10s);
  EXPECT_LE(get_interval(), 2 * kEscalationTimeout);
  run_round_trips(1, 2ms);
  EXPECT_EQ(get_interval(), 0ms);
}

TEST_F(EntryPacerTest, EntrySizeFollowsTheConfirmedRate) {
  EXPECT_EQ(pacer.get_max_run_bytes(now), EntryPacer::kMinRunBytes);
  run_round_trips(300, 2ms, 4 * kKiB);
  EXPECT_EQ(pacer.get_max_run_bytes(now), EntryPacer::kMaxRunBytes);
  EXPECT_EQ(pacer.get_max_run_bytes(now + kEscalationTimeout), EntryPacer::kMinRunBytes);
  run_round_trips(1, 1s, 4 * kKiB);
  EXPECT_EQ(pacer.get_max_run_bytes(now), EntryPacer::kMinRunBytes);
}

}  // namespace
}  // namespace fenceline::client
