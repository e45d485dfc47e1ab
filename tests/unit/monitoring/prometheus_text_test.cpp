#include "monitoring/prometheus_text.h"

#include <gmock/gmock.h>

#include "base/latency_histogram.h"

namespace fenceline::monitoring {
namespace {

TEST(PrometheusTextTest, GroupsLabelsAndExportsDurationsInSeconds) {
  const std::string name = "latency_microseconds";
  Metrics metrics;
  metrics.add_counter("aborts_total", 3, {"cause", "timeout"});
  metrics.samples.push_back({name, MetricKind::kHistogramBucket, {"le", "100"}, 4});
  metrics.samples.push_back({name, MetricKind::kHistogramBucket, {"le", "+Inf"}, 5});
  metrics.samples.push_back({name, MetricKind::kHistogramSum, {}, 1'500'000});
  metrics.add_counter("aborts_total", 1, {"cause", "\"link\"\n"});
  EXPECT_EQ(format_prometheus_text(metrics),
            R"(# HELP fenceline_aborts_total Aborts to the backup path, by cause.
# TYPE fenceline_aborts_total counter
fenceline_aborts_total{cause="timeout"} 3
fenceline_aborts_total{cause="\"link\"\n"} 1
# TYPE fenceline_latency_seconds histogram
fenceline_latency_seconds_count 5
fenceline_latency_seconds_sum 1.5
fenceline_latency_seconds_bucket{le="0.0001"} 4
fenceline_latency_seconds_bucket{le="+Inf"} 5
)");
}

TEST(PrometheusTextTest, ExportsOneHistogramForEachLabel) {
  using namespace std::chrono_literals;
  std::array<LatencyHistogram, 2> histograms;
  for (const Duration latency : {Duration(-1s), Duration(1ms), Duration(1001us), Duration(24h)}) {
    histograms[0].record_sample(latency);
  }
  histograms[1].record_sample(300ms);
  Metrics metrics;
  histograms[0].collect_metrics("delay_microseconds", metrics, {"peer", "a"});
  histograms[1].collect_metrics("delay_microseconds", metrics, {"peer", "b"});
  const std::string text = format_prometheus_text(metrics);
  for (const std::string sample :
       {R"(bucket{peer="a",le="5e-05"} 1)", R"(bucket{peer="a",le="0.001"} 2)",
        R"(bucket{peer="a",le="0.0012"} 3)", R"(bucket{peer="a",le="5"} 3)", R"(count{peer="a"} 4)",
        R"(bucket{peer="b",le="0.2"} 0)", R"(bucket{peer="b",le="0.5"} 1)",
        R"(sum{peer="b"} 0.3)"}) {
    EXPECT_THAT(text, testing::HasSubstr("\nfenceline_delay_seconds_" + sample + "\n"));
  }
}

}  // namespace
}  // namespace fenceline::monitoring
