// The progress of verifying one history interval, and of replacing what is missing or unreadable.
//
// Invariant: copied batches enter the history index only after all batches of the interval, local
// and copied, have hashed from one checkpoint's history digest to the next one's. Before a lost
// range there is no such digest, and the records' checksums are the only check.
// Thread: the memory node's.
#pragma once

#include <vector>

#include "memory/node_state.h"

namespace fenceline::memory {

class IntervalCopy {
 public:
  // Covers the batches of `interval` below `end_batch`.
  IntervalCopy(const Interval& previous, const Interval& interval, uint64_t end_batch)
      : batches_{previous.batch_count, end_batch},
        hashed_{previous.batch_count, previous.history_digest},
        expected_{interval.batch_count, interval.history_digest} {}

  [[nodiscard]] BatchRange get_batches() const { return batches_; }
  [[nodiscard]] BatchRange get_remaining() const { return {hashed_.batch_count, batches_.end}; }
  // The next batches that must be copied although the index has them.
  [[nodiscard]] BatchRange get_replaced() const { return {hashed_.batch_count, replaced_end_}; }

  // Names the end of the extent from which the node reads the next batches.
  void enter_local_extent(uint64_t end_batch);
  // Passes over the next batches of that extent.
  void add_local_batches(PackedRegisters batches);
  // Returns to the start of that extent, so that all of it is copied.
  void replace_local_extent();

  // Buffers the next batches. Store the buffer before the next call of enter_local_extent.
  void add_copied_batches(PackedRegisters batches);
  [[nodiscard]] PackedRegisters get_buffer() const { return {buffer_}; }
  [[nodiscard]] uint64_t get_first_buffered_batch() const { return first_buffered_batch_; }
  // Records that `file` holds the buffer, and clears that.
  void add_file(PinnedCopyFile file);

  // Indexes the copied batches once none remain. Returns false if the digest differs.
  [[nodiscard]] bool commit_extents(HistoryIndex& history) const;

 private:
  struct HashedPrefix {
    uint64_t batch_count = 0;
    crypto::Digest digest{};
  };
  struct CopiedExtent {
    Extent extent;
    uint64_t disk_bytes = 0;
  };

  void hash_batches(PackedRegisters batches);

  BatchRange batches_;
  HashedPrefix hashed_;
  HashedPrefix expected_;
  HashedPrefix local_extent_start_;
  uint64_t local_extent_end_ = 0;
  uint64_t replaced_end_ = 0;
  Bytes buffer_;
  uint64_t first_buffered_batch_ = 0;
  std::vector<CopiedExtent> extents_;
  std::vector<PinnedCopyFile> files_;
};

}  // namespace fenceline::memory
