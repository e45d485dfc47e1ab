#include <numeric>

#include <gtest/gtest.h>

#include "crypto/aead.h"
#include "crypto/digest.h"
#include "crypto/keys.h"
#include "crypto/mac.h"
#include "crypto/text_encoding.h"

namespace fenceline::crypto {
namespace {

const ByteView kMessage = to_byte_view("abc");

TEST(Digest, MatchesTheSha256TestVector) {
  EXPECT_EQ(encode_hex(compute_digest(kMessage)),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Digest, ShortMessagesOfEverySizeMatchTheHasher) {
  Bytes message(300);
  std::iota(message.begin(), message.end(), 1);
  for (size_t size = 0; size <= message.size(); ++size) {
    const ByteView bytes = ByteView(message).first(size);
    EXPECT_EQ(compute_digest(bytes.first(size / 3), bytes.subspan(size / 3)),
              Hasher().update(bytes).finish())
        << size;
  }
}

TEST(Signature, IsBoundToKeyDomainAndMessage) {
  const PrivateKey key = PrivateKey::generate();
  const Signature signature = key.sign("domain", kMessage);
  EXPECT_TRUE(verify_signature(key.get_public_key(), "domain", kMessage, signature));
  EXPECT_FALSE(verify_signature(key.get_public_key(), "other", kMessage, signature));
  EXPECT_FALSE(verify_signature(key.get_public_key(), "domaina", to_byte_view("bc"), signature));
  EXPECT_FALSE(
      verify_signature(PrivateKey::generate().get_public_key(), "domain", kMessage, signature));
}

TEST(SharedSecret, IsSymmetricAndRejectsInvalidKeys) {
  const PrivateKey first = PrivateKey::generate();
  const PrivateKey second = PrivateKey::generate();
  const std::optional<Secret> secret = first.compute_shared_secret(second.get_public_key());
  ASSERT_TRUE(secret.has_value());
  EXPECT_EQ(secret, second.compute_shared_secret(first.get_public_key()));
  EXPECT_NE(secret, first.compute_shared_secret(PrivateKey::generate().get_public_key()));
  EXPECT_FALSE(first.compute_shared_secret(PublicKey{}).has_value());
}

TEST(Mac, IsBoundToKeyAndMessage) {
  const MacKey key(Secret{1});
  const Mac mac = key.compute_mac(kMessage);
  EXPECT_TRUE(key.verify_mac(kMessage, mac));
  EXPECT_FALSE(key.verify_mac(to_byte_view("abd"), mac));
  EXPECT_FALSE(MacKey(Secret{2}).verify_mac(kMessage, mac));
}

TEST(Aead, DecryptsOnlyUnalteredInput) {
  const AeadKey key(Secret{1});
  const ByteView associated_data = to_byte_view("header");
  Bytes ciphertext(kMessage.size() + kAeadTagBytes);
  key.encrypt(7, associated_data, kMessage, ciphertext);

  Bytes plaintext(kMessage.size());
  ASSERT_TRUE(key.decrypt(7, associated_data, ciphertext, plaintext));
  EXPECT_EQ(to_string_view(plaintext), "abc");
  EXPECT_FALSE(key.decrypt(8, associated_data, ciphertext, plaintext));
  EXPECT_FALSE(key.decrypt(7, kMessage, ciphertext, plaintext));
  EXPECT_FALSE(key.decrypt(7, associated_data, ByteView(ciphertext).first(5), plaintext));
  ciphertext[0] ^= 1;
  EXPECT_FALSE(key.decrypt(7, associated_data, ciphertext, plaintext));
}

TEST(TextEncoding, EncodesBase64AndRejectsMalformedHex) {
  EXPECT_EQ(encode_base64(Bytes{0xff, 0x00}), "/wA=");
  Bytes bytes(2);
  EXPECT_TRUE(decode_hex("0aFf", bytes));
  EXPECT_EQ(bytes, (Bytes{0x0a, 0xff}));
  EXPECT_FALSE(decode_hex("0a", bytes));
  EXPECT_FALSE(decode_hex("0azz", bytes));
  EXPECT_TRUE(decode_hex("", {}));
  EXPECT_FALSE(decode_hex("0a", {}));
}

}  // namespace
}  // namespace fenceline::crypto
