// Measures the share of its time that a replica spends on applying the log, and derives an interval
// between a client's submissions that keeps this share below saturation: orders that share an entry
// cost far less. See journal/two-million.md.
//
// Every replica applies the same log, so all ingresses ask for about the same interval, however
// their clients are spread, and no client gains by a move. Thread: the core thread.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace fenceline::ingress {

class ApplyLoadMeter {
 public:
  // A leader's other work on its core thread takes half as long again.
  static constexpr double kMaxUnpacedShare = 0.45;
  // At a share of 1. An interval that only integrated the excess would drift apart between
  // ingresses.
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(33);
  // A few times the clients' reaction time. One pause of the thread must not start the pacing.
  static constexpr Duration kSmoothingPeriod = std::chrono::milliseconds(20);
  static constexpr Duration kMaxSampleWeight = kSmoothingPeriod / 4;

  void record_apply_time(Duration duration) { apply_time_ += duration; }
  // `elapsed`, which is positive, has passed since the previous sample.
  void finish_sample(Duration elapsed) {
    const double share = std::min(std::exchange(apply_time_, {}) / (1.0 * elapsed), 1.0);
    share_ += (share - share_) * (std::min(elapsed, kMaxSampleWeight) / (1.0 * kSmoothingPeriod));
    interval_ = std::chrono::floor<Duration>(
        kMaxInterval * std::max(share_ - kMaxUnpacedShare, 0.0) / (1 - kMaxUnpacedShare));
  }

  [[nodiscard]] Duration get_interval() const { return interval_; }

 private:
  Duration apply_time_{};
  double share_ = 0;
  Duration interval_{};
};

}  // namespace fenceline::ingress
