// A log-linear histogram. Values below 256 and the maximum are exact; another percentile is at most
// 0.8% too high, and never too low.
//
// Thread: one.
#pragma once

#include <cstdint>
#include <vector>

namespace fenceline::checker {

class Histogram {
 public:
  void add_value(uint64_t value);
  void add_histogram(const Histogram& other);

  [[nodiscard]] uint64_t get_count() const { return count_; }
  [[nodiscard]] uint64_t get_maximum() const { return maximum_; }
  // The least value that `fraction` of all values do not exceed, or 0 if there is none.
  [[nodiscard]] uint64_t get_quantile(double fraction) const;

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  uint64_t maximum_ = 0;
};

}  // namespace fenceline::checker
