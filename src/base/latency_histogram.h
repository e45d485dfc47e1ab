// A histogram of durations, with the same buckets for all metrics. They are finest around 1 ms.
// Thread: one at a time.
#pragma once

#include <array>

#include "base/metrics.h"
#include "base/time.h"

namespace fenceline {

class LatencyHistogram {
 public:
  static constexpr size_t kBucketCount = 29;

  // A negative `latency` counts as zero.
  void record_sample(Duration latency);
  void add_samples(const LatencyHistogram& other);
  // `label` distinguishes the histograms of one `name`. It goes on the kHistogramSum sample.
  void collect_metrics(const std::string& name, Metrics& metrics, MetricLabel label = {}) const;

 private:
  std::array<uint64_t, kBucketCount> bucket_counts_{};
  uint64_t sum_microseconds_ = 0;
};

}  // namespace fenceline
