// The encoding of log records: a 12-byte header (24-bit payload size, kind, XXH3-64 checksum), then
// the payload. The checksum is seeded with the record's position and the store's salt, so a record
// is valid only where it was written.
//
// Thread: any; the functions are pure.
#pragma once

#include <initializer_list>
#include <optional>

#include "base/bytes.h"
#include "base/fields.h"

namespace fenceline::storage {

// A byte address in a store's log. Positions ascend with gaps and survive restarts.
using Position = uint64_t;

// The records that start in [begin, end).
struct RecordSpan {
  Position begin = 0;
  Position end = 0;
  FENCELINE_FIELDS(begin, end)

  friend bool operator==(RecordSpan, RecordSpan) = default;
  [[nodiscard]] bool is_empty() const { return begin >= end; }
  [[nodiscard]] bool contains(Position position) const {
    return begin <= position && position < end;
  }
  void extend_to(Position position) { *this = {is_empty() ? position : begin, position + 1}; }
};

inline constexpr size_t kRecordHeaderBytes = 12;
inline constexpr size_t kMinTrailerBytes = kRecordHeaderBytes + sizeof(Position);
inline constexpr size_t kMaxPayloadBytes = 8 * kMiB;

enum class RecordKind : uint8_t {
  kData = 1,
  // Ends a group commit: the durable position at that time, then zeros up to the end of a page
  // (of a sector in format version 1) or of the segment. It also ends a copy file.
  kTrailer = 2,
};

struct Record {
  Position position = 0;
  ByteView payload;
  // Users of Store see only kData.
  RecordKind kind = RecordKind::kData;

  [[nodiscard]] Position get_end() const { return position + kRecordHeaderBytes + payload.size(); }
};

// Makes `encoded`, whose payload is already in place, a valid record.
void write_record_header(MutableByteView encoded, RecordKind kind, Position position,
                         uint64_t salt);
// Appends a kData record whose payload is the concatenation of `parts`.
void append_record(Bytes& output, std::initializer_list<ByteView> parts, Position position,
                   uint64_t salt);
// Appends a kTrailer record that occupies [position, end), at least kMinTrailerBytes.
void append_trailer(Bytes& output, Position durable_position, Position position, Position end,
                    uint64_t salt);

// The encoded size that the header at the start of `input` declares, without verifying it;
// kRecordHeaderBytes if `input` is shorter than a header.
[[nodiscard]] size_t peek_record_size(ByteView input);
// The same without the zeros with which a trailer ends.
[[nodiscard]] size_t peek_unpadded_size(ByteView input);

// Whether `input` starts with a header that names a RecordKind, without verifying it.
[[nodiscard]] bool has_record_kind(ByteView input);

// Whether `bytes` are as a store allocated them.
[[nodiscard]] bool is_all_zeros(ByteView bytes);

// Decodes the record at the start of `input`. Returns nullopt if it is incomplete or invalid.
[[nodiscard]] std::optional<Record> decode_record(ByteView input, Position position, uint64_t salt);

// Searches `input`, which starts at `position` but not necessarily at a record, for valid trailers.
// Returns the highest durable position that those starting below `offset_limit` state, or nullopt
// if there is none.
[[nodiscard]] std::optional<Position> find_durable_position(ByteView input, Position position,
                                                            uint64_t salt,
                                                            size_t offset_limit = SIZE_MAX);

}  // namespace fenceline::storage
