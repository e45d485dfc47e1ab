#include "crypto/agreement_key.h"

#include <sodium.h>

#include <algorithm>

namespace fenceline::crypto {

std::optional<AgreementKey> convert_to_agreement_key(const PublicKey& key) {
  AgreementKey converted;
  if (crypto_sign_ed25519_pk_to_curve25519(converted.point.data(), key.data()) != 0) {
    return std::nullopt;
  }
  return converted;
}

std::optional<Secret> compute_shared_secret(const PrivateKey& own_key, const AgreementKey& peer) {
  // libsodium's secret key is the seed, followed by the public key.
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> signing_key;
  std::ranges::copy(own_key.get_public_key(),
                    std::ranges::copy(own_key.get_seed(), signing_key.begin()).out);
  Secret own_scalar;
  crypto_sign_ed25519_sk_to_curve25519(own_scalar.data(), signing_key.data());
  Secret shared_secret;
  if (crypto_box_beforenm(shared_secret.data(), peer.point.data(), own_scalar.data()) != 0) {
    return std::nullopt;
  }
  return shared_secret;
}

}  // namespace fenceline::crypto
