// Writes zeros into the allocated blocks ahead of the log, so that the sync of a commit updates no
// extent metadata. Small commits pace it, at twice their bytes, until it is one segment ahead and
// thus in another file. An idle log causes no prewrites, and neither does one whose commits are
// large, which needs the bandwidth more (journal/disk-writes.md).
//
// Invariant: a prewrite starts above the append position, and no log write reaches it while it is
// in flight. It therefore changes no record, and recovery need not know of it.
// Thread: the store's.
#pragma once

#include <optional>
#include <set>

#include "storage/layout.h"
#include "storage/retry_state.h"

namespace fenceline::storage {

class Prewriter {
 public:
  Prewriter(Disk& disk, const LogLayout& layout);

  void record_commit(size_t commit_bytes);
  // Excludes a recycled segment, whose blocks are all written.
  void skip_segment(uint64_t segment);
  void poll(TimePoint now, Position append_position, Position allocated_end);

  // Whether a log write up to `end` must wait for the prewrite in flight.
  [[nodiscard]] bool is_blocking(Position end) const {
    return in_flight_begin_ && end > *in_flight_begin_;
  }
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }

 private:
  Disk& disk_;
  LogLayout layout_;
  size_t chunk_bytes_;
  Bytes zeros_;
  // All nodes' logs grow in step. A random phase separates their prewrites on a shared device.
  size_t phase_bytes_;
  // A token bucket of two chunks.
  size_t budget_bytes_;
  Position next_position_ = 0;
  // The recycled segments that the log has not passed.
  std::set<uint64_t> skipped_segments_;
  std::optional<Position> in_flight_begin_;
  RetryState retry_;
};

}  // namespace fenceline::storage
