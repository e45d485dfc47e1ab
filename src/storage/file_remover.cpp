#include "storage/file_remover.h"

#include <algorithm>

namespace fenceline::storage {
namespace {

// Bounds the pause after a step that a hung disk or a paused process has prolonged.
constexpr Duration kMaxPause = std::chrono::milliseconds(50);

}  // namespace

void FileRemover::enqueue_file(std::string file_name, uint64_t size) {
  files_.push_back({std::move(file_name), size});
  queued_bytes_ += size;
}

void FileRemover::expedite_bytes(uint64_t size) {
  expedited_bytes_ = std::min(expedited_bytes_ + size, queued_bytes_);
}

TimePoint FileRemover::poll(TimePoint now, Position append_position, bool is_disk_full) {
  if (is_step_in_flight_) {
    return kNoDeadline;
  }
  if (const std::optional<TimePoint> start_time = std::exchange(step_start_time_, std::nullopt);
      start_time && append_position > step_start_position_) {
    next_step_time_ = now + std::min(kPauseFactor * (now - *start_time), kMaxPause);
  }
  if (files_.empty()) {
    return kNoDeadline;
  }
  if (now < next_step_time_ && expedited_bytes_ == 0 && !is_disk_full) {
    return next_step_time_;
  }
  step_start_time_ = now;
  step_start_position_ = append_position;
  submit_step(is_disk_full ? files_.front().size : std::min(files_.front().size, kStepBytes));
  return kNoDeadline;
}

void FileRemover::submit_step(uint64_t step_bytes) {
  const File& file = files_.front();
  const uint64_t new_size = file.size - step_bytes;
  is_step_in_flight_ = true;
  disk_.submit(DiskQueue::kRemoval,
               {.operation = new_size == 0 ? DiskOperation::kRemove : DiskOperation::kTruncate,
                .file_name = file.name,
                .size = new_size},
               [this, step_bytes](const Result<Bytes>& /*result*/) {
                 is_step_in_flight_ = false;
                 queued_bytes_ -= step_bytes;
                 expedited_bytes_ -= std::min(expedited_bytes_, step_bytes);
                 files_.front().size -= step_bytes;
                 if (files_.front().size == 0) {
                   files_.pop_front();
                 }
               });
}

}  // namespace fenceline::storage
