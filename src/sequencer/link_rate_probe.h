// Measures the rate at which this replica could write batches if it led, by sending the memory
// nodes as much padding as a full batch has bytes. See journal/saturated-leader.md.
// Thread: the core thread.
#pragma once

#include "sequencer/memory_ping.h"

namespace fenceline::sequencer {

class LinkRateProbe {
 public:
  explicit LinkRateProbe(learner::RemoteMemory& memory) : memory_(memory) {}

  // Takes four samples a second while `is_enabled`, or fewer on a slow link.
  void poll(bool is_enabled);
  // The time for one batch of Tuning::max_batch_bytes in the slowest of the last four samples.
  [[nodiscard]] std::optional<Duration> get_batch_duration() const;
  // The same at Tuning::min_leader_bytes_per_second.
  [[nodiscard]] Duration get_nominal_duration() const;
  // By how much the pending sample or a recent last one exceeds that.
  [[nodiscard]] Duration get_excess_duration() const;

 private:
  [[nodiscard]] Duration get_recent_sample() const;

  learner::RemoteMemory& memory_;
  std::optional<MemoryPing> ping_;
  TimePoint next_ping_time_ = TimePoint::min();
  std::array<Duration, 4> samples_{};
  size_t sample_count_ = 0;
  Duration last_sample_{};
};

}  // namespace fenceline::sequencer
