// Memoizes libsodium's curve operations, which the linker redirects here. The simulated processes
// repeat each other's verifications and key agreements, which would take almost half of a run.
//
// Invariant: every result is the one that libsodium would return. Each thread has its own caches.
#include <sodium.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <unordered_map>

namespace fenceline::simulation {
namespace {

// A full cache is cleared.
constexpr size_t kMaxCacheEntryCount = 100'000;
constexpr size_t kKeyBytes = crypto_sign_PUBLICKEYBYTES;

struct KeyResult {
  int status = 0;
  std::array<uint8_t, kKeyBytes> key{};
};

// By the concatenated inputs.
template <typename Value>
using Cache = std::unordered_map<std::string, Value>;

thread_local Cache<int> verifications;
thread_local Cache<KeyResult> converted_keys;
thread_local Cache<KeyResult> shared_secrets;

template <typename Value, typename Function>
Value find_or_compute(Cache<Value>& cache, std::string inputs, Function compute_value) {
  if (const auto found = cache.find(inputs); found != cache.end()) {
    return found->second;
  }
  if (cache.size() == kMaxCacheEntryCount) {
    cache.clear();
  }
  return cache.emplace(std::move(inputs), compute_value()).first->second;
}

template <typename Function>
int find_or_compute_key(Cache<KeyResult>& cache, std::string inputs, uint8_t* output,
                        Function compute_key) {
  const KeyResult result = find_or_compute(cache, std::move(inputs), [&] {
    KeyResult computed;
    computed.status = compute_key(computed.key.data());
    return computed;
  });
  std::ranges::copy(result.key, output);
  return result.status;
}

std::string copy_input(const uint8_t* bytes, size_t size) { return {bytes, bytes + size}; }

std::string join_verification_inputs(const uint8_t* signature, const uint8_t* message,
                                     size_t message_size, const uint8_t* public_key) {
  return copy_input(signature, crypto_sign_BYTES) + copy_input(public_key, kKeyBytes) +
         copy_input(message, message_size);
}

}  // namespace

// Each pair is a function of libsodium, and the one that the linker calls in its place.
decltype(crypto_sign_detached) sign_uncached asm("__real_crypto_sign_detached");
decltype(crypto_sign_detached) sign_cached asm("__wrap_crypto_sign_detached");
decltype(crypto_sign_verify_detached) verify_uncached asm("__real_crypto_sign_verify_detached");
decltype(crypto_sign_verify_detached) verify_cached asm("__wrap_crypto_sign_verify_detached");
decltype(crypto_sign_ed25519_pk_to_curve25519) convert_key_uncached asm(
    "__real_crypto_sign_ed25519_pk_to_curve25519");
decltype(crypto_sign_ed25519_pk_to_curve25519) convert_key_cached asm(
    "__wrap_crypto_sign_ed25519_pk_to_curve25519");
decltype(crypto_box_beforenm) compute_secret_uncached asm("__real_crypto_box_beforenm");
decltype(crypto_box_beforenm) compute_secret_cached asm("__wrap_crypto_box_beforenm");

// A new signature is valid under the public key, which is the second half of `secret_key`.
int sign_cached(uint8_t* signature, unsigned long long* signature_size, const uint8_t* message,
                unsigned long long message_size, const uint8_t* secret_key) {
  const int status = sign_uncached(signature, signature_size, message, message_size, secret_key);
  return find_or_compute(verifications,
                         join_verification_inputs(signature, message, message_size,
                                                  secret_key + crypto_sign_SEEDBYTES),
                         [&] { return status; });
}

int verify_cached(const uint8_t* signature, const uint8_t* message, unsigned long long message_size,
                  const uint8_t* public_key) {
  return find_or_compute(
      verifications, join_verification_inputs(signature, message, message_size, public_key),
      [&] { return verify_uncached(signature, message, message_size, public_key); });
}

int convert_key_cached(uint8_t* point, const uint8_t* public_key) {
  return find_or_compute_key(
      converted_keys, copy_input(public_key, kKeyBytes), point,
      [&](uint8_t* output) { return convert_key_uncached(output, public_key); });
}

int compute_secret_cached(uint8_t* secret, const uint8_t* point, const uint8_t* scalar) {
  return find_or_compute_key(
      shared_secrets, copy_input(point, kKeyBytes) + copy_input(scalar, kKeyBytes), secret,
      [&](uint8_t* output) { return compute_secret_uncached(output, point, scalar); });
}

}  // namespace fenceline::simulation
