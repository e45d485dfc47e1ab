// Keeps a replica from stating a clock that is ahead of all its peers' clocks. With f = 0, a
// replica that loses its peers sets the log's time alone, and that time never decreases. Until a
// peer's clock has come over a link, the memory nodes' clocks take its role.
//
// Invariant: each sample is an upper bound on its peer's clock, so a link to one correct peer
// suffices to leave a correct clock unchanged. Thread: the core thread.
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
    log_samples_.erase(replica);
  }
  // The same for a statement in the log. Its bound is too high by the time from `min_read_time` to
  // its signing, so it counts only up to the memory sample.
  void record_log_sample(ReplicaId replica, WallTime time, TimePoint min_read_time) {
    if (!samples_.contains(replica)) {
      log_samples_.try_emplace(replica, Sample{time, min_read_time});
    }
  }
  [[nodiscard]] bool has_peer_sample() const { return !samples_.empty(); }
  [[nodiscard]] bool needs_memory_sample() const {
    return samples_.empty() || !log_samples_.empty();
  }
  void record_memory_sample(Sample sample) { memory_sample_ = sample; }
  [[nodiscard]] bool can_limit_time() const { return has_peer_sample() || memory_sample_; }

  // Returns the highest peer's clock if `wall_time` is over kMaxClockLead ahead of it.
  [[nodiscard]] WallTime limit_time(WallTime wall_time, TimePoint now) const {
    WallTime max_time = WallTime::min();
    for (const auto& [replica, sample] : log_samples_) {
      max_time = std::max(max_time, sample.get_upper_bound(now));
    }
    if (samples_.empty() && log_samples_.empty()) {
      max_time = wall_time;
    }
    if (memory_sample_) {
      max_time = std::min(max_time, memory_sample_->get_upper_bound(now));
    }
    for (const auto& [replica, sample] : samples_) {
      max_time = std::max(max_time, sample.get_upper_bound(now));
    }
    return wall_time > max_time + session::kMaxClockLead ? max_time : wall_time;
  }

 private:
  std::map<ReplicaId, Sample> samples_;
  // Of the peers that are not in `samples_`.
  std::map<ReplicaId, Sample> log_samples_;
  std::optional<Sample> memory_sample_;
};

}  // namespace fenceline::sequencer
