// Creates segments ahead of the log and removes those that retention released.
//
// Invariant: a segment exists before the manifest lists it and until the manifest has dropped it,
// so a listed segment that is missing is damage.
// Thread: the store's.
#pragma once

#include "storage/manifest_writer.h"

namespace fenceline::storage {

class SegmentAllocator {
 public:
  SegmentAllocator(Disk& disk, ManifestWriter& manifest);

  void remove_before(Position position);
  TimePoint poll(TimePoint now, Position append_position);
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }

 private:
  void create_next_segment(TimePoint now, Position append_position);
  void remove_next_segment();

  Disk& disk_;
  ManifestWriter& manifest_;
  // The first segment that retention keeps, and the first whose file may still exist.
  uint64_t first_retained_segment_ = 0;
  uint64_t first_existing_segment_;
  bool is_creating_ = false;
  bool is_removing_ = false;
  RetryState retry_;
};

}  // namespace fenceline::storage
