// Splits a byte stream into orders, one per non-blank line. It accepts LF and CRLF, a missing final
// line end and a UTF-8 byte order mark, and buffers at most one order beyond the last chunk.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "fenceline/result.h"

namespace fenceline::cli {

struct Line {
  // From 1; empty lines count.
  uint64_t number = 0;
  // Valid until the next append_input.
  std::string_view text;
};

class LineReader {
 public:
  // An empty `chunk` ends the input.
  void append_input(std::string_view chunk);
  [[nodiscard]] bool has_input_ended() const { return has_input_ended_; }

  // Returns nullopt if no complete line is buffered. Fails for a line that cannot be an order.
  [[nodiscard]] Result<std::optional<Line>> read_line();

 private:
  std::string buffer_;
  size_t offset_ = 0;
  uint64_t line_count_ = 0;
  bool has_input_ended_ = false;
};

}  // namespace fenceline::cli
