#include "crypto/keys.h"

#include <algorithm>

#include <sodium.h>

#include "base/recent_values.h"
#include "crypto/agreement_key.h"
#include "crypto/digest.h"
#include "crypto/sodium_init.h"

namespace fenceline::crypto {
namespace {

Digest bind_to_domain(std::string_view domain, ByteView message) {
  return extend_digest(compute_digest(to_byte_view(domain)), message);
}

}  // namespace

PrivateKey::PrivateKey(const Secret& seed) {
  initialize_sodium();
  crypto_sign_seed_keypair(public_key_.data(), signing_key_.data(), seed.data());
}

PrivateKey PrivateKey::generate() {
  Secret seed;
  fill_random(seed);
  return PrivateKey(seed);
}

Secret PrivateKey::get_seed() const {
  Secret seed;
  crypto_sign_ed25519_sk_to_seed(seed.data(), signing_key_.data());
  return seed;
}

Signature PrivateKey::sign(std::string_view domain, ByteView message) const {
  const Digest digest = bind_to_domain(domain, message);
  Signature signature;
  crypto_sign_detached(signature.data(), nullptr, digest.data(), digest.size(),
                       signing_key_.data());
  return signature;
}

std::optional<Secret> PrivateKey::compute_shared_secret(const PublicKey& peer) const {
  // All clients of a thread have the same peers.
  thread_local RecentValues<PublicKey, std::optional<AgreementKey>, 16> converted_keys;
  const std::optional<AgreementKey> converted =
      converted_keys.get_or_compute(peer, [&] { return convert_to_agreement_key(peer); });
  return converted ? crypto::compute_shared_secret(*this, *converted) : std::nullopt;
}

bool verify_signature(const PublicKey& key, std::string_view domain, ByteView message,
                      const Signature& signature) {
  initialize_sodium();
  const Digest digest = bind_to_domain(domain, message);
  return crypto_sign_verify_detached(signature.data(), digest.data(), digest.size(), key.data()) ==
         0;
}

// RFC 2104. libsodium's HMAC ignores the SHA instructions, and OpenSSL's looks up its algorithm in
// every call. Either would be the largest cost of a session's move.
Secret compute_hmac_sha256(const Secret& key, ByteView message) {
  const auto hash_with_key = [&key](uint8_t pad, ByteView bytes) {
    std::array<uint8_t, SHA256_CBLOCK> block;
    block.fill(pad);
    std::ranges::transform(key, block.begin(), [pad](uint8_t byte) { return byte ^ pad; });
    return compute_digest(block, bytes);
  };
  return hash_with_key(0x5c, hash_with_key(0x36, message));
}

Secret derive_secret(const Secret& parent, std::string_view domain, ByteView context) {
  return compute_hmac_sha256(parent, bind_to_domain(domain, context));
}

void fill_random(MutableByteView output) {
  initialize_sodium();
  randombytes_buf(output.data(), output.size());
}

}  // namespace fenceline::crypto
