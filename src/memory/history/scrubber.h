// Reads the whole retained history in the background, so that damage is found, and repaired, while
// peers still have good copies. A pass starts when the node does.
//
// Invariant: one small read is in flight at most, and passes take a small share of the time. A read
// that overlaps a commit slows the pass.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"

namespace fenceline::memory {

class Scrubber {
 public:
  explicit Scrubber(NodeContext& context);

  TimePoint poll();
  // The recovery found damage at the end of the log, and the history in the same segments, which it
  // does not read, is still unchecked. That part is read ahead of the first pass.
  [[nodiscard]] bool is_checking_tail() const { return is_checking_tail_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  void read_next();
  void schedule_next(size_t read_bytes);
  void end_pass();

  NodeContext& context_;
  bool is_checking_tail_;
  uint64_t next_batch_ = 0;
  // Checkpoints with a lower batch_count were read in this pass.
  uint64_t next_checkpoint_ = 0;
  // A pass ends at the trim point at which it began, or it might never catch up with the writes.
  std::optional<uint64_t> end_batch_;
  TimePoint pass_start_time_;
  TimePoint deadline_;
  // The store's append position when the latest read started.
  storage::Position read_start_position_ = 0;
  // What commits have added to the duration of this pass.
  Duration added_delay_{};
  uint64_t pass_count_ = 0;
};

}  // namespace fenceline::memory
