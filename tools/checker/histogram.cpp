#include "checker/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace fenceline::checker {
namespace {

constexpr uint64_t kBucketsPerDoubling = 128;

size_t get_bucket_index(uint64_t value) {
  const uint64_t shift = std::bit_width(value / (2 * kBucketsPerDoubling));
  return shift * kBucketsPerDoubling + (value >> shift);
}

uint64_t get_bucket_maximum(size_t index) {
  const uint64_t shift = std::max<uint64_t>(index / kBucketsPerDoubling, 1) - 1;
  return ((index - shift * kBucketsPerDoubling + 1) << shift) - 1;
}

}  // namespace

void Histogram::add_value(uint64_t value) {
  const size_t index = get_bucket_index(value);
  if (index >= bucket_counts_.size()) {
    bucket_counts_.resize(index + 1);
  }
  ++bucket_counts_[index];
  ++count_;
  maximum_ = std::max(maximum_, value);
}

void Histogram::add_histogram(const Histogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

uint64_t Histogram::get_quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * count_));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) {
      return std::min(get_bucket_maximum(index), maximum_);
    }
  }
  return maximum_;
}

}  // namespace fenceline::checker
