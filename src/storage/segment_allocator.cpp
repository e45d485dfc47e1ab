#include "storage/segment_allocator.h"

#include <algorithm>

#include "storage/sector_table.h"

namespace fenceline::storage {
namespace {

// The allocated space to keep ahead of the log: one segment, or a few if they are small.
uint64_t get_headroom_bytes(const LogLayout& layout) {
  return std::clamp(4 * kMiB, layout.segment_bytes, 4 * layout.segment_bytes);
}

}  // namespace

SegmentAllocator::SegmentAllocator(Disk& disk, ManifestWriter& manifest, FileRemover& remover,
                                   const FileSizes& files,
                                   std::function<void(uint64_t)> on_recycled)
    : disk_(disk),
      manifest_(manifest),
      remover_(remover),
      on_recycled_(std::move(on_recycled)),
      first_spare_segment_(manifest.get_durable().first_segment) {
  for (const auto& [file_name, size] : files) {
    if (parse_segment_file_name(file_name).value_or(UINT64_MAX) < first_spare_segment_) {
      remover.enqueue_file(file_name, size);
    }
  }
}

void SegmentAllocator::remove_before(Position position) {
  first_retained_segment_ = std::max(first_retained_segment_, get_layout().get_segment(position));
}

TimePoint SegmentAllocator::poll(TimePoint now, Position append_position, bool is_disk_full,
                                 bool may_allocate) {
  release_segments();
  const uint64_t allocated_bytes = manifest_.get_latest().get_allocated_end() - append_position;
  const bool needs_segment =
      may_allocate && !is_allocating_ && allocated_bytes < get_headroom_bytes(get_layout());
  const uint64_t needed_count = needs_segment ? 1 : 0;
  while (get_spare_count() >
         (is_disk_full || now >= spare_deadline_ ? needed_count : kMaxSpareCount)) {
    remove_segment(first_spare_segment_++);
  }
  if (!retry_.update_delay(now) && needs_segment) {
    is_allocating_ = true;
    spare_deadline_ = now + kSpareTimeout;
    retry_.record_submission(now);
    // A table is written while the log is in the next segment.
    const bool is_table_due = first_spare_segment_ + 1 < get_layout().get_segment(append_position);
    if (get_spare_count() > 0 && (is_table_due || is_disk_full)) {
      recycle_segment(first_spare_segment_++);
    } else {
      create_segment();
    }
  }
  return std::min(retry_.get_retry_time(),
                  get_spare_count() > 0 && now < spare_deadline_ ? spare_deadline_ : kNoDeadline);
}

void SegmentAllocator::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("storage_created_segments_total", created_count_);
  metrics.add_counter("storage_recycled_segments_total", recycled_count_);
}

void SegmentAllocator::release_segments() {
  const Manifest& latest = manifest_.get_latest();
  if (first_retained_segment_ <= latest.first_segment) {
    return;
  }
  const uint64_t first_segment =
      std::min(first_retained_segment_, get_layout().get_segment(latest.replay_position));
  if (first_segment > latest.first_segment) {
    manifest_.edit_latest().first_segment = first_segment;
  }
}

void SegmentAllocator::create_segment() {
  remover_.expedite_bytes(get_layout().get_segment_file_bytes());
  disk_.submit(DiskQueue::kAllocation,
               get_layout().make_create_request(manifest_.get_latest().end_segment),
               [this](const Result<Bytes>& result) {
                 created_count_ += result ? 1 : 0;
                 complete_allocation(result);
               });
}

void SegmentAllocator::recycle_segment(uint64_t segment) {
  disk_.submit(DiskQueue::kAllocation, make_table_read_request(get_layout(), segment),
               [this, segment](Result<Bytes> result) {
                 const std::optional<SectorTable> table =
                     SectorTable::decode(get_layout(), std::move(result).value_or(Bytes()));
                 if (table && table->get_segment() == segment) {
                   rename_segment(segment);
                 } else {
                   remove_segment(segment);
                   create_segment();
                 }
               });
}

void SegmentAllocator::rename_segment(uint64_t segment) {
  const uint64_t new_segment = manifest_.get_latest().end_segment;
  disk_.submit(DiskQueue::kAllocation,
               {.operation = DiskOperation::kRename,
                .file_name = get_segment_file_name(segment),
                .new_file_name = get_segment_file_name(new_segment)},
               [this, segment, new_segment](const Result<Bytes>& result) {
                 if (result) {
                   ++recycled_count_;
                   on_recycled_(new_segment);
                 } else {
                   remove_segment(segment);
                 }
                 complete_allocation(result);
               });
}

void SegmentAllocator::remove_segment(uint64_t segment) {
  remover_.enqueue_file(get_segment_file_name(segment), get_layout().get_segment_file_bytes());
}

void SegmentAllocator::complete_allocation(const Result<Bytes>& result) {
  is_allocating_ = false;
  if (result) {
    retry_.record_success();
    ++manifest_.edit_latest().end_segment;
  } else {
    retry_.record_failure(result.error());
  }
}

}  // namespace fenceline::storage
