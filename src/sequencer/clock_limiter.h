// Keeps a replica from stating a clock that is ahead of all its peers' clocks. With f = 0, a
// replica that loses its peers sets the log's time alone, and that time never decreases. Until it
// knows the clock of a peer, the memory nodes' clocks take their role.
//
// Invariant: each sample is an upper bound on its peer's clock, so one correct peer suffices to
// leave a correct clock unchanged. Thread: the core thread.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "session/log_clock.h"

namespace fenceline::sequencer {

class ClockLimiter {
 public:
  struct Sample {
    WallTime time;
    TimePoint min_read_time;

    [[nodiscard]] WallTime get_upper_bound(TimePoint now) const {
      return time + (now - min_read_time);
    }
  };

  // The wall clock of `replica` read `time` at the local time `min_read_time` or later.
  void record_sample(ReplicaId replica, WallTime time, TimePoint min_read_time) {
    samples_[replica] = {time, min_read_time};
  }
  [[nodiscard]] bool has_sample(ReplicaId replica) const { return samples_.contains(replica); }
  [[nodiscard]] bool has_peer_sample() const { return !samples_.empty(); }
  void record_memory_sample(Sample sample) { memory_sample_ = sample; }
  [[nodiscard]] bool can_limit_time() const { return has_peer_sample() || memory_sample_; }

  // Returns the highest peer's clock if `wall_time` is over kMaxClockLead ahead of it.
  [[nodiscard]] WallTime limit_time(WallTime wall_time, TimePoint now) const {
    WallTime max_time = WallTime::min();
    if (samples_.empty()) {
      max_time = memory_sample_ ? memory_sample_->get_upper_bound(now) : wall_time;
    }
    for (const auto& [replica, sample] : samples_) {
      max_time = std::max(max_time, sample.get_upper_bound(now));
    }
    return wall_time > max_time + kMaxClockLead ? max_time : wall_time;
  }

 private:
  std::map<ReplicaId, Sample> samples_;
  std::optional<Sample> memory_sample_;
};

}  // namespace fenceline::sequencer
