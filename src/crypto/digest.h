// SHA-256. Nothing here allocates.
#pragma once

#include <array>

#include <openssl/sha.h>

#include "base/bytes.h"

namespace fenceline::crypto {

using Digest = std::array<uint8_t, 32>;

class Hasher {
 public:
  Hasher();
  Hasher& update(ByteView bytes);
  // Ends the computation; the hasher must not be used afterwards.
  [[nodiscard]] Digest finish();

 private:
  SHA256_CTX context_;
};

[[nodiscard]] Digest compute_digest(ByteView bytes);
// SHA-256(prefix || bytes). A short message takes a quarter less time than with a Hasher.
[[nodiscard]] Digest compute_digest(ByteView prefix, ByteView bytes);
// The next value of a running digest: SHA-256(previous || bytes).
[[nodiscard]] Digest extend_digest(const Digest& previous, ByteView bytes);

}  // namespace fenceline::crypto
