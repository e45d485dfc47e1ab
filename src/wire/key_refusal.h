// The dial failure in which the peer refuses the dialer's key. Its code does not identify it: a
// peer with an unexpected key, or of another cluster, also gives kUnauthorized.
#pragma once

#include "fenceline/result.h"

namespace fenceline::wire {

inline constexpr const char* kKeyRefusalMessage =
    "the peer refused this key: it is unknown or revoked, or cluster.toml is stale; use a "
    "registered key and the operator's current cluster.toml";

[[nodiscard]] inline bool is_key_refusal(const Error& error) {
  return error.code == ErrorCode::kUnauthorized && error.message.ends_with(kKeyRefusalMessage);
}

}  // namespace fenceline::wire
