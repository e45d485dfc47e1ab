// On a copy-on-write file system every write needs free space, so a full disk could store neither a
// retention rule nor the manifest that releases segments. This keeps a file of one segment's size,
// removes it when a write fails for lack of space, and creates it again when there is room.
//
// Invariant: while the file is missing the disk counts as full, and the log may grow only by the
// half segment that is reserved for checkpoints, fences and operator commands.
// Thread: the store's. The constructor blocks.
#pragma once

#include "storage/layout.h"
#include "storage/retry_state.h"

namespace fenceline::storage {

inline constexpr const char* kReserveFileName = "reserve";

class SpaceReserve {
 public:
  // Creates the file unless it is among `files`. Does nothing, now or later, unless `is_enabled`.
  SpaceReserve(Disk& disk, const LogLayout& layout, const FileSizes& files, bool is_enabled,
               Position append_position);

  void poll(TimePoint now, bool is_write_refused, const DiskSpace& space, Position append_position);

  [[nodiscard]] bool is_released() const { return append_limit_ != UINT64_MAX; }
  // Takes the place of the end of the allocated segments, if it is lower.
  [[nodiscard]] Position get_append_limit() const { return append_limit_; }
  [[nodiscard]] uint64_t get_disk_bytes() const {
    return is_enabled_ && !is_released() ? layout_.segment_bytes : 0;
  }
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }

 private:
  [[nodiscard]] bool has_room(const DiskSpace& space) const;
  [[nodiscard]] DiskRequest make_create_request();
  void record_release(Position append_position);

  Disk& disk_;
  LogLayout layout_;
  bool is_enabled_;
  Position append_limit_ = UINT64_MAX;
  // Empty unless a creation is in flight.
  Bytes contents_;
  TimePoint next_creation_time_;
  RetryState retry_;
};

}  // namespace fenceline::storage
