// The reasons for which a replica requests the next term.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace fenceline::consensus {

enum class Suspicion : uint8_t {
  // Raised by the consensus layer.
  kTimeout,
  kDisconnected,
  kTransfer,
  kEquivocation,
  // The leader tagged a new batch with an earlier term.
  kStaleTerm,
  // The leader has not readmitted a restarted memory node, or some learners cannot decide its log.
  kExclusion,
  // Raised by the layer above.
  // Bundles are late or slow.
  kCensorship,
  kMalformedBatch,
  // The log's time trails the local clock.
  kClockSkew,
};

// The values of the "cause" metric label, indexed by Suspicion.
inline constexpr std::array<std::string_view, 9> kSuspicionNames = {
    "timeout",   "disconnected", "transfer",        "equivocation", "stale_term",
    "exclusion", "censorship",   "malformed_batch", "clock_skew"};

}  // namespace fenceline::consensus
