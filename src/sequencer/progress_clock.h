// The clock by which a follower times the leader's handling of a request. It advances only while
// the term decides batches: a stalled log is a matter for the failure detector.
//
// Invariant: a follower that lags judges once it has applied the batches that were decided in time.
// Thread: the core thread.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace fenceline::sequencer {

struct ProgressTimer {
  // A value of ProgressClock::get_time.
  Duration start{};
  // The number of batches that were decided when the timeout expired.
  std::optional<uint64_t> expiry_batch_count;
};

class ProgressClock {
 public:
  // After a power cut the leader replays the log too, and decides only heartbeats meanwhile.
  static constexpr Duration kReplayAllowance = std::chrono::milliseconds(1500);

  // Call after a decision in the term. A gap, such as an outage or a pause of this process, counts
  // as at most `max_step`.
  void record_decision(TimePoint now, Duration max_step, uint64_t decided_batch_count,
                       uint64_t applied_batch_count) {
    time_ += std::min(now - last_decision_time_.value_or(now), max_step);
    last_decision_time_ = now;
    decided_batch_count_ = decided_batch_count;
    applied_batch_count_ = applied_batch_count;
  }
  void on_term_change() { last_decision_time_.reset(); }
  // This replica has restarted from a checkpoint. No timer expires for kReplayAllowance.
  void on_restart() { earliest_expiry_ = time_ + kReplayAllowance; }

  // Whether the leader has had `timeout` for the request of `timer`.
  [[nodiscard]] bool poll_expiry(ProgressTimer& timer, Duration timeout) const {
    if (!timer.expiry_batch_count && time_ >= std::max(timer.start + timeout, earliest_expiry_)) {
      timer.expiry_batch_count = decided_batch_count_;
    }
    return timer.expiry_batch_count && applied_batch_count_ >= *timer.expiry_batch_count;
  }

  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] bool is_replay_allowed() const { return time_ < earliest_expiry_; }
  [[nodiscard]] bool has_term_decided() const { return last_decision_time_.has_value(); }

 private:
  Duration time_{};
  Duration earliest_expiry_{};
  std::optional<TimePoint> last_decision_time_;
  uint64_t decided_batch_count_ = 0;
  uint64_t applied_batch_count_ = 0;
};

}  // namespace fenceline::sequencer
