#include "net/traffic_key.h"

#include <algorithm>

namespace fenceline::net {
namespace {

constexpr size_t kKeyBytes = 16;

// HKDF-Expand-Label with an empty context. One HMAC block suffices for every `Size` in use.
template <size_t Size>
std::array<uint8_t, Size> expand_label(const crypto::Secret& secret, std::string_view label) {
  static_assert(Size <= sizeof(crypto::Secret));
  constexpr std::string_view kLabelPrefix = "tls13 ";
  constexpr std::array<uint8_t, 2> kContextSizeAndBlockNumber{0, 1};
  const std::array<uint8_t, 3> sizes{0, Size,
                                     static_cast<uint8_t>(kLabelPrefix.size() + label.size())};
  Bytes message;
  for (const ByteView part : {ByteView(sizes), to_byte_view(kLabelPrefix), to_byte_view(label),
                              ByteView(kContextSizeAndBlockNumber)}) {
    append_bytes(message, part);
  }
  std::array<uint8_t, Size> output;
  std::copy_n(crypto::compute_hmac_sha256(secret, message).begin(), Size, output.begin());
  return output;
}

}  // namespace

TrafficKey::TrafficKey(const crypto::Secret& secret)
    : key_(expand_label<kKeyBytes>(secret, "key")),
      iv_(expand_label<sizeof(iv_)>(secret, "iv")),
      secret_(secret) {}

TrafficKey TrafficKey::derive_next_key() const {
  return TrafficKey(expand_label<sizeof(secret_)>(secret_, "traffic upd"));
}

void TrafficKey::encrypt(uint64_t sequence, ByteView header, MutableByteView message) const {
  key_.encrypt(make_nonce(sequence), header, message.first(message.size() - crypto::kAeadTagBytes),
               message);
}

bool TrafficKey::decrypt(uint64_t sequence, ByteView header, ByteView ciphertext,
                         MutableByteView output) const {
  return key_.decrypt(make_nonce(sequence), header, ciphertext, output);
}

crypto::GcmNonce TrafficKey::make_nonce(uint64_t sequence) const {
  crypto::GcmNonce nonce = iv_;
  for (auto byte = nonce.rbegin(); sequence != 0; ++byte, sequence >>= 8U) {
    *byte ^= static_cast<uint8_t>(sequence);
  }
  return nonce;
}

}  // namespace fenceline::net
