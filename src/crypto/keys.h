// A principal's Ed25519 key. It authenticates TLS links, signs, and, converted to X25519, agrees
// on shared secrets.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace fenceline::crypto {

using PublicKey = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;
using Secret = std::array<uint8_t, 32>;

class PrivateKey {
 public:
  explicit PrivateKey(const Secret& seed);
  [[nodiscard]] static PrivateKey generate();

  // The RFC 8032 private key.
  [[nodiscard]] Secret get_seed() const;
  [[nodiscard]] const PublicKey& get_public_key() const { return public_key_; }

  // `domain` names the kind of statement, so that a signature is valid for one purpose only.
  [[nodiscard]] Signature sign(std::string_view domain, ByteView message) const;
  // The secret that the holder of `peer` computes from this key's public half, or nullopt if
  // `peer` is not a valid key. It costs about as much as a signature check, so callers cache it.
  [[nodiscard]] std::optional<Secret> compute_shared_secret(const PublicKey& peer) const;

 private:
  std::array<uint8_t, 64> signing_key_;
  PublicKey public_key_;
};

[[nodiscard]] bool verify_signature(const PublicKey& key, std::string_view domain, ByteView message,
                                    const Signature& signature);

[[nodiscard]] Secret compute_hmac_sha256(const Secret& key, ByteView message);
// Derives an independent secret for each (`domain`, `context`).
[[nodiscard]] Secret derive_secret(const Secret& parent, std::string_view domain, ByteView context);

// Operating-system entropy. Cores use wire::Host::fill_random instead.
void fill_random(MutableByteView output);

}  // namespace fenceline::crypto
