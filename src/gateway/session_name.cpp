#include "gateway/session_name.h"

#include <charconv>

#include <fmt/core.h>

#include "gateway/soupbintcp.h"

namespace fenceline::gateway {
namespace {

uint64_t get_cluster_prefix(const config::ClusterId& cluster_id) {
  uint64_t prefix = 0;
  for (size_t index = 0; index < kSessionNameBytes / 2; ++index) {
    prefix = prefix << 8 | cluster_id[index];
  }
  return prefix;
}

}  // namespace

std::string format_session_name(const config::ClusterId& cluster_id, uint64_t generation) {
  return fmt::format("{:0{}x}", get_cluster_prefix(cluster_id) ^ generation, kSessionNameBytes);
}

std::optional<uint64_t> parse_session_name(const config::ClusterId& cluster_id,
                                           std::string_view name) {
  uint64_t value = 0;
  std::from_chars(name.data(), name.data() + name.size(), value, 16);
  const uint64_t generation = value ^ get_cluster_prefix(cluster_id);
  return format_session_name(cluster_id, generation) == name ? std::optional(generation)
                                                             : std::nullopt;
}

}  // namespace fenceline::gateway
