// The dial failure in which the peer refuses the dialer's key. Its code does not identify it: a
// peer with an unexpected key, or of another cluster, also gives kUnauthorized.
#pragma once

#include "fenceline/result.h"

namespace fenceline::wire {

inline constexpr const char* kKeyRefusalMessage =
    "the peer refused this key: it is unknown or revoked, or cluster.toml is stale; use a "
    "registered key and the operator's current cluster.toml";

// From a memory node or a mirror. Unlike a refusal, it cannot result from a lag of the peer.
inline constexpr const char* kKeyRevocationMessage = "the operator has revoked this key";

[[nodiscard]] inline bool is_key_revocation(const Error& error) {
  return error.code == ErrorCode::kUnauthorized && error.message.ends_with(kKeyRevocationMessage);
}

[[nodiscard]] inline bool is_key_refusal(const Error& error) {
  return error.code == ErrorCode::kUnauthorized && error.message.ends_with(kKeyRefusalMessage);
}

}  // namespace fenceline::wire
