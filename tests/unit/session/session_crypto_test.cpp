// tests/unit/crypto/compute_known_answers.py computes the expected values independently.
#include "session/session_crypto.h"

#include <gtest/gtest.h>

#include "crypto/aead.h"
#include "crypto/text_encoding.h"
#include "migration/log_format_2.h"
#include "session/move_tokens.h"

namespace fenceline::session {
namespace {

using crypto::encode_hex;

constexpr crypto::Secret kFirstSecret{1, 2, 3};
constexpr crypto::Secret kSecondSecret{4, 5, 6};
constexpr config::ClusterId kClusterId{7, 8};
constexpr Nonce kNonce{9, 10};
constexpr ClientId kClient{11};
constexpr uint64_t kSession = 12;

class SessionKnownAnswer : public testing::Test {
 protected:
  crypto::PrivateKey client_key{kFirstSecret};
  Entry entry{.client = kClient, .order_count = 13, .payload = to_byte_view("abc")};
  crypto::Digest move_digest = compute_move_digest(kClusterId, kClient, kSession, kNonce, 1);
  crypto::Secret session_secret =
      derive_session_secret(kFirstSecret, kClusterId, kClient, kSession, kNonce);
};

TEST_F(SessionKnownAnswer, SessionDigest) {
  EXPECT_EQ(encode_hex(move_digest),
            "242ef3f1ae5636ee03adc614f337d806197611e7a256c5495d45d3873ea5612b");
  EXPECT_EQ(encode_hex(extend_session_digest(move_digest, entry)),
            "684c1fd38ec59cb760210baca4dcaf1836d2466cedaf4bfa529adb4e7f49b745");
}

TEST_F(SessionKnownAnswer, OrderKey) {
  EXPECT_EQ(encode_hex(derive_order_secret(session_secret, 0)),
            "8f2d829926eef2daece58e481f5cef26eb394279c7c659163c9e9aaa03beb1b7");
  EXPECT_EQ(encode_hex(derive_order_secret(session_secret, 1)),
            "de8b24b385467fcb8d57f4cd8e36f59ed8bfedc400757d74753590ee0066a52d");
}

TEST_F(SessionKnownAnswer, OrderCiphertext) {
  Bytes ciphertext(entry.payload.size() + crypto::kAeadTagBytes);
  crypto::AeadKey(derive_order_secret(session_secret, 1))
      .encrypt(0x0102030405060708, make_associated_data(move_digest, entry.order_count),
               entry.payload, ciphertext);
  EXPECT_EQ(encode_hex(ciphertext), "50c1c5a0eddb7776a7558b8a153d85c53240e5");
}

TEST_F(SessionKnownAnswer, Move) {
  config::ClusterConfig config{.id = kClusterId};
  config.replicas.resize(3);
  MoveIssuer issuer(config, client_key, kClient, kSession, kNonce, Numbering::kPermanent,
                    kSecondSecret);
  const SessionMove move = issuer.issue_move(ReplicaId{2});
  EXPECT_EQ(encode_hex(move.tokens.at(2)), "e01eee77f5dba327a8e95fb9927fa656");
  EXPECT_EQ(encode_hex(move.authorization.value().signature),
            "9d21895066dcc60f03c2e3ca2d7d4c230a82abaee55f0f7b832b3d9cf016fb62"
            "f91e4201582a0246c17269768346bfdc7a17244f8538cb9cd12cf33db26e430c");
}

TEST_F(SessionKnownAnswer, CloseSignature) {
  EXPECT_EQ(encode_hex(
                sign_order_number(client_key, EntryKind::kCloseSession, move_digest, 14).signature),
            "d2cc4a9787c455866f63d9d976792d3e604e58574f3db74470c7f69e9b0034bd"
            "06df85714fca1cbf4957ec2b313269a13b0248264d41c2817eb9f506ed48b308");
}

TEST_F(SessionKnownAnswer, RenewalSignature) {
  EXPECT_EQ(
      encode_hex(migration::log_format_2::sign_renewal(client_key, move_digest, {}).signature),
      "103be5a48baedeecf155b5932f25ef70893f7cbfd42865c61e4c3e1147cdb91e"
      "5cf8241b2cac63262bdc4d329d0b21d18981ad97b6bacb83b95c6b8b23c57a0d");
}

TEST_F(SessionKnownAnswer, AcknowledgmentMac) {
  const crypto::PublicKey replica_key = crypto::PrivateKey(kSecondSecret).get_public_key();
  const crypto::MacKey key = derive_mac_key(client_key, replica_key, kClusterId).value();
  EXPECT_EQ(encode_hex(key.compute_mac(make_mac_input({1, 2, move_digest}, WallTime(Duration(3))))),
            "3a0ff11c5737247d7d1b34c5bf1772c3");
}

}  // namespace
}  // namespace fenceline::session
