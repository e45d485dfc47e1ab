#include <sys/socket.h>

#include "host_fixture.h"
#include "net/framing.h"

namespace fenceline::net {
namespace {

using testing::ElementsAre;

Bytes seal_datagram(DatagramCipher& cipher, const Bytes& payload) {
  Bytes datagram(payload.size() + kDatagramOverheadBytes);
  cipher.seal_datagram(payload, datagram);
  return datagram;
}

class DatagramCipherTest : public testing::Test {
 protected:
  bool is_accepted(Bytes datagram) { return receiver.open_datagram(datagram).has_value(); }

  DatagramCipher sender{{}, crypto::Secret{1}, crypto::Secret{2}};
  DatagramCipher receiver{{}, crypto::Secret{2}, crypto::Secret{1}};
};

TEST_F(DatagramCipherTest, AcceptsReorderedDatagramsOnceWithinTheWindow) {
  std::vector<Bytes> datagrams;
  while (datagrams.size() <= DatagramCipher::kReplayWindowSize) {
    datagrams.push_back(seal_datagram(sender, {7}));
  }
  for (size_t index = datagrams.size() - 1; index > 0; --index) {
    EXPECT_TRUE(is_accepted(datagrams[index]));
    EXPECT_FALSE(is_accepted(datagrams[index]));
  }
  EXPECT_FALSE(is_accepted(datagrams[0]));
}

TEST_F(DatagramCipherTest, AlteredTruncatedAndReflectedDatagramsChangeNothing) {
  const Bytes datagram = seal_datagram(sender, {7});
  for (size_t bit_index = 0; bit_index < 8 * datagram.size(); ++bit_index) {
    Bytes altered = datagram;
    altered[bit_index / 8] ^= 1U << bit_index % 8;
    EXPECT_FALSE(is_accepted(altered));
    EXPECT_FALSE(is_accepted(copy_bytes(ByteView(datagram).first(bit_index / 8))));
  }
  EXPECT_FALSE(is_accepted(seal_datagram(receiver, {7})));
  EXPECT_TRUE(is_accepted(datagram));
}

TEST_F(DatagramCipherTest, KeyUpdatesSurviveLossAndNeverRepeatAKeystream) {
  std::set<Bytes> ciphertexts;
  const TrafficKey first_key(crypto::Secret{1});
  for (uint64_t sequence = 0; sequence < 2 * DatagramCipher::kDatagramsPerKey + 2000; ++sequence) {
    const Bytes datagram = seal_datagram(sender, Bytes(16));
    if (sequence % 1024 == 5) {
      const ByteView header = ByteView(datagram).first(DatagramHeader::kEncodedBytes);
      const ByteView body = ByteView(datagram).subspan(header.size());
      Bytes plaintext(body.size());
      ASSERT_TRUE(is_accepted(datagram));
      ASSERT_TRUE(ciphertexts.insert(copy_bytes(body.first(16))).second);
      ASSERT_EQ(first_key.decrypt(sequence, header, body, plaintext),
                sequence < DatagramCipher::kDatagramsPerKey);
    }
  }
}

// A client link whose stream and datagrams the test writes itself.
class DatagramPortTest : public HostTest {
 protected:
  void SetUp() override {
    start_server({.link_class = LinkClass::kClient, .io_threads = {.thread_count = 3}});
    // The first links occupy the other threads.
    while (dialed.size() < 3) {
      dialed.push_back(
          dial_stream(
              {server->address, server->key.get_public_key(), LinkClass::kClient,
               std::make_shared<TlsIdentity>(crypto::PrivateKey::generate(), config::ClusterId{})})
              .value());
    }
    ASSERT_EQ(dialed.back().datagram_route.value().socket_index, 2);
    cipher = std::make_unique<DatagramCipher>(make_datagram_cipher(
        *dialed.back().stream, TlsRole::kClient, dialed.back().datagram_route.value()));
    socket = connect_datagram_socket(dialed.back().stream->get_descriptor()).value();
  }

