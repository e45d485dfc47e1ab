#include "monitoring/node_health.h"

#include <gmock/gmock.h>

namespace fenceline::monitoring {
namespace {

Metrics make_memory_node_metrics(uint64_t available_bytes) {
  Metrics metrics;
  metrics.add_gauge("committing", 1);
  metrics.add_gauge("healthy", 1);
  metrics.add_gauge("disk_capacity_bytes", 1000);
  metrics.add_gauge("disk_available_bytes", available_bytes);
  return metrics;
}

TEST(NodeHealthTest, LowDiskSpaceWarnsWhileTheNodeStillServes) {
  EXPECT_EQ(make_node_report(Role::kMemoryNode, make_memory_node_metrics(250)).summary,
            "committing, state healthy");
  const HealthReport report = make_node_report(Role::kMemoryNode, make_memory_node_metrics(249));
  EXPECT_TRUE(report.is_healthy);
  EXPECT_THAT(report.summary, testing::HasSubstr("less than 25% of the disk is free"));
  EXPECT_EQ(report.metrics.get_value("disk_space_low"), 1);
  EXPECT_EQ(assess_node_health(Role::kMemoryNode, report.metrics).get_log_level(),
            wire::LogLevel::kWarning);
}

TEST(NodeHealthTest, EveryDiskFaultFailsTheHealthCheck) {
  for (const char* fault : {"disk_failed", "disk_hung", "disk_full"}) {
    Metrics metrics = make_memory_node_metrics(1000);
    metrics.add_gauge(fault, 1);
    const HealthReport report = make_node_report(Role::kMemoryNode, metrics);
    EXPECT_FALSE(report.is_healthy) << fault;
    EXPECT_EQ(report.metrics.get_value("state", fault), 1) << fault;
  }
}

}  // namespace
}  // namespace fenceline::monitoring
