// What the nodes report about themselves during a run, from samples of their metrics. Counters
// start at a node's first sample and carry over its restarts; what a process counted between its
// last sample and its death is lost.
//
// Thread: one.
#pragma once

#include "harness/cluster_observer.h"

namespace fenceline::bench {

struct ResourceSample {
  TimePoint time;
  std::map<Principal, uint64_t> resident_bytes;
  // By all nodes, since the first sample.
  uint64_t sent_bytes = 0;
  // Since the first sample, on the memory node that stored most.
  uint64_t batch_count = 0;
};

// The cumulative count of each bucket of a histogram, by its upper bound in microseconds. The last
// bound is infinity.
using BucketCounts = std::map<double, uint64_t>;
// By the metric's name, with a colon and the label's value if it has one.
using Histograms = std::map<std::string, BucketCounts>;

// Interpolates within a bucket. A quantile in the last bucket is that bucket's lower bound.
[[nodiscard]] double estimate_quantile(const BucketCounts& buckets, double fraction);

class ServerStatistics {
 public:
  void add_sample(TimePoint time, const harness::ClusterMetrics& metrics);
  // The next sample of `node` comes from a new process.
  void record_restart(Principal node) { nodes_[node].last_metrics = {}; }

  // The increase of each counter of each node, and the maximum of each gauge.
  [[nodiscard]] harness::ClusterMetrics get_totals() const;
  // The increase of each histogram of `node`, which has a sample.
  [[nodiscard]] const Histograms& get_histograms(Principal node) const {
    return nodes_.at(node).histograms;
  }
  [[nodiscard]] const std::vector<ResourceSample>& get_resources() const { return resources_; }

 private:
  struct NodeHistory {
    Metrics last_metrics;
    // By name and label value.
    std::map<std::pair<std::string, std::string>, MetricSample> totals;
    Histograms histograms;
  };

  std::map<Principal, NodeHistory> nodes_;
  std::vector<ResourceSample> resources_;
};

// The CPU time of the whole machine, from /proc/stat.
struct MachineCpuTime {
  uint64_t total_ticks = 0;
  // Taken by the hypervisor.
  uint64_t steal_ticks = 0;
};

[[nodiscard]] Result<MachineCpuTime> read_machine_cpu_time();
[[nodiscard]] Result<double> measure_steal_percent(const Result<MachineCpuTime>& start);

}  // namespace fenceline::bench
