// Paces the disk reads of a history command, so that they delay commits little. While the log
// grows, the reads take at most as many bytes, so a retention hold advances with it, and are small
// if they have to wait. Reads between the commits of an idle log are not paced
// (journal/disk-writes.md).
//
// Thread: the memory node's.
#pragma once

#include "memory/record_reader.h"

namespace fenceline::memory {

class ReadPacer {
 public:
  // Gives the reads a minimum rate under a light load.
  static constexpr Duration kMaxPause = std::chrono::milliseconds(2);

  // Each function takes the store's append position.
  void record_start(storage::Position position) { start_position_ = position; }
  void record_completion(TimePoint now, storage::Position position, size_t read_bytes) {
    resume_position_ = position == start_position_ ? position : start_position_ + read_bytes;
    resume_time_ = now + kMaxPause;
    max_read_bytes_ = position < resume_position_ ? kSmallReadBytes : kMaxRunBytes;
  }

  // The next read may start at this time, or earlier if the log grows.
  [[nodiscard]] TimePoint get_resume_time(storage::Position position) const {
    return position < resume_position_ ? resume_time_ : TimePoint();
  }
  [[nodiscard]] size_t get_max_read_bytes() const { return max_read_bytes_; }

 private:
  storage::Position start_position_ = 0;
  storage::Position resume_position_ = 0;
  TimePoint resume_time_;
  size_t max_read_bytes_ = kMaxRunBytes;
};

}  // namespace fenceline::memory
