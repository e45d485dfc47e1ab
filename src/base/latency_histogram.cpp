#include "base/latency_histogram.h"

#include <algorithm>

namespace fenceline {

void LatencyHistogram::record_sample(Duration latency) {
  const uint64_t microseconds = latency / std::chrono::microseconds(1);
  const auto* bound =
      std::lower_bound(kBoundsMicroseconds.begin(), kBoundsMicroseconds.end(), microseconds);
  ++bucket_counts_[bound - kBoundsMicroseconds.begin()];
  sum_microseconds_ += microseconds;
}

void LatencyHistogram::add_samples(const LatencyHistogram& other) {
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  sum_microseconds_ += other.sum_microseconds_;
}

void LatencyHistogram::collect_metrics(const std::string& name, Metrics& metrics) const {
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    const std::string bound =
        index < kBoundsMicroseconds.size() ? std::to_string(kBoundsMicroseconds[index]) : "+Inf";
    metrics.samples.push_back(
        {name, MetricKind::kHistogramBucket, {"le", bound}, cumulative_count});
  }
  metrics.samples.push_back({name, MetricKind::kHistogramSum, {}, sum_microseconds_});
}

}  // namespace fenceline
