// Measures the rate at which this replica could write batches if it led, by sending the memory
// nodes as much padding as a full batch has bytes. See journal/saturated-leader.md.
// Thread: the core thread.
#pragma once

#include "sequencer/memory_ping.h"

namespace fenceline::sequencer {

class LinkRateProbe {
 public:
  explicit LinkRateProbe(consensus::RemoteMemory& memory) : memory_(memory) {}

  // Takes four samples a second while `is_enabled`, and otherwise discards them.
  void poll(bool is_enabled);
  // The time for one batch of Tuning::max_batch_bytes in the slowest of the last four samples.
  [[nodiscard]] std::optional<Duration> get_batch_duration() const;

 private:
  consensus::RemoteMemory& memory_;
  std::optional<MemoryPing> ping_;
  TimePoint next_ping_time_ = TimePoint::min();
  std::array<Duration, 4> samples_{};
  size_t sample_count_ = 0;
};

}  // namespace fenceline::sequencer
