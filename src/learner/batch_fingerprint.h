// Tells two histories of generation 0 apart. Every later generation has a unique number, but nodes
// that were all formatted again start generation 0 a second time, under the same cluster
// identifier.
//
// Thread: any; this is a value.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "learner/formats.h"

namespace fenceline::learner {

struct BatchFingerprint {
  // As DecidedBatch::number.
  uint64_t number = 0;
  // The start of the register, which includes the leader's clock in nanoseconds.
  std::array<uint8_t, 32> prefix{};

  friend bool operator==(const BatchFingerprint&, const BatchFingerprint&) = default;
  // Nullopt for a heartbeat, which any history can have.
  [[nodiscard]] static std::optional<BatchFingerprint> create(uint64_t number, ByteView value) {
    if (decode_batch_register(value).payload.empty()) {
      return std::nullopt;
    }
    BatchFingerprint fingerprint{number};
    std::copy_n(value.begin(), std::min(value.size(), fingerprint.prefix.size()),
                fingerprint.prefix.begin());
    return fingerprint;
  }
};

}  // namespace fenceline::learner
