// A public key in the form that a key agreement uses. The conversion costs more than the agreement,
// so a party that agrees with one peer under several keys keeps it. Pure functions, for any thread.
#pragma once

#include "crypto/keys.h"

namespace fenceline::crypto {

struct AgreementKey {
  // An X25519 public key.
  std::array<uint8_t, 32> point{};
};

// Returns nullopt if `key` is not a valid key.
[[nodiscard]] std::optional<AgreementKey> convert_to_agreement_key(const PublicKey& key);
// As PrivateKey::compute_shared_secret.
[[nodiscard]] std::optional<Secret> compute_shared_secret(const PrivateKey& own_key,
                                                          const AgreementKey& peer);

}  // namespace fenceline::crypto
