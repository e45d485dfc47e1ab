#include <sys/resource.h>

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/latency_histogram.h"
#include "bench/order_statistics.h"
#include "bench/sampling.h"
#include "bench/server_statistics.h"

namespace fenceline::bench {
namespace {

using namespace std::chrono_literals;

TEST(HistogramTest, QuantilesAreUpperBoundsWithinOnePercent) {
  RandomStream random(1);
  Histogram histogram;
  std::vector<uint64_t> values(1024);
  for (uint64_t& value : values) {
    const uint64_t shift = random.draw_integer() % 64;
    value = random.draw_integer() >> shift;
    histogram.add_value(value);
  }
  std::sort(values.begin(), values.end());
  for (size_t index = 0; index < values.size(); ++index) {
    const uint64_t quantile = histogram.get_quantile((index + 1.0) / values.size());
    ASSERT_GE(quantile, values[index]);
    ASSERT_LE(quantile - values[index], values[index] / 128);
  }
  EXPECT_EQ(histogram.get_maximum(), values.back());
  EXPECT_EQ(Histogram().get_quantile(0.99), 0);
}

TEST(OrderStatisticsTest, UnacknowledgedOrderCountsInLatencyOfItsPhase) {
  const TimePoint start(1h);
  OrderStatistics statistics({.phases = {{.duration = 1s}, {.duration = 1s}}}, start);
  statistics.add_batch({.orders = {{.scheduled_time = start + 990ms,
                                    .submit_time = start + 990ms + 7ns,
                                    .end_time = start + 1010ms},
                                   {.result = OrderResult::kNotSubmitted,
                                    .scheduled_time = start + 1s,
                                    .submit_time = start + 12s,
                                    .end_time = start + 12s}}});
  EXPECT_EQ(statistics.acknowledged_count, 1);
  EXPECT_EQ(Duration(statistics.latency.get_quantile(0.99)), 11s);
  EXPECT_EQ(Duration(statistics.generator_delay.get_quantile(0.5)), 7ns);
  EXPECT_EQ(Duration(statistics.phases[0].latency.get_maximum()), 20ms);
  EXPECT_EQ(Duration(statistics.phases[1].latency.get_maximum()), 11s);
  EXPECT_EQ(statistics.timeline[9].scheduled_count, 1);
  EXPECT_EQ(statistics.timeline[10].acknowledged_count, 1);
}

TEST(OrderStatisticsTest, ConnectedClientLatencyOfAPhaseOmitsReconnectedClients) {
  const TimePoint start(1h);
  OrderStatistics statistics({.phases = {{.duration = 1s}, {.duration = 1s}}}, start);
  OrderRecord connected{
      .scheduled_time = start + 1s, .submit_time = start + 1s, .end_time = start + 2s};
  OrderRecord reconnected = connected;
  reconnected.has_client_reconnected = true;
  statistics.add_batch({.orders = {connected, reconnected}});
  EXPECT_EQ(statistics.phases[0].connected_client_latency.get_count(), 0);
  EXPECT_EQ(statistics.phases[1].connected_client_latency.get_count(), 1);
  EXPECT_EQ(statistics.phases[1].latency.get_count(), 2);
}

TEST(OrderStatisticsTest, LateOrderAndLateReadBreakP5) {
  const TimePoint start(1h);
  OrderStatistics statistics({.phases = {{.duration = 1s}}}, start);
  statistics.add_batch(
      {.orders = {{.scheduled_time = start, .submit_time = start + 1s, .end_time = start + 7s}},
       .read_waits = {{Operation::kRead, 0, start, start + 8s}}});
  const checker::AvailabilityVerdict verdict = check_availability(statistics.waits, {{start}});
  EXPECT_EQ(verdict.violations.size(), 2);
  EXPECT_EQ(verdict.longest_wait_times.at(Operation::kOrder), 6s);
  EXPECT_EQ(verdict.longest_wait_times.at(Operation::kRead), 8s);
}

TEST(ServerStatisticsTest, StealTimeIsAnErrorWithoutAFreeDescriptor) {
  const Result<MachineCpuTime> start = read_machine_cpu_time();
  ASSERT_TRUE(measure_steal_percent(start));
  // UndefinedBehaviorSanitizer needs descriptors the first time that it checks a type, so the first
  // error is formatted while some are free.
  errno = EMFILE;
  const Error expected_error = make_system_error("cannot read /proc/stat").value();
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const Result<double> steal_percent = measure_steal_percent(start);
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  ASSERT_FALSE(steal_percent);
  EXPECT_EQ(steal_percent.error().message, expected_error.message);
}

TEST(ServerStatisticsTest, HistogramsCoverOnlyTheSamplesOfTheRun) {
  const Principal node = to_principal(ReplicaId{0});
  ServerStatistics statistics;
  LatencyHistogram histogram;
  const auto add_sample = [&](int count, int microseconds) {
    for (int index = 0; index < count; ++index) {
      histogram.record_sample(std::chrono::microseconds(microseconds));
    }
    Metrics metrics;
    histogram.collect_metrics("delay", metrics, {"peer", "memory-1"});
    statistics.add_sample({}, {{node, metrics}});
  };
  add_sample(1000, 4000);
  add_sample(80, 120);
  add_sample(20, 9'000'000);
  const BucketCounts& buckets = statistics.get_histograms(node).at("delay:memory-1");
  EXPECT_DOUBLE_EQ(estimate_quantile(buckets, 0.4), 125);
  EXPECT_DOUBLE_EQ(estimate_quantile(buckets, 0.99), 5'000'000);
}

TEST(ServerStatisticsTest, CountersStartAtFirstSampleAndSurviveRestart) {
  const Principal node = harness::make_replica(0);
  ServerStatistics statistics;
  const auto add_sample = [&](uint64_t value) {
    Metrics metrics;
    metrics.add_counter("aborts_total", value);
    metrics.add_gauge("resident_bytes", value);
    statistics.add_sample({}, {{node, metrics}});
  };
  add_sample(10);
  add_sample(13);
  statistics.record_restart(node);
  add_sample(20);
  EXPECT_EQ(statistics.get_totals()[node].get_value("aborts_total"), 23);
  EXPECT_EQ(statistics.get_totals()[node].get_value("resident_bytes"), 20);
}

TEST(FairShareTest, ComparesEachClientWithMaxMinFairDivision) {
  EXPECT_EQ(compute_lowest_fair_share({{1000, 45}, {10, 10}, {100, 45}, {0, 0}}), 1);
  EXPECT_EQ(compute_lowest_fair_share({{1000, 101}, {1, 0}}), 1);
  EXPECT_DOUBLE_EQ(compute_lowest_fair_share({{1000, 81}, {10, 10}, {100, 9}}), 0.2);
  // Service in proportion to the offered load is unfair to the quiet client.
  EXPECT_DOUBLE_EQ(compute_lowest_fair_share({{1000, 100}, {10, 1}}), 0.1);
}

}  // namespace
}  // namespace fenceline::bench
