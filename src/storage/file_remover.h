// Removes files in small, paced steps. A file system that discards freed blocks stalls the device
// in proportion to their size, and with it every commit (journal/segment-recycling.md).
//
// Invariant: nothing refers to a queued file. The next start finds one whose removal fails here.
// Thread: the store's.
#pragma once

#include <deque>
#include <optional>

#include "base/time.h"
#include "storage/disk.h"
#include "storage/record.h"

namespace fenceline::storage {

class FileRemover {
 public:
  static constexpr uint64_t kStepBytes = 256 * kKiB;
  // The pause after a step during which the log grew, as a multiple of its duration.
  static constexpr int kPauseFactor = 20;

  explicit FileRemover(Disk& disk) : disk_(disk) {}

  // The queue holds each file of the store at most once.
  void enqueue_file(std::string file_name, uint64_t size);
  // Frees `size` more of the queued bytes without pauses, so that removal keeps up with allocation.
  void expedite_bytes(uint64_t size);
  // While `is_disk_full`, it removes whole files without pauses.
  TimePoint poll(TimePoint now, Position append_position, bool is_disk_full);

  [[nodiscard]] uint64_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct File {
    std::string name;
    uint64_t size = 0;
  };

  void submit_step(uint64_t step_bytes);

  Disk& disk_;
  std::deque<File> files_;
  uint64_t queued_bytes_ = 0;
  uint64_t expedited_bytes_ = 0;
  bool is_step_in_flight_ = false;
  // Of the latest step, until a poll has observed its completion.
  std::optional<TimePoint> step_start_time_;
  Position step_start_position_ = 0;
  TimePoint next_step_time_;
};

}  // namespace fenceline::storage
