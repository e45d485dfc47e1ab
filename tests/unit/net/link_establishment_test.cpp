#include <openssl/ssl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "host_fixture.h"
#include "net/system_limits.h"
#include "wire/key_refusal.h"

namespace fenceline::net {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class LinkEstablishmentTest : public HostTest {
 protected:
  LinkEstablishmentTest() { server->listen(); }

  void expect_connect_error(ErrorCode expected_code, const std::string& expected_text) {
    ASSERT_TRUE(run_until([&] { return !client->errors.empty(); }));
    EXPECT_EQ(client->errors[0].code, expected_code);
    EXPECT_THAT(client->errors[0].message, HasSubstr(expected_text));
    EXPECT_THAT(client->opened_links, IsEmpty());
  }

  [[nodiscard]] bool has_server_refused() const {
    return server->host.collect_metrics().get_value("refused_connections_total") > 0;
  }

  std::unique_ptr<RecordingNode> server = create_node();
  std::unique_ptr<RecordingNode> client = create_node();
};

TEST_F(LinkEstablishmentTest, ServerLearnsTheKeyOfTheClient) {
  client->connect_to(*server);
  ASSERT_TRUE(run_until([&] { return client->opened_links.size() == 1; }));
  EXPECT_EQ(server->opened_links.size(), 1U);
  EXPECT_EQ(server->identified_key, client->key.get_public_key());
}

TEST_F(LinkEstablishmentTest, UnknownKeyGetsNoLink) {
  server->peer_identity.reset();
  client->connect_to(*server);
  expect_connect_error(ErrorCode::kUnauthorized, "unknown or revoked");
  EXPECT_THAT(server->opened_links, IsEmpty());
  EXPECT_TRUE(has_server_refused());
}

TEST_F(LinkEstablishmentTest, UnknownClientKeyWaitsForARegistryBarrier) {
  server->listen({.link_class = LinkClass::kClient});
  server->peer_identity.reset();
  server->passed_barrier_count = 0;
  client = create_node({.outgoing_link_class = LinkClass::kClient});
  client->connect_to(*server);
  ASSERT_TRUE(run_until([&] { return server->started_barrier_count == 2; }));

  server->peer_identity = to_principal(ClientId{7});
  server->passed_barrier_count = 2;
  server->host.request_poll();
  ASSERT_TRUE(run_until([&] { return !client->opened_links.empty(); }));
  EXPECT_EQ(std::ranges::count_if(client->errors, wire::is_key_refusal), 0);
}

TEST_F(LinkEstablishmentTest, ClientIsRefusedAtTheNodePort) {
  server->peer_identity = to_principal(ClientId{7});
  client->connect_to(*server);
  expect_connect_error(ErrorCode::kUnauthorized, "refused");
}

TEST_F(LinkEstablishmentTest, ServerMustProveThePinnedKey) {
  client->host.connect(kServerPrincipal, server->address, client->key.get_public_key());
  expect_connect_error(ErrorCode::kUnauthorized, "key differs");
}

TEST_F(LinkEstablishmentTest, WrongClusterIsNamed) {
  client = create_node({.cluster_id = {1}});
  client->connect_to(*server);
  expect_connect_error(ErrorCode::kUnauthorized, "another cluster");
  ASSERT_TRUE(run_until([&] { return has_server_refused(); }));
  EXPECT_THAT(server->opened_links, IsEmpty());
}

TEST_F(LinkEstablishmentTest, PeerOfVersion1IsToldToRunTheSameRelease) {
  const Result<AuthenticatedStream> result = dial_stream(*server, 1);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("fenceline/1; run the same Fenceline release"));
}

TEST_F(LinkEstablishmentTest, WrongVersionIsNamed) {
  const Result<AuthenticatedStream> result = dial_stream(*server, wire::kCurrentFormat + 1);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("protocol version"));
}

struct ExtendedMessage {
  static constexpr wire::MessageType kType = 200;
  uint8_t base_field = 0;
  uint8_t later_field = 0;
  FENCELINE_FIELDS(base_field, since<8>(later_field))
};

TEST_F(LinkEstablishmentTest, LinkUsesTheHighestFormatOfBothSides) {
  struct Case {
    wire::LinkFormats dialer_formats;
    wire::LinkFormats listener_formats;
    FormatLevel expected_format;
  };
  for (const Case& formats : {Case{{7, 7}, {7, 8}, 7}, Case{{7, 8}, {7, 7}, 7},
                              Case{{7, 8}, {7, 8}, 8}, Case{{8, 9}, {7, 8}, 8}}) {
    const auto listener = create_node({.link_formats = formats.listener_formats});
    const auto sender = create_node({.link_formats = formats.dialer_formats});
    listener->listen();
    sender->connect_to(*listener);
    ASSERT_TRUE(run_until([&] { return !sender->opened_links.empty(); }));
    sender->host.send(sender->opened_links.back(), ExtendedMessage{1, 2});
    sender->host.request_poll();
    ASSERT_TRUE(run_until([&] { return !listener->frames.empty(); }));
    EXPECT_EQ(listener->host.get_link_format(listener->opened_links.back()),
              formats.expected_format);
    EXPECT_EQ(listener->frames.back(),
              (formats.expected_format == 7 ? Bytes{200, 1} : Bytes{200, 1, 2}));
  }
}

