#include "base/latency_histogram.h"

#include <algorithm>

namespace fenceline {
namespace {

constexpr std::array<int32_t, LatencyHistogram::kBucketCount - 1> kBoundsMicroseconds = {
    50,     100,    150,    200,     250,     300,     400,       500,      625,   700,
    800,    900,    1'000,  1'200,   1'400,   1'700,   2'000,     2'500,    3'000, 5'000,
    10'000, 20'000, 50'000, 100'000, 200'000, 500'000, 1'000'000, 5'000'000};

}  // namespace

void LatencyHistogram::record_sample(Duration latency) {
  const int64_t microseconds = std::max<int64_t>(latency / std::chrono::microseconds(1), 0);
  const auto value = static_cast<int32_t>(std::min<int64_t>(microseconds, INT32_MAX));
  // This loop is vectorized. A binary search would mispredict its branches.
  uint32_t index = 0;
  for (const int32_t bound : kBoundsMicroseconds) {
    index += bound < value ? 1 : 0;
  }
  ++bucket_counts_[index];
  sum_microseconds_ += microseconds;
}

void LatencyHistogram::add_samples(const LatencyHistogram& other) {
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  sum_microseconds_ += other.sum_microseconds_;
}

void LatencyHistogram::collect_metrics(const std::string& name, Metrics& metrics,
                                       MetricLabel label) const {
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    const std::string bound =
        index < kBoundsMicroseconds.size() ? std::to_string(kBoundsMicroseconds[index]) : "+Inf";
    metrics.samples.push_back(
        {name, MetricKind::kHistogramBucket, {"le", bound}, cumulative_count});
  }
  metrics.samples.push_back({name, MetricKind::kHistogramSum, std::move(label), sum_microseconds_});
}

}  // namespace fenceline
