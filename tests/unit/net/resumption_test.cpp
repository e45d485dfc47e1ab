#include "net/resumption.h"

#include <openssl/ssl.h>

#include "crypto/text_encoding.h"
#include "host_fixture.h"

namespace fenceline::net {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class ResumptionTest : public HostTest {
 protected:
  ResumptionTest() { server->listen({.link_class = LinkClass::kClient}); }

  Result<AuthenticatedStream> dial_server() {
    return dial_stream(
        {server->address, server_key.get_public_key(), LinkClass::kClient, identity});
  }
  bool connect_and_check_resumed() {
    return find_resumed_peer_key(dial_server().value().stream->get_session()).has_value();
  }
  void restart_server(const crypto::PrivateKey& key, const HostOptions& options = {},
                      LinkClass link_class = LinkClass::kClient) {
    server = create_node(options, key);
    server->listen({.link_class = link_class, .handshake_thread_count = 3});
  }

  crypto::PrivateKey server_key = crypto::PrivateKey::generate();
  crypto::PrivateKey client_key = crypto::PrivateKey::generate();
  std::unique_ptr<RecordingNode> server = create_node({}, server_key);
  std::shared_ptr<TlsIdentity> identity =
      std::make_shared<TlsIdentity>(client_key, config::ClusterId{});
};

TEST_F(ResumptionTest, LaterLinksProveBothKeysWithoutCertificatesEvenAfterARestart) {
  EXPECT_FALSE(connect_and_check_resumed());
  restart_server(server_key);
  for (int link_count = 0; link_count < 8; ++link_count) {
    server->identified_key = {};
    const AuthenticatedStream result = dial_server().value();
    EXPECT_EQ(SSL_get0_peer_certificate(&result.stream->get_session()), nullptr);
    EXPECT_EQ(result.peer_key, server_key.get_public_key());
    EXPECT_EQ(server->identified_key, client_key.get_public_key());
  }
}

TEST_F(ResumptionTest, ResumedLinkHasAnEphemeralKeyExchange) {
  ASSERT_TRUE(dial_server());
  const AuthenticatedStream result = dial_server().value();
  // The macro takes a mutable session, and does not change it.
  auto* session = const_cast<SSL*>(&result.stream->get_session());
  ASSERT_EQ(SSL_session_reused(session), 1);
  EVP_PKEY* key = nullptr;
  ASSERT_EQ(SSL_get_peer_tmp_key(session, &key), 1);
  EXPECT_EQ(EVP_PKEY_get_base_id(OpenSslPointer<EVP_PKEY>(key).get()), EVP_PKEY_X25519);
}

TEST_F(ResumptionTest, RevokedKeyIsRefusedDespiteItsTicket) {
  ASSERT_TRUE(dial_server());
  ASSERT_TRUE(connect_and_check_resumed());
  server->peer_identity.reset();
  EXPECT_THAT(dial_server().error().message, HasSubstr("unknown or revoked"));
}

TEST_F(ResumptionTest, TicketIsVoidUnderAnotherServerKeyOrCluster) {
  ASSERT_TRUE(dial_server());
  restart_server(crypto::PrivateKey::generate());
  const AuthenticatedStream result = dial_server().value();
  EXPECT_EQ(result.stream, nullptr);
  EXPECT_EQ(result.peer_key, server->key.get_public_key());

  restart_server(server_key, {.cluster_id = {1}});
  EXPECT_THAT(dial_server().error().message, HasSubstr("another cluster"));
}

// tests/unit/crypto/compute_known_answers.py computes the ticket.
TEST_F(ResumptionTest, KnownAnswerTicketIsAccepted) {
  Bytes ticket(sizeof(Ticket));
  ASSERT_TRUE(
      crypto::decode_hex("090a00000000000000000000000000006df23252bc804fdcaa84c46d02b443ab"
                         "542af987868940dfd2df0cea06b1c01a6f9820bb57ff0eb3008ab5ea9f118575"
                         "d6b1eee50f4d21d6c6003ab23ad3e803efe050c4c64266c93121ef8d1009f690",
                         ticket));
  server_key = crypto::PrivateKey(crypto::Secret{1, 2, 3});
  restart_server(server_key);
  identity->get_ticket_store().store_ticket(server_key.get_public_key(),
                                            wire::decode<Ticket>(ticket).value());
  EXPECT_TRUE(connect_and_check_resumed());
  EXPECT_EQ(server->identified_key, crypto::PrivateKey(crypto::Secret{4, 5, 6}).get_public_key());
}

TEST_F(ResumptionTest, NodePortRequiresCertificates) {
  ASSERT_TRUE(dial_server());
  restart_server(server_key, {}, LinkClass::kNode);
  EXPECT_FALSE(connect_and_check_resumed());
}

TEST_F(ResumptionTest, TicketNameWithoutItsSecretGetsNoLink) {
  const TicketIssuer issuer(server_key, {});
  Ticket ticket = issuer.issue_ticket(client_key.get_public_key());
  // Another ticket for the same key, as a thief of that key could obtain.
  ticket.secret = issuer.issue_ticket(client_key.get_public_key()).secret;
  identity->get_ticket_store().store_ticket(server_key.get_public_key(), ticket);
  EXPECT_FALSE(dial_server());
  EXPECT_THAT(server->opened_links, IsEmpty());
}

}  // namespace
}  // namespace fenceline::net
