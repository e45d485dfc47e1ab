#include "storage/layout.h"

#include <algorithm>
#include <charconv>

#include <fmt/core.h>

namespace fenceline::storage {
namespace {

std::optional<uint64_t> parse_file_number(std::string_view file_name,
                                          std::string (*get_file_name)(uint64_t)) {
  uint32_t number = 0;
  std::from_chars(file_name.data(), file_name.data() + file_name.size(), number);
  if (file_name != get_file_name(number)) {
    return std::nullopt;
  }
  return number;
}

}  // namespace

std::string get_manifest_file_name(size_t copy_index) {
  return fmt::format("manifest.{}", copy_index);
}

// The name fits the inline buffer of a std::string, so a commit does not allocate for it.
std::string get_segment_file_name(uint64_t segment) { return fmt::format("{:010}.seg", segment); }

std::optional<uint64_t> parse_segment_file_name(std::string_view file_name) {
  return parse_file_number(file_name, get_segment_file_name);
}

std::string get_copy_file_name(uint64_t number) { return fmt::format("{:010}.copy", number); }

std::optional<uint64_t> parse_copy_file_name(std::string_view file_name) {
  return parse_file_number(file_name, get_copy_file_name);
}

Position LogLayout::get_file_end(Position position) const {
  return position < kFirstCopyPosition ? get_segment_end(position)
                                       : get_copy_file_span(get_copy_file_number(position)).end;
}

size_t LogLayout::get_scaled_size(uint64_t divisor, size_t limit) const {
  return std::min(align_up(segment_bytes / divisor, kPageBytes), limit);
}

DiskRequest LogLayout::make_read_request(Position position, size_t size) const {
  const bool is_copy = position >= kFirstCopyPosition;
  return {.operation = DiskOperation::kRead,
          .file_name = is_copy ? get_copy_file_name(get_copy_file_number(position))
                               : get_segment_file_name(get_segment(position)),
          .offset = position % (is_copy ? kCopyFileStride : segment_bytes),
          .size = std::min(size, get_file_end(position) - position)};
}

DiskRequest LogLayout::make_write_request(Position position, ByteView data) const {
  return {.operation = DiskOperation::kWrite,
          .file_name = get_segment_file_name(get_segment(position)),
          .offset = position % segment_bytes,
          .data = data};
}

DiskRequest LogLayout::make_create_request(uint64_t segment) const {
  return {.operation = DiskOperation::kCreate,
          .file_name = get_segment_file_name(segment),
          .size = get_segment_file_bytes()};
}

}  // namespace fenceline::storage
