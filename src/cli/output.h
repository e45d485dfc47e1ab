// Buffered standard output, and the printed forms of an order and a session event.
#pragma once

#include <string>
#include <string_view>

#include "fenceline/result.h"
#include "fenceline/subscriber_types.h"

namespace fenceline::cli {

// A write error surfaces in the next flush_output.
void write_output(std::string_view text);
[[nodiscard]] Result<> flush_output();

// Appends the member "payload" if `payload` is UTF-8, and "payload_base64" otherwise.
void append_payload_member(std::string& json, std::string_view payload);
// Appends a comma and the member `message`.
void append_message_member(std::string& line, uint32_t recipient_id, std::string_view payload);
// `extra_members` is empty or starts with a comma.
void append_json_line(std::string& line, const DeliveredOrder& order,
                      std::string_view extra_members = {});
void append_text_line(std::string& line, const DeliveredOrder& order);
void append_json_line(std::string& line, const SessionEvent& event);
void append_text_line(std::string& line, const SessionEvent& event);

}  // namespace fenceline::cli
