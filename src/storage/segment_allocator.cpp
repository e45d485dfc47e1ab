#include "storage/segment_allocator.h"

#include <algorithm>

namespace fenceline::storage {
namespace {

// The allocated space to keep ahead of the log: one segment, or a few if they are small.
uint64_t get_headroom_bytes(const LogLayout& layout) {
  return std::clamp(4 * kMiB, layout.segment_bytes, 4 * layout.segment_bytes);
}

}  // namespace

SegmentAllocator::SegmentAllocator(Disk& disk, ManifestWriter& manifest)
    : disk_(disk),
      manifest_(manifest),
      first_existing_segment_(manifest.get_durable().first_segment) {}

void SegmentAllocator::remove_before(Position position) {
  first_retained_segment_ =
      std::max(first_retained_segment_, manifest_.get_latest().layout.get_segment(position));
}

TimePoint SegmentAllocator::poll(TimePoint now, Position append_position) {
  remove_next_segment();
  if (!retry_.update_delay(now)) {
    create_next_segment(now, append_position);
  }
  return retry_.get_retry_time();
}

void SegmentAllocator::create_next_segment(TimePoint now, Position append_position) {
  const Manifest& latest = manifest_.get_latest();
  if (is_creating_ ||
      latest.get_allocated_end() - append_position >= get_headroom_bytes(latest.layout)) {
    return;
  }
  is_creating_ = true;
  retry_.record_submission(now);
  disk_.submit(DiskQueue::kAllocation, latest.layout.make_create_request(latest.end_segment),
               [this](const Result<Bytes>& result) {
                 is_creating_ = false;
                 if (result) {
                   retry_.record_success();
                   ++manifest_.edit_latest().end_segment;
                 } else {
                   retry_.record_failure(result.error());
                 }
               });
}

void SegmentAllocator::remove_next_segment() {
  if (first_existing_segment_ >= first_retained_segment_) {
    return;
  }
  const Manifest& latest = manifest_.get_latest();
  const uint64_t first_segment =
      std::min(first_retained_segment_, latest.layout.get_segment(latest.replay_position));
  if (first_segment > latest.first_segment) {
    manifest_.edit_latest().first_segment = first_segment;
  }
  if (is_removing_ || first_existing_segment_ == manifest_.get_durable().first_segment) {
    return;
  }
  is_removing_ = true;
  // The next recovery removes a file whose removal fails here.
  disk_.submit(DiskQueue::kRemoval,
               {DiskOperation::kRemove, get_segment_file_name(first_existing_segment_++)},
               [this](const Result<Bytes>& /*result*/) { is_removing_ = false; });
}

}  // namespace fenceline::storage
