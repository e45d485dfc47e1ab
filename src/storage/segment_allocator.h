// Provides the segments ahead of the log. It recycles those that retention has released by renaming
// them, and creates one only if none is spare.
//
// Invariants: a segment exists before the manifest lists it and until the manifest has dropped it,
// so a listed segment that is missing is damage. A file is recycled only with an intact SectorTable
// of its contents.
// Thread: the store's.
#pragma once

#include "storage/file_remover.h"
#include "storage/manifest_writer.h"

namespace fenceline::storage {

class SegmentAllocator {
 public:
  // Further released segments are removed. Retention releases them a checkpoint interval at a time.
  static constexpr uint64_t kMaxSpareCount = 2;
  // A log that has needed no segment for this long keeps no spare, so expired records do not stay.
  static constexpr Duration kSpareTimeout = std::chrono::seconds(10);

  // Removes the released segments among `files`.
  // `on_recycled` receives the new number of each recycled segment, before the manifest lists it.
  SegmentAllocator(Disk& disk, ManifestWriter& manifest, FileRemover& remover,
                   const FileSizes& files, std::function<void(uint64_t)> on_recycled);

  void remove_before(Position position);
  // While `is_disk_full`, it keeps no spare segment that it does not need at once.
  TimePoint poll(TimePoint now, Position append_position, bool is_disk_full, bool may_allocate);

  [[nodiscard]] uint64_t get_spare_count() const {
    return manifest_.get_durable().first_segment - first_spare_segment_;
  }
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  [[nodiscard]] const LogLayout& get_layout() const { return manifest_.get_durable().layout; }
  void release_segments();
  void create_segment();
  void recycle_segment(uint64_t segment);
  void rename_segment(uint64_t segment);
  void remove_segment(uint64_t segment);
  void complete_allocation(const Result<Bytes>& result);

  Disk& disk_;
  ManifestWriter& manifest_;
  FileRemover& remover_;
  std::function<void(uint64_t)> on_recycled_;
  // The first segment that retention keeps.
  uint64_t first_retained_segment_ = 0;
  // The segments from this one to the durable manifest's first are spare.
  uint64_t first_spare_segment_;
  TimePoint spare_deadline_;
  bool is_allocating_ = false;
  RetryState retry_;
  uint64_t created_count_ = 0;
  uint64_t recycled_count_ = 0;
};

}  // namespace fenceline::storage
