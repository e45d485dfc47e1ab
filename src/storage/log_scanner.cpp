#include "storage/log_scanner.h"

#include <algorithm>

#include "base/error.h"

namespace fenceline::storage {
namespace {

constexpr size_t kChunkBytes = kMiB;
// Chunks of the tail overlap by this much, so that each trailer lies wholly within one.
constexpr size_t kChunkOverlapBytes = 2 * kPageBytes;

}  // namespace

Result<Position> LogScanner::scan_records(Position begin,
                                          const std::function<void(const Record&)>& visit) {
  size_t size = kChunkBytes;
  for (Position position = skip_gaps(begin);; position = skip_gaps(position)) {
    const Result<Bytes> chunk =
        read_bytes(position, std::min(size, measure_undamaged_bytes(position)));
    FENCELINE_RETURN_IF_ERROR(chunk);
    const Position chunk_begin = position;
    while (position == skip_gaps(position)) {
      const std::optional<Record> record = decode_record(
          ByteView(*chunk).subspan(position - chunk_begin), position, manifest_.layout.salt);
      if (!record) {
        break;
      }
      if (visit && record->kind == RecordKind::kData) {
        visit(*record);
      }
      position = record->get_end();
    }
    if (position > chunk_begin) {
      size = kChunkBytes;
    } else if (peek_record_size(*chunk) > size) {
      size = peek_record_size(*chunk);
    } else {
      return position;
    }
  }
}

Result<LogTail> LogScanner::inspect_tail(Position begin) {
  const Result<bool> is_partly_unwritten = has_unwritten_part(begin);
  FENCELINE_RETURN_IF_ERROR(is_partly_unwritten);
  LogTail tail{.written_end = begin, .is_torn_or_empty = *is_partly_unwritten};
  for (Position position = begin; position < manifest_.get_allocated_end();) {
    const size_t size =
        std::min(kChunkBytes, manifest_.layout.get_segment_end(position) - position);
    const Result<Bytes> chunk = read_written_bytes(position, size + kChunkOverlapBytes);
    FENCELINE_RETURN_IF_ERROR(chunk);
    if (chunk->size() < size) {
      tail.is_readable = false;
      break;
    }
    if (!is_all_zeros(ByteView(*chunk).first(size))) {
      size_t written_size = size;
      while ((*chunk)[written_size - 1] == 0) {
        --written_size;
      }
      tail.written_end = position + written_size;
      if (find_durable_position(*chunk, position, manifest_.layout.salt) > begin) {
        tail.is_torn_or_empty = false;
      }
    }
    position += size;
  }
  return tail;
}

Result<> LogScanner::overwrite_bytes(Position begin, ByteView bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), manifest_.layout.get_segment_end(begin) - begin);
    const Position aligned_begin = align_down(begin, kPageBytes);
    const size_t aligned_size = align_up(begin + size, kPageBytes) - aligned_begin;
    // A record before `begin` is valid even if one of its sectors equals the stale one.
    Result<Bytes> blocks = read_bytes(aligned_begin, begin - aligned_begin);
    FENCELINE_RETURN_IF_ERROR(blocks);
    blocks->resize(begin - aligned_begin);
    append_bytes(*blocks, bytes.first(size));
    const Result<Bytes> rest = read_written_bytes(begin + size, aligned_size - blocks->size());
    FENCELINE_RETURN_IF_ERROR(rest);
    append_bytes(*blocks, *rest);
    blocks->resize(aligned_size);
    FENCELINE_RETURN_IF_ERROR(
        disk_.execute(manifest_.layout.make_write_request(aligned_begin, *blocks)));
    begin += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

Result<Bytes> LogScanner::read_bytes(Position begin, size_t size) {
  if (begin >= manifest_.get_allocated_end()) {
    return Bytes();
  }
  Result<Bytes> bytes = disk_.execute(manifest_.layout.make_read_request(begin, size));
  if (!bytes && is_missing_file(bytes.error())) {
    return Bytes();
  }
  if (!bytes && should_skip_unreadable_data_) {
    return read_until_failure(begin,
                              std::min(begin + size, manifest_.layout.get_segment_end(begin)));
  }
  return bytes;
}

