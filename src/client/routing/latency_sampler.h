// The median latency of a client's requests, over consecutive windows. It samples by the time of
// acceptance, so an ingress cannot lower the median by the way it groups acknowledgments.
//
// Thread: the core's.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "client/timeouts.h"

namespace fenceline::client {

class LatencySampler {
 public:
  [[nodiscard]] bool is_sample_due(TimePoint acceptance_time) const {
    return acceptance_time >= next_sample_time_;
  }
  // Requires is_sample_due. Returns the median if this request ends a window.
  std::optional<Duration> record_sample(TimePoint acceptance_time, Duration latency,
                                        TimePoint now) {
    next_sample_time_ = acceptance_time + timeouts::kLatencyWindow / kIntervalCount;
    if (sample_count_ == 0) {
      window_end_ = acceptance_time + timeouts::kLatencyWindow;
    }
    samples_.at(sample_count_++) = latency;
    if (now < window_end_ || sample_count_ < kMinSampleCount) {
      return std::nullopt;
    }
    Duration* median = &samples_[sample_count_ / 2];
    std::nth_element(samples_.data(), median, samples_.data() + sample_count_);
    sample_count_ = 0;
    return *median;
  }

  // Ignores all requests that were accepted before `now`.
  void restart_window(TimePoint now) {
    next_sample_time_ = now;
    sample_count_ = 0;
  }

  [[nodiscard]] const TimePoint& get_next_sample_time() const { return next_sample_time_; }

 private:
  static constexpr int kIntervalCount = 16;
  static constexpr size_t kMinSampleCount = 3;

  TimePoint next_sample_time_;
  TimePoint window_end_;
  size_t sample_count_ = 0;
  std::array<Duration, kIntervalCount + 1> samples_{};
};

}  // namespace fenceline::client
