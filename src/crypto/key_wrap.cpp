#include "crypto/key_wrap.h"

#include <sodium.h>

namespace fenceline::crypto {
namespace {

constexpr std::string_view kDomain = "fenceline key wrap v1";
// Each secret encrypts one plaintext only.
constexpr std::array<uint8_t, crypto_secretbox_NONCEBYTES> kNonce{};

static_assert(sizeof(WrappedKey) == sizeof(Secret) + crypto_secretbox_MACBYTES);

}  // namespace

std::optional<WrappedKey> wrap_key(const PrivateKey& key, const PublicKey& recipient) {
  const std::optional<Secret> shared_secret = key.compute_shared_secret(recipient);
  if (!shared_secret) {
    return std::nullopt;
  }
  const Secret seed = key.get_seed();
  WrappedKey wrapped;
  crypto_secretbox_easy(wrapped.data(), seed.data(), seed.size(), kNonce.data(),
                        derive_secret(*shared_secret, kDomain, key.get_public_key()).data());
  return wrapped;
}

std::optional<PrivateKey> unwrap_key(const WrappedKey& wrapped, const PublicKey& key,
                                     const PrivateKey& recipient) {
  const std::optional<Secret> shared_secret = recipient.compute_shared_secret(key);
  Secret seed;
  if (!shared_secret ||
      crypto_secretbox_open_easy(seed.data(), wrapped.data(), wrapped.size(), kNonce.data(),
                                 derive_secret(*shared_secret, kDomain, key).data()) != 0) {
    return std::nullopt;
  }
  const PrivateKey unwrapped(seed);
  return unwrapped.get_public_key() == key ? std::optional(unwrapped) : std::nullopt;
}

}  // namespace fenceline::crypto