Result<Bytes> LogScanner::read_written_bytes(Position begin, size_t size) {
  const Position aligned_begin = align_down(begin, kSectorBytes);
  Result<Bytes> bytes =
      read_bytes(aligned_begin, align_up(begin + size, kSectorBytes) - aligned_begin);
  if (!bytes || bytes->empty()) {
    return bytes;
  }
  const Result<const SectorTable*> table = find_stale_table(manifest_.layout.get_segment(begin));
  FENCELINE_RETURN_IF_ERROR(table);
  if (*table != nullptr) {
    (*table)->erase_matching_sectors(aligned_begin % manifest_.layout.segment_bytes, *bytes);
  }
  bytes->erase(bytes->begin(), bytes->begin() + std::min(begin - aligned_begin, bytes->size()));
  bytes->resize(std::min(bytes->size(), size));
  return bytes;
}

Result<const SectorTable*> LogScanner::find_stale_table(uint64_t segment) {
  if (!stale_tables_.contains(segment)) {
    Result<Bytes> bytes = disk_.execute(make_table_read_request(manifest_.layout, segment));
    if (!bytes && !should_skip_unreadable_data_) {
      return tl::make_unexpected(bytes.error());
    }
    stale_tables_[segment] =
        SectorTable::decode(manifest_.layout, std::move(bytes).value_or(Bytes()));
  }
  const std::optional<SectorTable>& table = stale_tables_[segment];
  return table && table->get_segment() < segment ? &*table : nullptr;
}

Bytes LogScanner::read_until_failure(Position begin, Position end) {
  Bytes bytes;
  for (Position position = begin; position < end; position = begin + bytes.size()) {
    const size_t size = std::min(align_up(position + 1, kPageBytes), end) - position;
    const Result<Bytes> page = disk_.execute(manifest_.layout.make_read_request(position, size));
    if (!page || page->empty()) {
      break;
    }
    append_bytes(bytes, *page);
  }
  return bytes;
}

uint64_t LogScanner::measure_undamaged_bytes(Position position) const {
  const auto next = std::ranges::find_if(
      manifest_.gaps, [&](const LogGap& gap) { return gap.begin > position && !gap.is_padding(); });
  return next == manifest_.gaps.end() ? UINT64_MAX : next->begin - position;
}

Position LogScanner::skip_gaps(Position position) const {
  for (const LogGap& gap : manifest_.gaps) {
    if (gap.begin <= position && position < gap.end) {
      position = gap.end;
    }
  }
  return position;
}

// Sectors are written atomically and read as zeros before, so a torn record reads as zeros from its
// start, or from a sector boundary within it, to the end of that sector. A flipped bit does not.
Result<bool> LogScanner::has_unwritten_part(Position record_position) {
  const Result<Bytes> header = read_written_bytes(record_position, kRecordHeaderBytes);
  FENCELINE_RETURN_IF_ERROR(header);
  const size_t record_size =
      align_up(record_position + peek_unpadded_size(*header), kSectorBytes) - record_position;
  const Result<Bytes> bytes =
      read_written_bytes(record_position, peek_record_size(*header) + kChunkOverlapBytes);
  FENCELINE_RETURN_IF_ERROR(bytes);
  // Only sectors of zeros are unwritten, such as the padding of a trailer.
  if (decode_record(*bytes, record_position, manifest_.layout.salt)) {
    return true;
  }
  size_t offset = 0;
  do {
    const size_t size =
        std::min(kSectorBytes - (record_position + offset) % kSectorBytes, bytes->size() - offset);
    if (is_all_zeros(ByteView(*bytes).subspan(offset, size))) {
      // A damaged size field can reach zeros too, but only across the start of a trailer.
      return !find_durable_position(*bytes, record_position, manifest_.layout.salt, offset);
    }
    offset += size;
  } while (offset < std::min(record_size, bytes->size()));
  return false;
}

}  // namespace fenceline::storage
