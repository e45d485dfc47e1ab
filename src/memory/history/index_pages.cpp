#include "memory/history/index_pages.h"

#include <algorithm>

#include "storage/layout.h"

namespace fenceline::memory {
namespace {

using storage::kPageBytes;

std::span<const Interval> find_intervals(const HistoryIndex& history, BatchRange batch_counts) {
  const auto find_first = [&](uint64_t batch_count) {
    return std::ranges::lower_bound(history.get_intervals(), batch_count, {},
                                    &Interval::batch_count);
  };
  return {find_first(batch_counts.first), find_first(batch_counts.end)};
}

// The log is released only from its start, so one span stands for all that are in it.
void merge_log_spans(std::vector<RecordSpan>& spans) {
  RecordSpan log_span{UINT64_MAX, 0};
  std::erase_if(spans, [&](RecordSpan span) {
    const bool is_in_log = span.end <= storage::kFirstCopyPosition;
    if (is_in_log) {
      log_span = {std::min(log_span.begin, span.begin), std::max(log_span.end, span.end)};
    }
    return is_in_log;
  });
  if (!log_span.is_empty()) {
    spans.push_back(log_span);
  }
}

}  // namespace

std::vector<Interval> IndexPages::update_pages(HistoryIndex& history, FormatLevel format) {
  if (std::exchange(format_, format) != format) {
    blocks_.clear();
  }
  const std::vector<BatchRange> changed_ranges = history.take_changed_ranges();
  std::vector<Block> former_blocks = std::exchange(blocks_, {});
  blocks_.reserve(former_blocks.size() + 1);
  for (Block& block : former_blocks) {
    if (std::ranges::all_of(changed_ranges, [&](BatchRange changed) {
          return changed.intersect(block.batch_counts).is_empty();
        })) {
      append_unchanged_block(history, std::move(block));
    }
  }
  std::span<const Interval> rest = find_intervals(history, {get_end_batch_count(), UINT64_MAX});
  while (measure_encoded_bytes(rest, 2 * kPageBytes) > 2 * kPageBytes) {
    rest = append_block(rest);
  }
  return {rest.begin(), rest.end()};
}

std::vector<storage::MetadataPage> IndexPages::list_pages() const {
  std::vector<storage::MetadataPage> pages;
  pages.reserve(blocks_.size());
  for (const Block& block : blocks_) {
    pages.insert(pages.end(), block.pages.begin(), block.pages.end());
  }
  return pages;
}

std::vector<RecordSpan> IndexPages::list_spans() const {
  std::vector<RecordSpan> spans;
  for (const Block& block : blocks_) {
    spans.insert(spans.end(), block.spans.begin(), block.spans.end());
  }
  return spans;
}

size_t IndexPages::measure_encoded_bytes(std::span<const Interval> intervals, size_t limit) const {
  size_t size = 0;
  for (; !intervals.empty() && size <= limit; intervals = intervals.subspan(1)) {
    size += wire::get_encoded_size(wire::InFormat{format_, intervals.front()});
  }
  return size;
}

std::span<const Interval> IndexPages::append_block(std::span<const Interval> intervals) {
  Bytes encoded;
  size_t count = 0;
  do {
    wire::append_encoded(encoded, wire::InFormat{format_, intervals[count++]});
  } while (count < intervals.size() &&
           encoded.size() + wire::get_encoded_size(wire::InFormat{format_, intervals[count]}) <=
               kPageBytes);
  Block block{.batch_counts = {get_end_batch_count(), intervals[count - 1].batch_count + 1},
              .encoded_bytes = encoded.size(),
              .spans = list_record_spans(intervals.first(count))};
  merge_log_spans(block.spans);
  for (size_t offset = 0; offset < encoded.size(); offset += kPageBytes) {
    block.pages.emplace_back(
        ByteView(encoded).subspan(offset, std::min(kPageBytes, encoded.size() - offset)));
  }
  blocks_.push_back(std::move(block));
  return intervals.subspan(count);
}

// First encodes the changed intervals before `block`. They absorb a neighbour with which they fit
// one page, so that pages stay at least half full as intervals merge.
void IndexPages::append_unchanged_block(const HistoryIndex& history, Block block) {
  if (get_end_batch_count() < block.batch_counts.first) {
    const auto find_changed_intervals = [&] {
      return find_intervals(history, {get_end_batch_count(), block.batch_counts.first});
    };
    const size_t size = measure_encoded_bytes(find_changed_intervals(), kPageBytes);
    if (size + block.encoded_bytes <= kPageBytes) {
      return;
    }
    if (!blocks_.empty() && size + blocks_.back().encoded_bytes <= kPageBytes) {
      blocks_.pop_back();
    }
    for (std::span<const Interval> rest = find_changed_intervals(); !rest.empty();) {
      rest = append_block(rest);
    }
    block.batch_counts.first = get_end_batch_count();
  }
  blocks_.push_back(std::move(block));
}

std::optional<std::vector<Interval>> decode_index_pages(
    const std::vector<storage::MetadataPage>& pages, FormatLevel format) {
  Bytes encoded;
  for (const storage::MetadataPage& page : pages) {
    append_bytes(encoded, page.get_bytes());
  }
  std::vector<Interval> intervals;
  for (wire::Reader reader(encoded, format); !reader.is_at_end();) {
    if (!reader.read(intervals.emplace_back())) {
      return std::nullopt;
    }
  }
  return intervals;
}

}  // namespace fenceline::memory
