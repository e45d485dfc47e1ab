#include "monitoring/prometheus_text.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace fenceline::monitoring
