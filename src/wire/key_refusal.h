// The dial failure in which the peer refuses the dialer's key. Its code does not identify it: a
// peer with an unexpected key, or of another cluster, also gives kUnauthorized.
#pragma once

#include "fenceline/result.h"

namespace fenceline::wire {

inline constexpr const char* kKeyRefusalMessage =
    "the peer refused this key as unknown or revoked; use a key that is registered in this cluster";

[[nodiscard]] inline bool is_key_refusal(const Error& error) {
  return error.code == ErrorCode::kUnauthorized && error.message.ends_with(kKeyRefusalMessage);
}

}  // namespace fenceline::wire
