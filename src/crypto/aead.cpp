#include "crypto/aead.h"

#include <algorithm>
#include <cstring>

// Without this, the header defines macros such as SHA1 that collide with OpenSSL.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <sodium/crypto_verify_16.h>

#include "base/check.h"
#include "base/error.h"
#include "base/prefetch.h"

namespace fenceline::crypto {
namespace {

GcmNonce expand_nonce(uint64_t counter) {
  GcmNonce nonce{};
  std::memcpy(nonce.data(), &counter, sizeof(counter));
  return nonce;
}

bool has_required_features(const IMB_MGR& manager) {
  return (manager.features & IMB_CPUFLAGS_SSE) == IMB_CPUFLAGS_SSE;
}

// init_mb_mgr_auto reads only CPUID, which also lists the registers that the kernel has not
// enabled.
// __builtin_cpu_supports checks XCR0 too.
void initialize_manager(IMB_MGR& manager) {
  __builtin_cpu_init();
  const bool is_avx512_listed = (manager.features & IMB_CPUFLAGS_AVX512) == IMB_CPUFLAGS_AVX512;
  if (!__builtin_cpu_supports("avx")) {
    init_mb_mgr_sse(&manager);
  } else if (is_avx512_listed && !__builtin_cpu_supports("avx512f")) {
    init_mb_mgr_avx2(&manager);
  } else {
    init_mb_mgr_auto(&manager, nullptr);
  }
}

// The functions for this CPU. The GCM calls only read the manager, so all threads share one.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    FENCELINE_CHECK(created != nullptr);
    if (has_required_features(*created)) {
      initialize_manager(*created);
    }
    return created;
  }();
  return manager;
}

}  // namespace

Result<> validate_aead_support() {
  if (!has_required_features(*get_manager())) {
    return make_error(ErrorCode::kSystem,
                      "this processor lacks AES-NI, PCLMULQDQ or SSE4.2; in a virtual machine, "
                      "select a CPU model that has them");
  }
  return {};
}

struct alignas(64) GcmKey::Schedule : gcm_key_data {};

void GcmKey::ScheduleDeleter::operator()(Schedule* schedule) const {
  std::pmr::polymorphic_allocator<>(memory).delete_object(schedule);
}

GcmKey::GcmKey(ByteView key, std::pmr::memory_resource* memory)
    : schedule_(std::pmr::polymorphic_allocator<>(memory).new_object<Schedule>(), {memory}),
      is_aes256_(key.size() == 32) {
  FENCELINE_CHECK(is_aes256_ || key.size() == 16);
  FENCELINE_CHECK(has_required_features(*get_manager()));
  const IMB_MGR& manager = *get_manager();
  const auto expand_key = is_aes256_ ? manager.gcm256_pre : manager.gcm128_pre;
  expand_key(key.data(), schedule_.get());
}

GcmKey::GcmKey(GcmKey&&) noexcept = default;
GcmKey& GcmKey::operator=(GcmKey&&) noexcept = default;
GcmKey::~GcmKey() = default;

// A short message uses the round keys, and the lowest powers of the hash key. Those are the last
// ones with VAES, and otherwise follow the round keys.
void GcmKey::prefetch_schedule() const {
  constexpr size_t kPowerBytes = 8 * 16;
  const auto* bytes = reinterpret_cast<const uint8_t*>(schedule_.get());
  prefetch_bytes(bytes, sizeof(schedule_->expanded_keys) + kPowerBytes);
  prefetch_bytes(bytes + sizeof(gcm_key_data) - kPowerBytes, kPowerBytes);
}

void GcmKey::encrypt(const GcmNonce& nonce, ByteView associated_data, ByteView plaintext,
                     MutableByteView output) const {
  FENCELINE_CHECK(output.size() == plaintext.size() + kAeadTagBytes);
  gcm_context_data context;
  const IMB_MGR& manager = *get_manager();
  const auto encrypt_message = is_aes256_ ? manager.gcm256_enc : manager.gcm128_enc;
  encrypt_message(schedule_.get(), &context, output.data(), plaintext.data(), plaintext.size(),
                  nonce.data(), associated_data.data(), associated_data.size(),
                  output.last(kAeadTagBytes).data(), kAeadTagBytes);
}

bool GcmKey::decrypt(const GcmNonce& nonce, ByteView associated_data, ByteView ciphertext,
                     MutableByteView output) const {
  if (ciphertext.size() < kAeadTagBytes) {
    return false;
  }
  const size_t plaintext_size = ciphertext.size() - kAeadTagBytes;
  FENCELINE_CHECK(output.size() >= plaintext_size);
  gcm_context_data context;
  std::array<uint8_t, kAeadTagBytes> expected_tag;
  // The library computes the tag and leaves the comparison to its caller.
  const IMB_MGR& manager = *get_manager();
  const auto decrypt_message = is_aes256_ ? manager.gcm256_dec : manager.gcm128_dec;
  decrypt_message(schedule_.get(), &context, output.data(), ciphertext.data(), plaintext_size,
                  nonce.data(), associated_data.data(), associated_data.size(), expected_tag.data(),
                  expected_tag.size());
  if (crypto_verify_16(expected_tag.data(), ciphertext.last(kAeadTagBytes).data()) != 0) {
    std::fill_n(output.begin(), plaintext_size, 0);
    return false;
  }
  return true;
}

AeadKey::AeadKey(const Secret& secret, std::pmr::memory_resource* memory) : key_(secret, memory) {}

void AeadKey::encrypt(uint64_t nonce, ByteView associated_data, ByteView plaintext,
                      MutableByteView output) const {
  key_.encrypt(expand_nonce(nonce), associated_data, plaintext, output);
}

bool AeadKey::decrypt(uint64_t nonce, ByteView associated_data, ByteView ciphertext,
                      MutableByteView output) const {
  return key_.decrypt(expand_nonce(nonce), associated_data, ciphertext, output);
}

}  // namespace fenceline::crypto
