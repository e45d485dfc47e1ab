// The stored form of a history index: its older intervals in metadata pages, of which an update
// encodes only those that have changed (journal/index-pages.md).
//
// Invariant: after update, the intervals in the pages and then those that it returned are the
// index. Thread: the memory node's.
#pragma once

#include <span>

#include "memory/history/history_index.h"
#include "storage/metadata_page.h"

namespace fenceline::memory {

class IndexPages {
 public:
  // Applies the changes of `history` since the last call. Returns the newest intervals, at most two
  // pages of them, which the snapshot itself must hold.
  [[nodiscard]] std::vector<Interval> update_pages(HistoryIndex& history, FormatLevel format);

  [[nodiscard]] std::vector<storage::MetadataPage> list_pages() const;
  // Covers the records of the intervals in the pages, and no other copy file.
  [[nodiscard]] std::vector<RecordSpan> list_spans() const;

 private:
  // Consecutive intervals that fit one page, or one larger interval.
  struct Block {
    // The values of Interval::batch_count that belong to it. Blocks are adjacent from 0 on.
    BatchRange batch_counts;
    size_t encoded_bytes = 0;
    std::vector<storage::MetadataPage> pages;
    std::vector<RecordSpan> spans;
  };

  [[nodiscard]] uint64_t get_end_batch_count() const {
    return blocks_.empty() ? 0 : blocks_.back().batch_counts.end;
  }
  // Stops counting above `limit`.
  [[nodiscard]] size_t measure_encoded_bytes(std::span<const Interval> intervals,
                                             size_t limit) const;
  // Appends a block of the first `intervals`, and returns the others.
  std::span<const Interval> append_block(std::span<const Interval> intervals);
  void append_unchanged_block(const HistoryIndex& history, Block block);

  std::vector<Block> blocks_;
  FormatLevel format_ = 0;
};

// The intervals in `pages`, which were written in `format`, or nullopt if they are malformed.
[[nodiscard]] std::optional<std::vector<Interval>> decode_index_pages(
    const std::vector<storage::MetadataPage>& pages, FormatLevel format);

}  // namespace fenceline::memory
