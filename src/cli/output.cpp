#include "cli/output.h"

#include <algorithm>
#include <cstdio>

#include <absl/strings/escaping.h>
#include <fmt/compile.h>
#include <utf8cpp/utf8/core.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/write_text.h"
#include "crypto/text_encoding.h"

namespace fenceline::cli {
namespace {

std::string output_buffer;

bool is_plain_ascii(std::string_view text) {
  return std::all_of(text.begin(), text.end(), [](char character) {
    return character >= ' ' && character <= '~' && character != '"' && character != '\\';
  });
}

std::string escape_payload(std::string_view payload) {
  return absl::CHexEscape({payload.data(), payload.size()});
}

}  // namespace

void write_output(std::string_view text) {
  static const bool is_terminal = ::isatty(STDOUT_FILENO) != 0;
  output_buffer += text;
  if (is_terminal || output_buffer.size() >= BUFSIZ) {
    std::ignore = flush_output();
  }
}

Result<> flush_output() {
  static Result<> result;
  if (result && !write_text(STDOUT_FILENO, output_buffer)) {
    result = make_system_error("cannot write to standard output");
  }
  output_buffer.clear();
  return result;
}

void append_payload_member(std::string& json, std::string_view payload) {
  if (is_plain_ascii(payload)) {
    json.append(R"("payload": ")").append(payload).append("\"");
  } else if (utf8::is_valid(payload.begin(), payload.end())) {
    json.append(R"("payload": )").append(nlohmann::json(payload).dump());
  } else {
    json.append(R"("payload_base64": ")")
        .append(crypto::encode_base64(to_byte_view(payload)))
        .append("\"");
  }
}

void append_message_member(std::string& line, uint32_t recipient_id, std::string_view payload) {
  line += fmt::format(R"(, "message": {{"recipient": {}, )", recipient_id);
  append_payload_member(line, payload);
  line += '}';
}

void append_json_line(std::string& line, const DeliveredOrder& order,
                      std::string_view extra_members) {
  fmt::format_to(std::back_inserter(line),
                 FMT_COMPILE(R"({{"slot": {}, "timestamp_ns": {}, "client": {}, )"
                             R"("order_number": {}, "void": {}, )"),
                 order.slot, order.timestamp_ns, order.client_id, order.order_number,
                 order.is_void);
  append_payload_member(line, order.payload);
  if (order.message) {
    append_message_member(line, order.message->recipient_id, order.message->payload);
  }
  line += extra_members;
  line += "}\n";
}

void append_text_line(std::string& line, const DeliveredOrder& order) {
  if (order.message) {
    line += fmt::format("{}\tclient-{}>client-{}\t{}\n", order.slot, order.client_id,
                        order.message->recipient_id, escape_payload(order.message->payload));
    return;
  }
  fmt::format_to(std::back_inserter(line), "{}\t{}\t{}\n", order.slot,
                 order.is_void ? "void" : fmt::format("client-{}", order.client_id),
                 escape_payload(order.payload));
}

void append_json_line(std::string& line, const SessionEvent& event) {
  line += fmt::format(R"({{"event": "{}", "timestamp_ns": {}, "client": {}, "cause": {}}})",
                      event.cause ? "closed" : "opened", event.timestamp_ns, event.client_id,
                      event.cause ? fmt::format(R"("{}")", to_string(*event.cause)) : "null");
  line += '\n';
}

void append_text_line(std::string& line, const SessionEvent& event) {
  line += event.cause
              ? fmt::format("closed\tclient-{}\t{}\n", event.client_id, to_string(*event.cause))
              : fmt::format("opened\tclient-{}\n", event.client_id);
}

}  // namespace fenceline::cli
