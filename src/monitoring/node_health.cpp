#include "monitoring/node_health.h"

#include <fmt/core.h>

namespace fenceline::monitoring {
namespace {

std::string_view classify_node(Role role, const Metrics& metrics) {
  if (metrics.get_value("key_replaced") != 0) {
    return "replaced";
  }
  if (role == Role::kReplica) {
    if (metrics.get_value("is_leader") != 0) {
      return "leader";
    }
    return metrics.get_value("catching_up") != 0 ? "catching_up" : "follower";
  }
  for (const std::string_view state :
       {"unmigrated", "disk_failed", "disk_hung", "disk_full", "standby", "sealed", "healthy"}) {
    if (metrics.get_value(state) != 0) {
      return state;
    }
  }
  if (role == Role::kMirror) {
    if (metrics.get_value("current") != 0) {
      return "current";
    }
    return metrics.get_value("serving") != 0 ? "lagging" : "disconnected";
  }
  return metrics.get_value("voting") != 0 ? "mirroring" : "waiting";
}

}  // namespace

wire::LogLevel NodeHealth::get_log_level() const {
  if (has_disk_fault) {
    return wire::LogLevel::kError;
  }
  return is_committing && !is_disk_space_low ? wire::LogLevel::kInfo : wire::LogLevel::kWarning;
}

NodeHealth assess_node_health(Role role, const Metrics& metrics) {
  const std::string_view state = classify_node(role, metrics);
  return {
      .state = state,
      .has_disk_fault = state.starts_with("disk_"),
      .is_disk_space_low = metrics.get_value("disk_available_bytes") <
                           metrics.get_value("disk_capacity_bytes") / 100 * kLowDiskSpacePercent,
      .is_committing = metrics.get_value(role == Role::kMirror ? "current" : "committing") != 0,
      .is_mirror = role == Role::kMirror};
}

std::string to_string(const NodeHealth& health) {
  std::string text =
      health.is_mirror
          ? fmt::format("state {}", health.state)
          : fmt::format("{}committing, state {}", health.is_committing ? "" : "not ", health.state);
  if (health.is_disk_space_low) {
    text += fmt::format("; less than {}% of the disk is free, so add space or set a retention rule",
                        kLowDiskSpacePercent);
  }
  return text;
}

HealthReport make_node_report(Role role, Metrics metrics) {
  const NodeHealth health = assess_node_health(role, metrics);
  metrics.add_gauge("state", 1, {"state", std::string(health.state)});
  if (role != Role::kReplica) {
    metrics.add_gauge("disk_space_low", health.is_disk_space_low);
  }
  return {std::move(metrics), health.is_serving(), to_string(health)};
}

}  // namespace fenceline::monitoring
