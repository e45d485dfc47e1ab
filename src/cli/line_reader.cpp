#include "cli/line_reader.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "fenceline/client_types.h"

namespace fenceline::cli {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Of gzip, zip, zstd and LZ4. An LF can precede the first NUL of these formats.
constexpr std::array<std::string_view, 4> kCompressionSignatures{
    "\x1F\x8B", "PK\x03\x04", "\x28\xB5\x2F\xFD", "\x04\x22\x4D\x18"};

bool is_compressed(std::string_view text) {
  const bool is_bzip2 = text.starts_with("BZh") && text.find("1AY&SY") == 4;
  return is_bzip2 || std::ranges::any_of(kCompressionSignatures, [&](std::string_view signature) {
           return text.starts_with(signature);
         });
}

Error make_line_error(uint64_t line_number, std::string_view cause) {
  return {ErrorCode::kInvalidArgument,
          fmt::format("line {} {}. It and all later lines were not submitted", line_number, cause)};
}

}  // namespace

void LineReader::append_input(std::string_view chunk) {
  buffer_.erase(0, std::exchange(offset_, 0)).append(chunk);
  has_input_ended_ = chunk.empty();
}

Result<std::optional<Line>> LineReader::read_line() {
  const bool is_text = format_ == LineFormat::kText;
  while (offset_ < buffer_.size()) {
    const std::string_view input = std::string_view(buffer_).substr(offset_);
    if (is_text && input.starts_with(kByteOrderMark)) {
      offset_ += kByteOrderMark.size();
      continue;
    }
    const size_t line_end = input.find('\n');
    const bool has_line_end = line_end != std::string_view::npos;
    std::string_view text = input.substr(0, line_end);
    if (is_text && text.ends_with('\r')) {
      text.remove_suffix(1);
    }
    if (const auto cause = is_text ? find_text_error(text) : std::nullopt) {
      return tl::make_unexpected(make_line_error(line_count_ + 1, *cause));
    }
    if (text.size() > kMaxOrderBytes) {
      return tl::make_unexpected(make_line_error(
          line_count_ + 1,
          fmt::format("is longer than the order limit of {} bytes", kMaxOrderBytes)));
    }
    if (!has_line_end && !has_input_ended_) {
      break;
    }
    offset_ += has_line_end ? line_end + 1 : input.size();
    ++line_count_;
    if (text.find_first_not_of(is_text ? " \t" : "") != std::string_view::npos) {
      return Line{line_count_, text};
    }
  }
  return std::nullopt;
}

std::optional<std::string> LineReader::find_text_error(std::string_view text) {
  const auto add_remedy = [](std::string_view cause) {
    return fmt::format("{}, or pass --binary to submit its bytes as they are", cause);
  };
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    return add_remedy("starts with a UTF-16 byte order mark; convert the input to UTF-8");
  }
  if (is_compressed(text)) {
    return add_remedy("starts like a compressed file or a workbook; extract its text");
  }
  if (text.find('\0') != std::string_view::npos) {
    return add_remedy(
        "contains a NUL byte, as UTF-16 and compressed input do; convert the input to UTF-8 text");
  }
  if (text.find(kByteOrderMark) != std::string_view::npos) {
    return add_remedy(
        "contains a byte order mark, as when a file without a final line end is joined to another; "
        "split the line there");
  }
  if (text.find('\r') != std::string_view::npos) {
    return add_remedy("holds lines that end in CR alone; convert them to LF or CRLF");
  }
  return std::nullopt;
}

}  // namespace fenceline::cli