  virtual void start_server(ListenOptions options) { server->listen(std::move(options)); }
  static Bytes make_frame(uint8_t value) { return wire::encode(Bytes{value}); }
  void send_datagram(const Bytes& datagram) const {
    ::send(socket.get(), datagram.data(), datagram.size(), 0);
  }
  void send_reply(uint8_t value) const {
    server->host.allocate_unreliable_frame(server->opened_links.back(), 1)[0] = value;
    server->host.request_poll();
  }
  Bytes receive_payload() {
    Bytes datagram(kMaxDatagramBytes);
    ssize_t size = 0;
    EXPECT_TRUE(run_until(
        [&] { return (size = ::recv(socket.get(), datagram.data(), datagram.size(), 0)) > 0; }));
    return copy_bytes(cipher->open_datagram(MutableByteView(datagram).first(size)).value());
  }

  std::unique_ptr<RecordingNode> server = create_node();
  std::vector<AuthenticatedStream> dialed;
  std::unique_ptr<DatagramCipher> cipher;
  FileDescriptor socket;
};

TEST_F(DatagramPortTest, AnswersProbesAndRepliesAsThePeerLastSent) {
  send_datagram(seal_datagram(*cipher, {}));
  EXPECT_EQ(receive_payload(), Bytes());
  send_datagram(seal_datagram(*cipher, make_frame(10)));
  ASSERT_TRUE(run_until([&] { return server->frames.size() == 1; }));
  send_reply(11);
  EXPECT_EQ(receive_payload(), make_frame(11));

  TlsStream& stream = *dialed.back().stream;
  stream.send(make_frame(12));
  ASSERT_TRUE(run_until([&] { return server->frames.size() == 2; }));
  send_reply(13);
  EXPECT_TRUE(run_until([&] {
    return stream.receive([](ByteView input) {
      EXPECT_EQ(copy_bytes(input), make_frame(13));
      return input.size();
    });
  }));
}

// The parameter is the address of all interfaces. The route back to the client has the source
// address 127.0.0.1, but the client has dialed another.
class WildcardDatagramPortTest : public DatagramPortTest,
                                 public testing::WithParamInterface<const char*> {
  void start_server(ListenOptions options) override {
    options.address = {GetParam(), allocate_port()};
    server->address = {"127.0.0.2", server->host.listen(options).value()};
  }
};

TEST_P(WildcardDatagramPortTest, RepliesFromTheDialedAddress) {
  send_datagram(seal_datagram(*cipher, {}));
  EXPECT_EQ(receive_payload(), Bytes());
}

INSTANTIATE_TEST_SUITE_P(Families, WildcardDatagramPortTest, testing::Values("0.0.0.0", "::"));

TEST_F(DatagramPortTest, IgnoresReplaysJunkAndOtherHosts) {
  const FileDescriptor other_socket(::socket(AF_INET, SOCK_DGRAM, 0));
  const SocketAddress other_host = parse_address({"127.0.0.2", 0}).value();
  const SocketAddress destination = parse_address(server->address).value();
  ASSERT_EQ(::bind(other_socket.get(), other_host.get(), other_host.size), 0);
  const Bytes spoofed = seal_datagram(*cipher, make_frame(9));
  ASSERT_GT(::sendto(other_socket.get(), spoofed.data(), spoofed.size(), 0, destination.get(),
                     destination.size),
            0);

  const Bytes datagram = seal_datagram(*cipher, make_frame(10));
  for (const Bytes& sent :
       {datagram, datagram, Bytes(), Bytes(2000, 2), seal_datagram(*cipher, Bytes(9, 255)),
        seal_datagram(*cipher, make_frame(11))}) {
    send_datagram(sent);
  }
  ASSERT_TRUE(run_until([&] { return server->frames.size() >= 2; }));
  EXPECT_THAT(server->frames, ElementsAre(Bytes{10}, Bytes{11}));
  EXPECT_TRUE(server->closed_links.empty());
}

TEST_F(DatagramPortTest, DialledPathIsUsableOnlyWhileDatagramsAreAnswered) {
  struct IgnoringObserver : DatagramObserver {
    void on_datagram(ByteView /*frames*/) override {}
  } observer;
  DialedDatagramPath path(*loop, *dialed[0].stream, dialed[0].datagram_route.value(), observer);
  EXPECT_FALSE(path.poll_usability());
  ASSERT_TRUE(run_until([&] { return path.poll_usability(); }));
  path.send_datagram(make_frame(10));
  ASSERT_TRUE(run_until([&] { return !server->frames.empty(); }));

  server.reset();
  EXPECT_TRUE(run_until([&] {
    path.send_datagram(make_frame(11));
    return !path.poll_usability();
  }));
}

}  // namespace
}  // namespace fenceline::net
