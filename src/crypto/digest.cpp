// OpenSSL 3.0's EVP interface allocates in every EVP_DigestInit, so this file uses SHA256_*.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "crypto/digest.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace fenceline::crypto {
namespace {

// The byte 0x80 and the message's length in bits, as a big-endian uint64.
constexpr size_t kMinPaddingBytes = 9;
constexpr size_t kMaxPaddedBytes = 4 * SHA256_CBLOCK;

}  // namespace

Hasher::Hasher() { SHA256_Init(&context_); }

Hasher& Hasher::update(ByteView bytes) {
  SHA256_Update(&context_, bytes.data(), bytes.size());
  return *this;
}

Digest Hasher::finish() {
  Digest digest;
  SHA256_Final(digest.data(), &context_);
  return digest;
}

Digest compute_digest(ByteView bytes) { return compute_digest({}, bytes); }

// SHA256_Update and SHA256_Final would copy and erase partial blocks, and compress them singly.
Digest compute_digest(ByteView prefix, ByteView bytes) {
  const size_t size = prefix.size() + bytes.size();
  if (size + kMinPaddingBytes > kMaxPaddedBytes) {
    return Hasher().update(prefix).update(bytes).finish();
  }
  const size_t padded_size = ((size + kMinPaddingBytes - 1) | (SHA256_CBLOCK - 1)) + 1;
  alignas(SHA256_CBLOCK) std::array<uint8_t, kMaxPaddedBytes + SHA256_CBLOCK> message;
  uint8_t* padding = std::copy(prefix.begin(), prefix.end(), message.data());
  padding = std::copy(bytes.begin(), bytes.end(), padding);
  // The length overwrites any padding beyond these bytes.
  std::memset(padding, 0, SHA256_CBLOCK);
  *padding = 0x80;
  const uint64_t bit_count = __builtin_bswap64(8 * size);
  std::memcpy(&message[padded_size - sizeof(bit_count)], &bit_count, sizeof(bit_count));

  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, message.data(), padded_size);
  // A vector load would wait for stores of single words.
  using Words = uint32_t __attribute__((vector_size(16)));
  auto halves = std::bit_cast<std::array<Words, 2>>(context.h);
  for (Words& words : halves) {
    words = words << 24 | (words & 0xff00) << 8 | (words >> 8 & 0xff00) | words >> 24;
  }
  return std::bit_cast<Digest>(halves);
}

Digest extend_digest(const Digest& previous, ByteView bytes) {
  return compute_digest(previous, bytes);
}

}  // namespace fenceline::crypto
