// The names of a store's files, and the mapping from positions to files.
//
// Invariant: no record and no disk request crosses the end of a file.
// Thread: any; the functions are pure.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/fields.h"
#include "storage/disk.h"
#include "storage/record.h"

namespace fenceline::storage {

inline constexpr size_t kManifestCopyCount = 2;

[[nodiscard]] std::string get_manifest_file_name(size_t copy_index);
[[nodiscard]] std::string get_segment_file_name(uint64_t segment);
[[nodiscard]] std::optional<uint64_t> parse_segment_file_name(std::string_view file_name);

// Copy files have positions above those of any log. Each owns kCopyFileStride of them, and is only
// as long as its records.
inline constexpr Position kFirstCopyPosition = Position{1} << 62;
inline constexpr uint64_t kCopyFileStride = 64 * kMiB;

[[nodiscard]] std::string get_copy_file_name(uint64_t number);
[[nodiscard]] std::optional<uint64_t> parse_copy_file_name(std::string_view file_name);
[[nodiscard]] constexpr RecordSpan get_copy_file_span(uint64_t number) {
  const Position begin = kFirstCopyPosition + number * kCopyFileStride;
  return {begin, begin + kCopyFileStride};
}
[[nodiscard]] constexpr uint64_t get_copy_file_number(Position position) {
  return (position - kFirstCopyPosition) / kCopyFileStride;
}

// Fixed when a store is created.
struct LogLayout {
  uint64_t segment_bytes = 0;
  uint64_t salt = 0;
  FENCELINE_FIELDS(segment_bytes, salt)

  [[nodiscard]] uint64_t get_segment(Position position) const { return position / segment_bytes; }
  // The end of the segment that contains `position`.
  [[nodiscard]] Position get_segment_end(Position position) const {
    return align_down(position, segment_bytes) + segment_bytes;
  }
  // The end of the segment or copy file that contains `position`.
  [[nodiscard]] Position get_file_end(Position position) const;
  // The size of the SectorTable that follows the log bytes in a segment's file.
  [[nodiscard]] uint64_t get_table_bytes() const;
  [[nodiscard]] uint64_t get_segment_file_bytes() const {
    return segment_bytes + get_table_bytes();
  }
  // About segment_bytes / `divisor`, in whole pages and at most `limit`. Buffers scale with the
  // segment so that small test stores reach the same boundary cases as large ones.
  [[nodiscard]] size_t get_scaled_size(uint64_t divisor, size_t limit) const;

  // The read stops at the end of the file.
  [[nodiscard]] DiskRequest make_read_request(Position position, size_t size) const;
  [[nodiscard]] DiskRequest make_write_request(Position position, ByteView data) const;
  [[nodiscard]] DiskRequest make_create_request(uint64_t segment) const;
};

}  // namespace fenceline::storage
