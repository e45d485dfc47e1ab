// Decides when a standby suspects the publisher: the log has advanced for a timeout while a message
// waited and none was published. Each opening meanwhile restarts and doubles the timeout, or copies
// that need longer than it to publish would supersede each other for ever.
//
// Invariant: an outage of the cluster, or a pause of this process, counts for at most a quarter of
// the timeout. Thread: that of its owner.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace fenceline::engine {

class TakeoverTimer {
 public:
  struct Observation {
    // It changes whenever the log advances.
    uint64_t batch_count = 0;
    uint64_t published_count = 0;
    bool has_unpublished_message = false;
  };

  explicit TakeoverTimer(Duration timeout) : initial_timeout_(timeout), timeout_(timeout) {}

  // Of the publisher's client, by any copy.
  void record_opening() {
    waiting_time_ = {};
    timeout_ = std::min(timeout_, Duration::max() / 2) * 2;
  }

  void record_observation(const Observation& observation, TimePoint now) {
    const Observation previous = std::exchange(observation_, observation);
    if (observation.published_count != previous.published_count ||
        !observation.has_unpublished_message || !previous.has_unpublished_message) {
      waiting_time_ = {};
      timeout_ = initial_timeout_;
      advance_time_ = now;
    } else if (observation.batch_count != previous.batch_count) {
      waiting_time_ += std::min(now - std::exchange(advance_time_, now), timeout_ / 4);
    }
  }

  [[nodiscard]] bool has_expired() const { return waiting_time_ >= timeout_; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  Duration initial_timeout_;
  Duration timeout_;
  Duration waiting_time_{};
  Observation observation_;
  TimePoint advance_time_;
};

}  // namespace fenceline::engine
