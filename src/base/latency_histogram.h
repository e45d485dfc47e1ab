// A histogram of durations, with the same buckets for all metrics.
// Thread: one at a time.
#pragma once

#include <array>

#include "base/metrics.h"
#include "base/time.h"

namespace fenceline {

class LatencyHistogram {
 public:
  void record_sample(Duration latency);
  void add_samples(const LatencyHistogram& other);
  void collect_metrics(const std::string& name, Metrics& metrics) const;

 private:
  static constexpr std::array<uint64_t, 12> kBoundsMicroseconds = {
      50, 100, 200, 500, 1'000, 2'000, 5'000, 10'000, 20'000, 50'000, 200'000, 1'000'000};

  std::array<uint64_t, kBoundsMicroseconds.size() + 1> bucket_counts_{};
  uint64_t sum_microseconds_ = 0;
};

}  // namespace fenceline
