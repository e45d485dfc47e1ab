#include "cli/line_reader.h"

#include <utility>

#include "base/error.h"
#include "fenceline/client_types.h"

namespace fenceline::cli {

void LineReader::append_input(std::string_view chunk) {
  buffer_.erase(0, std::exchange(offset_, 0)).append(chunk);
  has_input_ended_ = chunk.empty();
}

Result<std::optional<Line>> LineReader::read_line() {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  while (offset_ < buffer_.size()) {
    const std::string_view input = std::string_view(buffer_).substr(offset_);
    const size_t line_end = input.find('\n');
    std::string_view text = input.substr(0, line_end);
    if (line_count_ == 0 && (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF"))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the input starts with a UTF-16 byte order mark; convert it to UTF-8");
    }
    if (line_count_ == 0 && text.starts_with(kByteOrderMark)) {
      text.remove_prefix(kByteOrderMark.size());
    }
    if (text.ends_with('\r')) {
      text.remove_suffix(1);
    }
    const bool has_line_end = line_end != std::string_view::npos;
    if (line_count_ == 0 && !has_line_end && (has_input_ended_ || text.size() > kMaxOrderBytes) &&
        text.find('\r') != std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the input's lines end in CR alone; convert them to LF or CRLF");
    }
    if (text.size() > kMaxOrderBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} is longer than the order limit of {} bytes; it and all later "
                        "lines were not submitted",
                        line_count_ + 1, kMaxOrderBytes);
    }
    if (!has_line_end && !has_input_ended_) {
      break;
    }
    offset_ += has_line_end ? line_end + 1 : input.size();
    ++line_count_;
    if (text.find_first_not_of(" \t") != std::string_view::npos) {
      return Line{line_count_, text};
    }
  }
  return std::nullopt;
}

}  // namespace fenceline::cli
