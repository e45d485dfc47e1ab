// Encrypts a private key for the holder of another key, with libsodium's crypto_box construction.
// The wrapped key is also the sender, so the result is deterministic. Pure functions, for any
// thread.
#pragma once

#include "crypto/keys.h"

namespace fenceline::crypto {

// An encrypted seed and its tag.
using WrappedKey = std::array<uint8_t, 48>;

// Returns nullopt if `recipient` is not a valid public key.
[[nodiscard]] std::optional<WrappedKey> wrap_key(const PrivateKey& key, const PublicKey& recipient);
// Returns the private half of `key`, or nullopt unless `wrapped` holds it for `recipient`.
[[nodiscard]] std::optional<PrivateKey> unwrap_key(const WrappedKey& wrapped, const PublicKey& key,
                                                   const PrivateKey& recipient);

}  // namespace fenceline::crypto