TEST_F(LinkEstablishmentTest, ReleasesWithoutACommonFormatGetNoLink) {
  const auto later_node = create_node({.link_formats = {8, 9}});
  const auto listener = create_node({.link_formats = {7, 7}});
  listener->listen();
  later_node->connect_to(*listener);
  ASSERT_TRUE(run_until([&] { return !later_node->errors.empty(); }));
  EXPECT_TRUE(is_format_mismatch(later_node->errors.back()));
  EXPECT_THAT(later_node->errors.back().message, HasSubstr("fenceline/8 to fenceline/9"));
  EXPECT_THAT(listener->opened_links, IsEmpty());
}

TEST_F(LinkEstablishmentTest, PeerWithoutCertificateGetsNoLink) {
  TlsIdentity identity(client->key, {});
  OpenSslPointer<SSL> session = identity.create_session(TlsRole::kClient);
  SSL_certs_clear(session.get());
  TlsStream stream(start_connect(server->address, LinkClass::kNode).value(), std::move(session));
  ASSERT_TRUE(run_until([&] {
    stream.send_backlog();
    return stream.advance_handshake();
  }));
  ASSERT_TRUE(run_until([&] { return has_server_refused(); }));
  EXPECT_THAT(server->opened_links, IsEmpty());
}

TEST_F(LinkEstablishmentTest, PlaintextPeerIsRefused) {
  const FileDescriptor socket = start_connect(server->address, LinkClass::kNode).value();
  const std::string_view request = "GET / HTTP/1.0\r\n\r\n";
  ASSERT_TRUE(
      run_until([&] { return ::send(socket.get(), request.data(), request.size(), 0) > 0; }));
  ASSERT_TRUE(run_until([&] { return has_server_refused(); }));
  EXPECT_THAT(server->opened_links, IsEmpty());
}

TEST_F(LinkEstablishmentTest, SilentConnectionsLockNobodyOut) {
  ASSERT_TRUE(raise_descriptor_limit(2048));
  std::vector<FileDescriptor> sockets(600);
  for (FileDescriptor& socket : sockets) {
    socket = start_connect(server->address, LinkClass::kNode).value();
  }
  client->connect_to(*server);
  ASSERT_TRUE(run_until([&] { return !client->opened_links.empty(); }));
  EXPECT_TRUE(has_server_refused());
}

TEST_F(LinkEstablishmentTest, SilentServerTimesOut) {
  const FileDescriptor listener = open_listener({kLoopbackHost, 0}, LinkClass::kNode).value();
  client->host.connect(kServerPrincipal, {kLoopbackHost, get_local_port(listener.get())}, {});
  expect_connect_error(ErrorCode::kTimeout, "timed out");
}

TEST_F(LinkEstablishmentTest, BusyPortIsNamed) {
  const Result<uint16_t> port = client->host.listen({.address = server->address});
  ASSERT_FALSE(port);
  EXPECT_THAT(port.error().message, HasSubstr("stop the process that uses the port"));
}

TEST_F(LinkEstablishmentTest, DescriptorLimitIsNamedAndRecoveredFrom) {
  // UndefinedBehaviorSanitizer needs descriptors the first time that it checks a type.
  server->peer_identity.reset();
  client->connect_to(*server);
  ASSERT_TRUE(run_until([&] { return client->errors.size() == 2; }));
  rlimit original_limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit low_limit{3, original_limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  EXPECT_TRUE(run_until([&] { return client->errors.back().code == ErrorCode::kSystem; }));
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  EXPECT_THAT(client->errors.back().message, HasSubstr("ulimit -n"));
  server->peer_identity = kPeerPrincipal;
  EXPECT_TRUE(run_until([&] { return !client->opened_links.empty(); }));
}

TEST_F(LinkEstablishmentTest, RestartedServerIsRedialled) {
  client->connect_to(*server);
  ASSERT_TRUE(run_until([&] { return client->opened_links.size() == 1; }));
  const wire::Address address = server->address;
  server = create_node({}, server->key);
  ASSERT_TRUE(run_until([&] { return !client->errors.empty(); }));
  EXPECT_EQ(client->errors[0].code, ErrorCode::kUnavailable);
  EXPECT_EQ(client->closed_links, client->opened_links);
  server->listen({.address = address});
  ASSERT_TRUE(run_until([&] { return client->opened_links.size() == 2; }));
  EXPECT_NE(client->opened_links[0], client->opened_links[1]);
}

TEST_F(LinkEstablishmentTest, OnlyAnotherAddressOrKeyReplacesALink) {
  client->connect_to(*server);
  ASSERT_TRUE(run_until([&] { return client->opened_links.size() == 1; }));
  client->connect_to(*server);
  EXPECT_EQ(client->get_close_count(CloseCause::kLocal), 0U);
  const std::unique_ptr<RecordingNode> replacement = create_node();
  replacement->listen();
  client->connect_to(*replacement);
  ASSERT_TRUE(run_until(
      [&] { return client->opened_links.size() == 2 && server->closed_links.size() == 1; }));
  EXPECT_EQ(replacement->opened_links.size(), 1U);
}

TEST_F(LinkEstablishmentTest, HostCanBeDestroyedWhileItDials) {
  for (int count = 0; count < 20; ++count) {
    create_node()->connect_to(*server);
  }
  client->connect_to(*server);
  EXPECT_TRUE(run_until([&] {
    return client->opened_links.size() == 1 &&
           server->opened_links.size() == server->closed_links.size() + 1;
  }));
}

}  // namespace
}  // namespace fenceline::net
