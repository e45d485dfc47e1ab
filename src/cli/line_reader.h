// Splits a byte stream into orders, one per line, and buffers at most one order beyond the last
// chunk. The last line needs no line end. Thread: that of its owner.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "fenceline/result.h"

namespace fenceline::cli {

enum class LineFormat : uint8_t {
  // Lines end in LF or CRLF. Blank lines, and UTF-8 byte order marks at the start of a line, are
  // dropped. Input that is evidently not text is an error.
  kText,
  // Lines end in LF, and every other byte is part of an order. Empty lines are dropped.
  kBinary
};

struct Line {
  // From 1; empty lines count.
  uint64_t number = 0;
  // Valid until the next append_input.
  std::string_view text;
};

class LineReader {
 public:
  explicit LineReader(LineFormat format) : format_(format) {}

  // An empty `chunk` ends the input.
  void append_input(std::string_view chunk);
  [[nodiscard]] bool has_input_ended() const { return has_input_ended_; }

  // Returns nullopt if no complete line is buffered. Fails for a line that cannot be an order.
  [[nodiscard]] Result<std::optional<Line>> read_line();

 private:
  // Returns why `text`, which can be the beginning of the next line, is not a line of text.
  [[nodiscard]] static std::optional<std::string> find_text_error(std::string_view text);

  LineFormat format_;
  std::string buffer_;
  size_t offset_ = 0;
  uint64_t line_count_ = 0;
  bool has_input_ended_ = false;
};

}  // namespace fenceline::cli
