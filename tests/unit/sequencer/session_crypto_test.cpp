// The constructions of format version 1. tests/unit/crypto/compute_known_answers.py computes the
// expected values independently.
#include "session/session_crypto.h"

#include <gtest/gtest.h>

#include "crypto/aead.h"
#include "crypto/text_encoding.h"

namespace fenceline::sequencer {
namespace {

using crypto::encode_hex;

constexpr crypto::Secret kFirstSecret{1, 2, 3};
constexpr crypto::Secret kSecondSecret{4, 5, 6};
constexpr config::ClusterId kClusterId{7, 8};

class SessionKnownAnswer : public testing::Test {
 protected:
  crypto::PrivateKey client_key{kFirstSecret};
  Entry entry{.kind = EntryKind::kOrders,
              .client = ClientId{11},
              .session = 12,
              .sequence = 0x0102030405060708,
              .order_count = 13,
              .payload = to_byte_view("abc")};
  crypto::Digest initial_digest = compute_initial_digest(kClusterId, entry.client, entry.session);
  crypto::Secret order_key =
      derive_session_secret(kFirstSecret, kClusterId, entry.client, entry.session, Nonce{9, 10});
};

TEST_F(SessionKnownAnswer, SessionDigest) {
  EXPECT_EQ(encode_hex(initial_digest),
            "58ccd4831e652134ce7306f451b1d08aa99b6e91549ff01fbe8a9b48ee6ab82c");
  EXPECT_EQ(encode_hex(extend_session_digest(initial_digest, entry)),
            "bcf10f678b9e42218c1cc380d74bef4847a5398fc5aee58e9e0e44fcd6bc8a8d");
}

TEST_F(SessionKnownAnswer, OrderKey) {
  EXPECT_EQ(encode_hex(order_key),
            "8f2d829926eef2daece58e481f5cef26eb394279c7c659163c9e9aaa03beb1b7");
}

TEST_F(SessionKnownAnswer, OrderCiphertext) {
  Bytes ciphertext(entry.payload.size() + crypto::kAeadTagBytes);
  crypto::AeadKey(order_key).encrypt(entry.sequence,
                                     make_associated_data(initial_digest, entry.order_count),
                                     entry.payload, ciphertext);
  EXPECT_EQ(encode_hex(ciphertext), "de9cf186bd3453220a719da8ca662be2b2359d");
}

TEST_F(SessionKnownAnswer, EntrySignature) {
  EXPECT_EQ(encode_hex(sign_entry(client_key, kClusterId, entry)),
            "85de0dd7990dc7e9d66b7ef68c785804b44c2b4894832fc1ab448239c37c2db2"
            "631df39f29535efe8611f2320ce8505b2092c7c40da198e76944d6d95095b60d");
}

TEST_F(SessionKnownAnswer, EscalationSignature) {
  EXPECT_EQ(encode_hex(sign_escalation(client_key, kClusterId, entry.payload)),
            "16d272bb30213ed7090d3aa83e71d5f7661d7d369c51ecd72581d85b285aa20c"
            "325a6fda165a8deeebb6872a077e03914aa12dc0a7ae5d524e75cc2099033d04");
}

TEST_F(SessionKnownAnswer, AcknowledgmentMac) {
  const crypto::PublicKey replica_key = crypto::PrivateKey(kSecondSecret).get_public_key();
  const crypto::MacKey key = derive_mac_key(client_key, replica_key, kClusterId).value();
  const Attestation attestation{.entry = {1, 2, 3, 4}, .term = 5, .digest = initial_digest};
  EXPECT_EQ(encode_hex(key.compute_mac(make_mac_input(attestation))),
            "25daad0a8761e17e103ec83924f9e2a9");
}

}  // namespace
}  // namespace fenceline::sequencer
