#include "storage/prewriter.h"

#include <algorithm>

namespace fenceline::storage {
namespace {

// A larger chunk delays the commits behind it in the device's queue for longer.
constexpr size_t kMaxChunkBytes = 256 * kKiB;

}  // namespace

Prewriter::Prewriter(Disk& disk, const LogLayout& layout)
    : disk_(disk),
      layout_(layout),
      chunk_bytes_(layout.get_scaled_size(4, kMaxChunkBytes)),
      phase_bytes_(layout.salt % chunk_bytes_),
      budget_bytes_(phase_bytes_) {}

void Prewriter::record_commit(size_t commit_bytes) {
  if (2 * commit_bytes <= chunk_bytes_) {
    budget_bytes_ = std::min(budget_bytes_ + 2 * commit_bytes, 2 * chunk_bytes_);
  }
}

void Prewriter::skip_segment(uint64_t segment) { skipped_segments_.insert(segment); }

void Prewriter::poll(TimePoint now, Position append_position, Position allocated_end) {
  if (!skipped_segments_.empty() &&
      *skipped_segments_.begin() < layout_.get_segment(append_position)) {
    skipped_segments_.erase(skipped_segments_.begin());
  }
  if (in_flight_begin_ || budget_bytes_ < chunk_bytes_) {
    return;
  }
  // The distance of a chunk lets the prewrite complete before the log reaches it.
  const Position begin =
      std::max(next_position_, align_up(append_position, kPageBytes) + chunk_bytes_);
  if (begin >= std::min(allocated_end, append_position + layout_.segment_bytes + phase_bytes_)) {
    return;
  }
  if (skipped_segments_.contains(layout_.get_segment(begin))) {
    next_position_ = layout_.get_segment_end(begin);
    return;
  }
  zeros_.resize(std::min(chunk_bytes_, layout_.get_segment_end(begin) - begin));
  budget_bytes_ -= zeros_.size();
  next_position_ = begin + zeros_.size();
  in_flight_begin_ = begin;
  retry_.record_submission(now);
  DiskRequest request = layout_.make_write_request(begin, zeros_);
  request.operation = DiskOperation::kPrewrite;
  // A failure is not retried: the commit into these blocks reports its own error.
  disk_.submit(DiskQueue::kAllocation, std::move(request), [this](const Result<Bytes>& /*result*/) {
    in_flight_begin_.reset();
    retry_.record_success();
  });
}

}  // namespace fenceline::storage
