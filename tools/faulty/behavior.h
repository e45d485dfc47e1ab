// The ways in which a faulty replica can lie. docs/internals/testing.md describes each.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace fenceline::faulty {

enum class Behavior : uint8_t {
  kHonest,
  kEquivocate,
  kForge,
  kCensor,
  kSlow,
  kSilent,
  kFalseAck,
  kDepose,
  kGarbage,
  kMarginal,
  kFavor,
  kIsolate,
  kImpersonate,
  kSlowIngress,
  kVoid,
  kWithholdMoves,
  kFalseHints,
  kRewriteHistory,
  kMalform,
  kFutureTime,
  kStopTime,
  kFeignOverload,
  kLaterFormat,
};

// Indexed by Behavior.
inline constexpr std::array<std::string_view, 23> kBehaviorNames = {
    "honest",      "equivocate",   "forge",     "censor",         "slow",        "silent",
    "false_ack",   "depose",       "garbage",   "marginal",       "favor",       "isolate",
    "impersonate", "slow_ingress", "void",      "withhold_moves", "false_hints", "rewrite_history",
    "malform",     "future_time",  "stop_time", "feign_overload", "later_format"};

inline std::string_view to_string(Behavior behavior) {
  return kBehaviorNames[static_cast<size_t>(behavior)];
}

inline std::optional<Behavior> parse_behavior(std::string_view name) {
  const auto* match = std::find(kBehaviorNames.begin(), kBehaviorNames.end(), name);
  if (match == kBehaviorNames.end()) {
    return std::nullopt;
  }
  return static_cast<Behavior>(match - kBehaviorNames.begin());
}

}  // namespace fenceline::faulty
