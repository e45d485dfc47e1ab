// Stored data depends on these values. compute_known_answers.py computes them independently.
#include <gtest/gtest.h>

#include "crypto/aead.h"
#include "crypto/mac.h"
#include "crypto/text_encoding.h"

namespace fenceline::crypto {
namespace {

constexpr Secret kFirstSecret{1, 2, 3};
constexpr Secret kSecondSecret{4, 5, 6};
const ByteView kMessage = to_byte_view("abc");

TEST(KnownAnswer, DerivedSecret) {
  EXPECT_EQ(encode_hex(derive_secret(kFirstSecret, "domain", kMessage)),
            "5edfcc0ec1bb60bdf461915dfd3554300ec5adde7d711343bc7dc1e6a7616a8b");
}

TEST(KnownAnswer, Signature) {
  EXPECT_EQ(encode_hex(PrivateKey(kFirstSecret).sign("domain", kMessage)),
            "caceb514315631e5e16ae49d400e378b679d35819652f568f6c24d674050b9bb"
            "0312a6b0ca554b5047dc874af69d7dabec4319fde39636525934f0eb43e44908");
}

TEST(KnownAnswer, SharedSecret) {
  const PublicKey peer_key = PrivateKey(kSecondSecret).get_public_key();
  EXPECT_EQ(encode_hex(PrivateKey(kFirstSecret).compute_shared_secret(peer_key).value()),
            "85022905483c0a2921ed5d3aadc5a76fc6741d604a3b8bc3417d7daf60d8d1ad");
}

TEST(KnownAnswer, Mac) {
  EXPECT_EQ(encode_hex(MacKey(kFirstSecret).compute_mac(kMessage)),
            "b8fc138fa5cc3e8642c2a0cea48ced7d");
}

TEST(KnownAnswer, AeadUsesEveryByteOfTheNonce) {
  Bytes ciphertext(kMessage.size() + kAeadTagBytes);
  AeadKey(kFirstSecret).encrypt(0x0102030405060708, to_byte_view("header"), kMessage, ciphertext);
  EXPECT_EQ(encode_hex(ciphertext), "96a06035a4d49e505f51d21ff118d33e7b1a66");
}

}  // namespace
}  // namespace fenceline::crypto
