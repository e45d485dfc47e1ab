#include "crypto/mac.h"

#include <algorithm>

#include <openssl/crypto.h>
#include <sodium.h>

namespace fenceline::crypto {

MacKey::MacKey(const Secret& secret) { std::copy_n(secret.begin(), key_.size(), key_.begin()); }

Mac MacKey::compute_mac(ByteView message) const {
  Mac mac;
  crypto_shorthash_siphashx24(mac.data(), message.data(), message.size(), key_.data());
  return mac;
}

bool MacKey::verify_mac(ByteView message, const Mac& mac) const {
  // libsodium's comparison takes a quarter as long as the MAC itself.
  return CRYPTO_memcmp(compute_mac(message).data(), mac.data(), mac.size()) == 0;
}

}  // namespace fenceline::crypto
