// AES-256-GCM with a counter nonce, for orders. It uses intel-ipsec-mb because decryption bounds a
// subscriber's replay rate; see journal/subscriber-replay.md. Thread: any.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "crypto/keys.h"
#include "fenceline/result.h"

namespace fenceline::crypto {

inline constexpr size_t kAeadTagBytes = 16;

// Fails on a processor without the instructions that AeadKey requires.
[[nodiscard]] Result<> validate_aead_support();

class AeadKey {
 public:
  explicit AeadKey(const Secret& secret);
  AeadKey(AeadKey&&) noexcept;
  AeadKey& operator=(AeadKey&&) noexcept;
  ~AeadKey();

  // The expanded key has 1 KiB, so the keys of 2,000 sessions do not fit the L2 cache.
  void prefetch_schedule() const;

  // Writes the ciphertext and its tag to `output`, which is kAeadTagBytes longer than `plaintext`
  // and may start at the same address. A key must never encrypt two plaintexts with one `nonce`.
  void encrypt(uint64_t nonce, ByteView associated_data, ByteView plaintext,
               MutableByteView output) const;
  // Writes the plaintext to the start of `output`. Returns false if authentication fails.
  [[nodiscard]] bool decrypt(uint64_t nonce, ByteView associated_data, ByteView ciphertext,
                             MutableByteView output) const;

 private:
  struct Schedule;

  std::unique_ptr<Schedule> schedule_;
};

}  // namespace fenceline::crypto
