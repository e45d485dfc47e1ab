#include "storage/record.h"

#include <algorithm>
#include <cstring>

#include "storage/checksum.h"
#include "storage/disk.h"
#include "wire/codec.h"

namespace fenceline::storage {
namespace {

// The header is the checksum of the rest of the record, then the size and kind in one word.
constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr int kSizeBits = 24;
constexpr uint32_t kSizeMask = (1U << kSizeBits) - 1;
constexpr size_t kKindOffset = kRecordHeaderBytes - 1;

uint64_t compute_checksum(ByteView encoded, Position position, uint64_t salt) {
  return compute_xxh3(encoded.subspan(kChecksumBytes), position ^ salt);
}

}  // namespace

void write_record_header(MutableByteView encoded, RecordKind kind, Position position,
                         uint64_t salt) {
  const size_t payload_size = encoded.size() - kRecordHeaderBytes;
  FENCELINE_CHECK(payload_size <= kSizeMask);
  const uint32_t size_and_kind = payload_size | static_cast<uint32_t>(kind) << kSizeBits;
  wire::Writer(encoded.subspan(kChecksumBytes)).write(size_and_kind);
  wire::Writer(encoded).write(compute_checksum(encoded, position, salt));
}

void append_record(Bytes& output, std::initializer_list<ByteView> parts, Position position,
                   uint64_t salt) {
  const size_t offset = output.size();
  output.resize(offset + kRecordHeaderBytes);
  for (const ByteView part : parts) {
    append_bytes(output, part);
  }
  write_record_header(MutableByteView(output).subspan(offset), RecordKind::kData, position, salt);
}

void append_trailer(Bytes& output, Position durable_position, Position position, Position end,
                    uint64_t salt) {
  output.resize(output.size() + (end - position));
  const MutableByteView encoded = MutableByteView(output).last(end - position);
  wire::Writer(encoded.subspan(kRecordHeaderBytes)).write(durable_position);
  write_record_header(encoded, RecordKind::kTrailer, position, salt);
}

size_t peek_record_size(ByteView input) {
  uint64_t checksum = 0;
  uint32_t size_and_kind = 0;
  if (!wire::Reader(input).read(checksum, size_and_kind)) {
    return kRecordHeaderBytes;
  }
  return kRecordHeaderBytes + (size_and_kind & kSizeMask);
}

size_t peek_unpadded_size(ByteView input) {
  const bool is_data = input.size() > kKindOffset &&
                       static_cast<RecordKind>(input[kKindOffset]) == RecordKind::kData;
  return is_data ? peek_record_size(input) : kMinTrailerBytes;
}

bool has_record_kind(ByteView input) {
  return input.size() > kKindOffset &&
         (input[kKindOffset] == static_cast<uint8_t>(RecordKind::kData) ||
          input[kKindOffset] == static_cast<uint8_t>(RecordKind::kTrailer));
}

bool is_all_zeros(ByteView bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

std::optional<Record> decode_record(ByteView input, Position position, uint64_t salt) {
  const size_t size = peek_record_size(input);
  if (size > input.size()) {
    return std::nullopt;
  }
  const ByteView encoded = input.first(size);
  const auto kind = static_cast<RecordKind>(encoded[kKindOffset]);
  if (!has_record_kind(encoded) || wire::decode<uint64_t>(encoded.first(kChecksumBytes)) !=
                                       compute_checksum(encoded, position, salt)) {
    return std::nullopt;
  }
  return Record{position, encoded.subspan(kRecordHeaderBytes), kind};
}

std::optional<Position> find_durable_position(ByteView input, Position position, uint64_t salt,
                                              size_t offset_limit) {
  constexpr auto kKindByte = static_cast<char>(RecordKind::kTrailer);
  const std::string_view text = to_string_view(input);
  std::optional<Position> highest;
  for (size_t index = text.find(kKindByte, kKindOffset);
       index != std::string_view::npos && index - kKindOffset < offset_limit;
       index = text.find(kKindByte, index + 1)) {
    const size_t offset = index - kKindOffset;
    const size_t size = peek_record_size(input.subspan(offset));
    // Skipping the long trailers that end segments keeps the search linear for any input.
    if (size > kMinTrailerBytes + kPageBytes || (position + offset + size) % kSectorBytes != 0) {
      continue;
    }
    const auto trailer = decode_record(input.subspan(offset), position + offset, salt);
    Position durable_position = 0;
    if (trailer && wire::Reader(trailer->payload).read(durable_position)) {
      highest = std::max(highest.value_or(0), durable_position);
    }
  }
  return highest;
}

}  // namespace fenceline::storage
