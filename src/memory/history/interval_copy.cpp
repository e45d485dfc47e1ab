#include "memory/history/interval_copy.h"

namespace fenceline::memory {

void IntervalCopy::enter_local_extent(uint64_t end_batch) {
  if (hashed_.batch_count >= local_extent_end_) {
    local_extent_start_ = hashed_;
    local_extent_end_ = std::min(end_batch, batches_.end);
  }
}

void IntervalCopy::add_local_batches(PackedRegisters batches) { hash_batches(batches); }

void IntervalCopy::replace_local_extent() {
  hashed_ = local_extent_start_;
  replaced_end_ = local_extent_end_;
}

void IntervalCopy::add_copied_batches(PackedRegisters batches) {
  if (buffer_.empty()) {
    first_buffered_batch_ = hashed_.batch_count;
  }
  append_bytes(buffer_, batches.bytes);
  hash_batches(batches);
}

void IntervalCopy::add_file(PinnedCopyFile file) {
  const uint64_t first = first_buffered_batch_;
  if (extents_.empty() || extents_.back().extent.batches.end != first ||
      extents_.back().extent.location.span.end != file->span.begin) {
    extents_.push_back({{{first, first}, {.first_index = first, .span = file->span}}});
  }
  CopiedExtent& copied = extents_.back();
  copied.extent.batches.end = hashed_.batch_count;
  copied.extent.location.span.end = file->span.end;
  copied.disk_bytes += file->disk_bytes;
  files_.push_back(std::move(file));
  buffer_ = Bytes();
}

bool IntervalCopy::commit_extents(HistoryIndex& history) const {
  if (hashed_.batch_count == expected_.batch_count && hashed_.digest != expected_.digest) {
    return false;
  }
  for (const auto& [extent, disk_bytes] : extents_) {
    history.replace_extent(extent, disk_bytes);
  }
  history.clear_suspect_batches(batches_);
  return true;
}

void IntervalCopy::hash_batches(PackedRegisters batches) {
  for (const ByteView batch : batches) {
    hashed_ = {hashed_.batch_count + 1, crypto::extend_digest(hashed_.digest, batch)};
  }
}

}  // namespace fenceline::memory
