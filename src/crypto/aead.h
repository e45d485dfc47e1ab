// AES-GCM with counter nonces. It uses intel-ipsec-mb, whose cost for a short message is a tenth of
// OpenSSL's; see journal/subscriber-replay.md. Thread: any.
#pragma once

#include <memory>
#include <memory_resource>

#include "base/bytes.h"
#include "crypto/keys.h"
#include "fenceline/result.h"

namespace fenceline::crypto {

inline constexpr size_t kAeadTagBytes = 16;

// Fails on a processor without the instructions that GcmKey requires.
[[nodiscard]] Result<> validate_aead_support();

using GcmNonce = std::array<uint8_t, 12>;

class GcmKey {
 public:
  // `key` has 16 or 32 bytes. `memory` holds the expanded key, and must outlive it.
  explicit GcmKey(ByteView key,
                  std::pmr::memory_resource* memory = std::pmr::new_delete_resource());
  GcmKey(GcmKey&&) noexcept;
  GcmKey& operator=(GcmKey&&) noexcept;
  ~GcmKey();

  // The expanded key has 1 KiB, so the keys of 2,000 sessions do not fit the L2 cache.
  void prefetch_schedule() const;

  // Writes the ciphertext and its tag to `output`, which is kAeadTagBytes longer than `plaintext`
  // and may start at the same address. A key must never encrypt two plaintexts with one `nonce`.
  void encrypt(const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
               MutableByteView output) const;
  // Writes the plaintext to the start of `output`. Returns false if authentication fails.
  [[nodiscard]] bool decrypt(const GcmNonce& nonce, ByteView associated_data, ByteView ciphertext,
                             MutableByteView output) const;

 private:
  struct Schedule;

  struct ScheduleDeleter {
    std::pmr::memory_resource* memory;
    void operator()(Schedule* schedule) const;
  };

  std::unique_ptr<Schedule, ScheduleDeleter> schedule_;
  bool is_aes256_;
};

// AES-256-GCM with a little-endian counter as the nonce, for orders and tickets.
class AeadKey {
 public:
  explicit AeadKey(const Secret& secret,
                   std::pmr::memory_resource* memory = std::pmr::new_delete_resource());

  // These have the contracts of GcmKey.
  void prefetch_schedule() const { key_.prefetch_schedule(); }
  void encrypt(uint64_t nonce, ByteView associated_data, ByteView plaintext,
               MutableByteView output) const;
  [[nodiscard]] bool decrypt(uint64_t nonce, ByteView associated_data, ByteView ciphertext,
                             MutableByteView output) const;

 private:
  GcmKey key_;
};

}  // namespace fenceline::crypto
