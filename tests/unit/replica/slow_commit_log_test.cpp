#include "replica/slow_commit_log.h"

#include <gtest/gtest.h>

#include "replica/peer_delay_meter.h"

namespace fenceline::replica {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime(1h);
constexpr WaitTarget kLeader{WaitCause::kLeader, 0b1};
constexpr WaitTarget kMemoryNodes{WaitCause::kMemoryNodes, 0b1010};

TEST(SlowCommitLogTest, NamesTheLongestWaitOnceTheCommitEnds) {
  SlowCommitLog log(5, 5);
  log.record_wait(kMemoryNodes, 30ms, 30ms, 7);
  log.record_wait(kLeader, 40ms, 70ms, 8);
  log.record_wait(kMemoryNodes, 30ms, 100ms, 9);
  EXPECT_FALSE(log.is_line_due(kStartTime));
  log.end_wait();
  ASSERT_TRUE(log.is_line_due(kStartTime));
  EXPECT_EQ(log.take_line(kStartTime),
            "slow commit near slot 7: 100 ms, mostly waiting for the writes of memory nodes "
            "(memory-1, memory-3)");
  EXPECT_FALSE(log.is_line_due(kStartTime + 1h));
}

TEST(SlowCommitLogTest, RateLimitDelaysTheSlowestCommitAndDropsTheOthers) {
  SlowCommitLog log(5, 5);
  const auto record_commit = [&](Duration latency) {
    log.record_wait(kLeader, latency, latency, 1);
    log.end_wait();
  };
  record_commit(25ms);
  std::ignore = log.take_line(kStartTime);
  std::ranges::for_each(std::array{30ms, 300ms, 40ms}, record_commit);
  EXPECT_FALSE(log.is_line_due(kStartTime + 999ms));
  ASSERT_TRUE(log.is_line_due(kStartTime + 1s));
  EXPECT_EQ(log.take_line(kStartTime + 1s),
            "slow commit near slot 1: 300 ms, mostly waiting for the leader (replica-0); the "
            "slowest of 3");
}

TEST(SlowCommitLogTest, ReportsAnOutageBeforeItEnds) {
  SlowCommitLog log(5, 5);
  log.record_wait(kLeader, 9s, 9s, 1);
  EXPECT_FALSE(log.is_line_due(kStartTime));
  log.record_wait(kLeader, 1s, 10s, 1);
  EXPECT_TRUE(log.is_line_due(kStartTime));
}

TEST(PeerDelayMeterTest, KeepsABoundedNumberOfMarksForASilentPeer) {
  constexpr uint64_t kLimit = PeerDelayMeter<uint64_t>::kMaxMarkCount;
  PeerDelayMeter<uint64_t> meter(2);
  for (uint64_t position = 1; position <= 2 * kLimit; ++position) {
    meter.add_mark(position, kStartTime);
    meter.record_progress([&](size_t peer) { return peer == 0 ? position : 0; }, kStartTime);
  }
  meter.record_progress([](size_t) { return UINT64_MAX; }, kStartTime + 1s);
  EXPECT_FALSE(meter.has_marks());

  Metrics metrics;
  meter.get_delay(0).collect_metrics("fast", metrics);
  meter.get_delay(1).collect_metrics("silent", metrics);
  EXPECT_EQ(metrics.get_value("fast", "50"), 2 * kLimit);
  EXPECT_EQ(metrics.get_value("silent", "500000"), 0U);
  EXPECT_EQ(metrics.get_value("silent", "+Inf"), kLimit);
}

}  // namespace
}  // namespace fenceline::replica
