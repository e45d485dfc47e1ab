// SoupBinTCP 3.00 packets: a 16-bit big-endian length, a type byte and a payload. No I/O.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "fenceline/result.h"

namespace fenceline::gateway {

inline constexpr size_t kUsernameBytes = 6;
inline constexpr size_t kPasswordBytes = 10;
inline constexpr size_t kSessionNameBytes = 10;
inline constexpr size_t kSequenceNumberBytes = 20;
inline constexpr std::chrono::milliseconds kDefaultHeartbeatTimeout(30'000);

enum class PacketType : char {
  kDebug = '+',
  kLoginAccepted = 'A',
  kLoginRejected = 'J',
  kSequencedData = 'S',
  kServerHeartbeat = 'H',
  kLoginRequest = 'L',
  kUnsequencedData = 'U',
  kClientHeartbeat = 'R',
  kLogoutRequest = 'O',
};

// A member may send these at any time, and they only show that it is live.
[[nodiscard]] constexpr bool is_ignorable(PacketType type) {
  return type == PacketType::kClientHeartbeat || type == PacketType::kDebug;
}

// Payloads of Login Rejected.
inline constexpr std::string_view kNotAuthorized = "A";
inline constexpr std::string_view kSessionNotAvailable = "S";

struct Packet {
  // Any byte value; 0 for a packet of length 0.
  PacketType type{};
  std::string_view payload;
  // Bytes of input that the packet occupies.
  size_t encoded_size = 0;
};

// Fields without their padding.
struct LoginRequest {
  std::string username;
  std::string password;
  // Empty for the current session.
  std::string session_name;
  // The first sequenced message to send, or 0 for new messages only.
  uint64_t sequence_number = 0;
  // How long the client may be silent. Only version 4.10 can choose it.
  std::chrono::milliseconds heartbeat_timeout = kDefaultHeartbeatTimeout;
};

// The sequence number for Login Accepted, if `end_number` is that of the next new message.
[[nodiscard]] constexpr uint64_t select_first_number(uint64_t requested_number,
                                                     uint64_t end_number) {
  return requested_number == 0 || requested_number > end_number ? end_number : requested_number;
}

// Returns the packet at the start of `input`, or nullopt if it is incomplete.
[[nodiscard]] std::optional<Packet> parse_packet(std::string_view input);
// False if the packet at the start of `input`, complete or not, is no Login Request, heartbeat or
// Debug packet. Three bytes suffice, so a peer with another protocol is recognized at once.
[[nodiscard]] bool can_precede_login(std::string_view input);
// The rest of `packets`, which holds at least `packet_count` complete packets.
[[nodiscard]] std::string_view skip_packets(std::string_view packets, uint64_t packet_count);
// Accepts the 3.00 and the 4.10 layout, with padding on either side of each field.
[[nodiscard]] Result<LoginRequest> parse_login_request(std::string_view payload);

// Appends a packet whose payload is `header` followed by `body`.
void append_packet(std::string& output, PacketType type, std::string_view header,
                   std::string_view body = {});
[[nodiscard]] std::string format_login_accepted(std::string_view session_name,
                                                uint64_t sequence_number);

}  // namespace fenceline::gateway
