#include "gateway/soupbintcp.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "base/check.h"
#include "base/error.h"

namespace fenceline::gateway {
namespace {

constexpr size_t kLengthBytes = 2;
constexpr size_t kLoginBytes =
    kUsernameBytes + kPasswordBytes + kSessionNameBytes + kSequenceNumberBytes;
// Version 4.10 appends a heartbeat timeout in milliseconds.
constexpr size_t kVersion4LoginBytes = kLoginBytes + 5;

std::string consume_field(std::string_view& input, size_t size) {
  std::string field(input.substr(0, size));
  input.remove_prefix(size);
  absl::StripAsciiWhitespace(&field);
  return field;
}

}  // namespace

std::optional<Packet> parse_packet(std::string_view input) {
  if (input.size() < kLengthBytes) {
    return std::nullopt;
  }
  const size_t length = static_cast<uint8_t>(input[0]) << 8 | static_cast<uint8_t>(input[1]);
  Packet packet{.encoded_size = kLengthBytes + length};
  if (input.size() < packet.encoded_size) {
    return std::nullopt;
  }
  if (length > 0) {
    packet.type = static_cast<PacketType>(input[kLengthBytes]);
    packet.payload = input.substr(kLengthBytes + 1, length - 1);
  }
  return packet;
}

bool can_precede_login(std::string_view input) {
  if (input.size() <= kLengthBytes) {
    return true;
  }
  const auto type = static_cast<PacketType>(input[kLengthBytes]);
  const bool is_short = input[0] == 0;
  return type == PacketType::kDebug ||
         (is_short && (type == PacketType::kLoginRequest || type == PacketType::kClientHeartbeat));
}

std::string_view skip_packets(std::string_view packets, uint64_t packet_count) {
  for (; packet_count > 0; --packet_count) {
    const std::optional<Packet> packet = parse_packet(packets);
    FENCELINE_CHECK(packet.has_value());
    packets.remove_prefix(packet->encoded_size);
  }
  return packets;
}

Result<LoginRequest> parse_login_request(std::string_view payload) {
  if (payload.size() != kLoginBytes && payload.size() != kVersion4LoginBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the Login Request has {} payload bytes; send {} (3.00) or {} (4.10)",
                      payload.size(), kLoginBytes, kVersion4LoginBytes);
  }
  LoginRequest request{.username = consume_field(payload, kUsernameBytes),
                       .password = consume_field(payload, kPasswordBytes),
                       .session_name = consume_field(payload, kSessionNameBytes)};
  const std::string digits = consume_field(payload, kSequenceNumberBytes);
  if (!digits.empty() && !absl::SimpleAtoi(digits, &request.sequence_number)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the requested sequence number must be a decimal number below 2^64");
  }
  const std::string timeout_digits = consume_field(payload, payload.size());
  uint32_t timeout_ms = 0;
  if (!timeout_digits.empty() && !absl::SimpleAtoi(timeout_digits, &timeout_ms)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the heartbeat timeout must be a decimal number of milliseconds");
  }
  if (timeout_ms > 0) {
    request.heartbeat_timeout = std::chrono::milliseconds(timeout_ms);
  }
  return request;
}

void append_packet(std::string& output, PacketType type, std::string_view header,
                   std::string_view body) {
  const size_t length = 1 + header.size() + body.size();
  FENCELINE_CHECK(length <= UINT16_MAX);
  output
      .append({static_cast<char>(length >> 8), static_cast<char>(length), static_cast<char>(type)})
      .append(header)
      .append(body);
}

std::string format_login_accepted(std::string_view session_name, uint64_t sequence_number) {
  return fmt::format("{:>{}}{:>{}}", session_name, kSessionNameBytes, sequence_number,
                     kSequenceNumberBytes);
}

}  // namespace fenceline::gateway
