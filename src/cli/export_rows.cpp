#include "cli/export_rows.h"

#include <algorithm>

#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <utf8cpp/utf8/unchecked.h>

#include "cli/output.h"
#include "crypto/text_encoding.h"
#include "history/wall_time_text.h"

namespace fenceline::cli {
namespace {

// The orders of a batch share their time.
const std::string& format_timestamp(int64_t timestamp_ns) {
  static std::pair<int64_t, std::string> last;
  if (last.second.empty() || last.first != timestamp_ns) {
    last = {timestamp_ns, history::format_wall_time(WallTime(Duration(timestamp_ns)))};
  }
  return last.second;
}

bool starts_with_formula(std::string_view cell) {
  const size_t index = cell.find_first_not_of(" \"");
  return index != std::string_view::npos &&
         std::string_view("=+-@").find(cell[index]) != std::string_view::npos;
}

// Some readers also end a line at U+0085, and at the line and paragraph separators.
bool is_control_character(char32_t character) {
  return character < 0x20 || (character >= 0x7f && character <= 0x9f) || character == 0x2028 ||
         character == 0x2029;
}

// Where the list separator is ';', a spreadsheet starts a cell after each one, despite the quotes.
bool is_plain_cell(std::string_view payload) {
  if (!utf8::is_valid(payload.begin(), payload.end())) {
    return false;
  }
  for (const char* next = payload.begin(); next != payload.end();) {
    const char32_t character = utf8::unchecked::next(next);
    if (is_control_character(character) ||
        (character == ';' && starts_with_formula({next, payload.end()}))) {
      return false;
    }
  }
  return true;
}

// A reader gets `text` back by removing one leading apostrophe.
std::string quote_cell(std::string_view text) {
  return fmt::format(R"("{}{}")", starts_with_formula(text) || text.starts_with('\'') ? "'" : "",
                     absl::StrReplaceAll({text.data(), text.size()}, {{"\"", "\"\""}}));
}

}  // namespace

void append_export_json(std::string& line, const DeliveredOrder& order, uint64_t generation) {
  append_json_line(line, order,
                   fmt::format(R"(, "timestamp": "{}", "generation": {})",
                               format_timestamp(order.timestamp_ns), generation));
}

void append_export_csv(std::string& line, const DeliveredOrder& order, uint64_t generation) {
  const std::string_view payload = order.message ? order.message->payload : order.payload;
  const bool is_plain = is_plain_cell(payload);
  fmt::format_to(std::back_inserter(line), "{},{},{},{},{},{},{},{},{}\r\n", order.slot, generation,
                 format_timestamp(order.timestamp_ns), order.client_id, order.is_void,
                 order.message ? order.message->order_number : order.order_number,
                 order.message ? std::to_string(order.message->recipient_id) : "",
                 is_plain ? quote_cell(payload) : "",
                 is_plain ? "" : quote_cell(crypto::encode_base64(to_byte_view(payload))));
}

}  // namespace fenceline::cli
