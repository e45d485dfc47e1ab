// The one definition of a node's health, as a function of its metrics. `fenceline status`, /health,
// the exported gauges and the node's log all use it, so they cannot disagree.
//
// Thread: any; the functions are pure.
#pragma once

#include "monitoring/metrics_server.h"

namespace fenceline::monitoring {

// A file system with less available space than this share of its capacity is low on space.
inline constexpr uint64_t kLowDiskSpacePercent = 25;

struct NodeHealth {
  // "leader", "follower", "catching_up" or "replaced" for a replica. "disk_failed", "disk_hung",
  // "disk_full", "healthy", "mirroring" or "waiting" for a memory node. One of those disk states,
  // "current", "lagging" or "disconnected" for a mirror.
  std::string_view state;
  bool has_disk_fault = false;
  bool is_disk_space_low = false;
  // Of a mirror: it is current.
  bool is_committing = false;
  bool is_mirror = false;

  friend bool operator==(const NodeHealth&, const NodeHealth&) = default;

  [[nodiscard]] bool is_serving() const { return is_committing && !has_disk_fault; }
  [[nodiscard]] wire::LogLevel get_log_level() const;
};

[[nodiscard]] NodeHealth assess_node_health(Role role, const Metrics& metrics);
// Such as "not committing, state disk_failed".
[[nodiscard]] std::string to_string(const NodeHealth& health);
// Adds the gauges `state` and `disk_space_low` to `metrics`.
[[nodiscard]] HealthReport make_node_report(Role role, Metrics metrics);

}  // namespace fenceline::monitoring
