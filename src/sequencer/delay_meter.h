// Measures how much the leader delays the bundles of one ingress, as a leaky bucket of time.
//
// The level rises while the oldest bundle is overdue, and drains at half that rate while bundles
// are timely. So it grows without bound exactly if the leader is late over a third of the time,
// whether it drops one bundle, delays all a little, or stalls in bursts.
// Thread: that of its owner.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "base/time.h"

namespace fenceline::sequencer {

// A decided bundle stands for the time until the next one, up to this long. Sparse traffic is
// therefore judged by the number of its late bundles, and not only by their excess.
inline constexpr Duration kSampleDuration = std::chrono::milliseconds(20);

// The work that the log has decided while a bundle waited. It explains the wait up to `max_cost`,
// which is what a fair leader can decide before that bundle.
struct CompetingWork {
  size_t cost = 0;
  size_t max_cost = 0;

  [[nodiscard]] Duration get_duration(double bytes_per_second) const {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
        static_cast<double>(std::min(cost, max_cost)) / bytes_per_second));
  }
};

// What a replica has seen of the bundles of one ingress.
struct BundleTiming {
  // When the oldest undecided one was submitted.
  std::optional<TimePoint> oldest_start_time;
  // Of the last decided one.
  TimePoint decision_time = TimePoint::min();
  Duration turnaround{};
  // For the same two.
  CompetingWork oldest_work;
  CompetingWork decided_work;
};

enum class Timeliness : uint8_t { kIdle, kTimely, kLate };

// A bundle may take `max_turnaround`, plus the time of the competing work at `bytes_per_second`.
[[nodiscard]] inline Timeliness classify_timing(
    const BundleTiming& timing, TimePoint now, Duration max_turnaround,
    double bytes_per_second = std::numeric_limits<double>::infinity()) {
  const auto is_late = [&](Duration wait, const CompetingWork& work) {
    return wait > max_turnaround && wait > max_turnaround + work.get_duration(bytes_per_second);
  };
  const bool has_sample = now < timing.decision_time + kSampleDuration;
  if (is_late(now - timing.oldest_start_time.value_or(now), timing.oldest_work) ||
      (has_sample && is_late(timing.turnaround, timing.decided_work))) {
    return Timeliness::kLate;
  }
  return has_sample ? Timeliness::kTimely : Timeliness::kIdle;
}

class DelayMeter {
 public:
  // Accounts for `elapsed` under the previous call's `timeliness`.
  void advance_time(Duration elapsed, Timeliness timeliness, Duration max_level) {
    if (timeliness_ == Timeliness::kLate) {
      level_ += elapsed;
    } else {
      // Idle time proves little, but unrelated stalls must not add up over hours.
      level_ -= timeliness_ == Timeliness::kTimely ? elapsed / 2 : elapsed / 16;
    }
    level_ = std::clamp(level_, Duration::zero(), max_level);
    timeliness_ = timeliness;
  }

  [[nodiscard]] Duration get_level() const { return level_; }

 private:
  Duration level_{};
  Timeliness timeliness_ = Timeliness::kIdle;
};

}  // namespace fenceline::sequencer
