// One direction's key of TLS_AES_128_GCM_SHA256, derived from a traffic secret as RFC 8446 section
// 7 specifies. Records and datagrams both use it. Thread: one at a time.
#pragma once

#include "crypto/aead.h"

namespace fenceline::net {

class TrafficKey {
 public:
  explicit TrafficKey(const crypto::Secret& secret);

  // The key after a key update.
  [[nodiscard]] TrafficKey derive_next_key() const;

  // Encrypts `message` in place. Its last crypto::kAeadTagBytes receive the tag. Each `sequence`
  // may be used once.
  void encrypt(uint64_t sequence, ByteView header, MutableByteView message) const;
  // Writes the plaintext to the start of `output`. Returns false if authentication fails.
  [[nodiscard]] bool decrypt(uint64_t sequence, ByteView header, ByteView ciphertext,
                             MutableByteView output) const;

 private:
  [[nodiscard]] crypto::GcmNonce make_nonce(uint64_t sequence) const;

  crypto::GcmKey key_;
  crypto::GcmNonce iv_;
  crypto::Secret secret_;
};

}  // namespace fenceline::net
