#include "storage/sector_table.h"

#include <algorithm>

#include "storage/checksum.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

// A table is one record. Its payload is the segment number and then one checksum for each sector.
using SectorChecksum = uint32_t;
constexpr size_t kFirstChecksumOffset = kRecordHeaderBytes + sizeof(uint64_t);
// Seeds the record's checksum. No record of the log or of a copy file has this position.
constexpr Position kTablePosition = kFirstCopyPosition - 1;

size_t get_checksum_offset(uint64_t sector_offset) {
  return kFirstChecksumOffset + sector_offset / kSectorBytes * sizeof(SectorChecksum);
}

SectorChecksum compute_sector_checksum(ByteView bytes, size_t offset) {
  return static_cast<SectorChecksum>(compute_xxh3(bytes.subspan(offset, kSectorBytes)));
}

}  // namespace

uint64_t LogLayout::get_table_bytes() const {
  return align_up(get_checksum_offset(segment_bytes), kPageBytes);
}

DiskRequest make_table_read_request(const LogLayout& layout, uint64_t segment) {
  return {DiskOperation::kRead, get_segment_file_name(segment), layout.segment_bytes,
          layout.get_table_bytes()};
}

std::optional<SectorTable> SectorTable::decode(const LogLayout& layout, Bytes bytes) {
  const std::optional<Record> record = decode_record(bytes, kTablePosition, layout.salt);
  if (!record || kRecordHeaderBytes + record->payload.size() != layout.get_table_bytes()) {
    return std::nullopt;
  }
  return SectorTable(std::move(bytes));
}

uint64_t SectorTable::get_segment() const {
  uint64_t segment = 0;
  FENCELINE_CHECK(wire::Reader(ByteView(bytes_).subspan(kRecordHeaderBytes)).read(segment));
  return segment;
}

void SectorTable::erase_matching_sectors(uint64_t offset, MutableByteView bytes) const {
  wire::Reader reader(ByteView(bytes_).subspan(get_checksum_offset(offset)));
  for (size_t index = 0; index + kSectorBytes <= bytes.size(); index += kSectorBytes) {
    SectorChecksum checksum = 0;
    if (reader.read(checksum) && checksum == compute_sector_checksum(bytes, index)) {
      std::fill_n(bytes.begin() + index, kSectorBytes, 0);
    }
  }
}

void SectorTableWriter::add_pages(Position position, ByteView bytes) {
  const uint64_t offset = position % layout_.segment_bytes;
  if (offset == 0) {
    open_table_.resize(layout_.get_table_bytes());
  }
  if (open_table_.empty()) {
    return;
  }
  wire::Writer writer(MutableByteView(open_table_).subspan(get_checksum_offset(offset)));
  for (size_t index = 0; index < bytes.size(); index += kSectorBytes) {
    writer.write(compute_sector_checksum(bytes, index));
  }
  // All nodes' logs grow in step. A random phase separates their writes on a shared device.
  const uint64_t end_offset = offset + bytes.size();
  if (closed_segment_ && end_offset > layout_.salt % (layout_.segment_bytes / 2)) {
    submit_table();
  }
  if (end_offset == layout_.segment_bytes && !is_write_in_flight_) {
    closed_table_.swap(open_table_);
    closed_segment_ = layout_.get_segment(position);
  }
}

void SectorTableWriter::submit_table() {
  const uint64_t segment = *std::exchange(closed_segment_, std::nullopt);
  wire::Writer(MutableByteView(closed_table_).subspan(kRecordHeaderBytes)).write(segment);
  write_record_header(closed_table_, RecordKind::kData, kTablePosition, layout_.salt);
  is_write_in_flight_ = true;
  disk_.submit(DiskQueue::kAllocation,
               {.operation = DiskOperation::kWrite,
                .file_name = get_segment_file_name(segment),
                .offset = layout_.segment_bytes,
                .data = closed_table_},
               [this](const Result<Bytes>& /*result*/) { is_write_in_flight_ = false; });
}

}  // namespace fenceline::storage
