#include "gateway/session_name.h"

#include <charconv>

#include <fmt/format.h>

#include "crypto/digest.h"
#include "gateway/soupbintcp.h"

namespace fenceline::gateway {
namespace {

uint64_t get_prefix(ByteView bytes) {
  uint64_t prefix = 0;
  for (const uint8_t byte : bytes.first(kSessionNameBytes / 2)) {
    prefix = prefix << 8 | byte;
  }
  return prefix;
}

}  // namespace

SessionNames::SessionNames(const config::ClusterId& cluster_id, std::optional<StreamKind> stream,
                           const MessageRule& rule)
    : prefix_(get_prefix(cluster_id)) {
  if (stream && *stream != StreamKind::kAnswers) {
    prefix_ = get_prefix(crypto::compute_digest(to_byte_view(
        fmt::format("{} {} {} {}{}{}", prefix_, static_cast<int>(*stream), rule.first_slot,
                    fmt::join(rule.engine_ids, " "), rule.is_drop_copy() ? "/" : "",
                    fmt::join(rule.copied_client_ids, " ")))));
  }
}

std::string SessionNames::format_name(uint64_t generation) const {
  return fmt::format("{:0{}x}", prefix_ ^ generation, kSessionNameBytes);
}

std::optional<uint64_t> SessionNames::parse_name(std::string_view name) const {
  uint64_t value = 0;
  std::from_chars(name.data(), name.data() + name.size(), value, 16);
  const uint64_t generation = value ^ prefix_;
  return format_name(generation) == name ? std::optional(generation) : std::nullopt;
}

}  // namespace fenceline::gateway
