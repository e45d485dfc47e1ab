// Keeps a replica from stating a clock that is ahead of all its peers' clocks. With f = 0, a
// replica that loses its peers sets the log's time alone, and that time never decreases.
//
// Invariant: each sample is an upper bound on its peer's clock, so one correct peer suffices to
// leave a correct clock unchanged. Thread: the core thread.
#pragma once

#include <algorithm>
#include <map>

#include "session/log_clock.h"

namespace fenceline::sequencer {

class ClockLimiter {
 public:
  // The wall clock of `replica` read `time` at the local time `min_read_time` or later.
  void record_sample(ReplicaId replica, WallTime time, TimePoint min_read_time) {
    samples_[replica] = {time, min_read_time};
  }
  [[nodiscard]] bool has_sample(ReplicaId replica) const { return samples_.contains(replica); }

  // Returns the highest peer's clock if `wall_time` is over kMaxClockLead ahead of it.
  [[nodiscard]] WallTime limit_time(WallTime wall_time, TimePoint now) const {
    WallTime max_time = samples_.empty() ? wall_time : WallTime::min();
    for (const auto& [replica, sample] : samples_) {
      max_time = std::max(max_time, sample.time + (now - sample.min_read_time));
    }
    return wall_time > max_time + kMaxClockLead ? max_time : wall_time;
  }

 private:
  struct Sample {
    WallTime time;
    TimePoint min_read_time;
  };

  std::map<ReplicaId, Sample> samples_;
};

}  // namespace fenceline::sequencer
