#include "net/record_layer.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <gtest/gtest.h>

#include "net/tls_stream.h"

namespace fenceline::net {
namespace {

constexpr crypto::Secret kPeerSecret{1};
constexpr crypto::Secret kOwnSecret{2};

// A TlsStream in the role of the parameter, whose peer is OpenSSL's own record layer.
class OpenSslPeerTest : public testing::TestWithParam<TlsRole> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(initialize_tls());
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    stream = std::make_unique<TlsStream>(FileDescriptor(sockets[0]),
                                         identity.create_session(GetParam()));
    peer_socket = FileDescriptor(sockets[1]);
    peer = identity.create_session(GetParam() == TlsRole::kClient ? TlsRole::kServer
                                                                  : TlsRole::kClient);
    SSL_set_fd(peer.get(), peer_socket.get());
    while (!stream->advance_handshake()) {
      ASSERT_FALSE(stream->get_failure());
      SSL_do_handshake(peer.get());
    }
    ASSERT_EQ(SSL_do_handshake(peer.get()), 1);
  }

  Bytes send_to_peer(const Bytes& plaintext) const {
    stream->send(plaintext);
    Bytes received(plaintext.size());
    for (size_t offset = 0, size = 0; offset < received.size(); offset += size) {
      if (SSL_read_ex(peer.get(), &received[offset], received.size() - offset, &size) != 1) {
        return {};
      }
    }
    return received;
  }
  Bytes receive_from_peer(const Bytes& plaintext) const {
    SSL_write(peer.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    Bytes received;
    const auto append_input = [&](ByteView input) {
      append_bytes(received, input);
      return input.size();
    };
    while (stream->receive(append_input)) {
    }
    return received;
  }

  TlsIdentity identity{crypto::PrivateKey(kOwnSecret), {}};
  std::unique_ptr<TlsStream> stream;
  FileDescriptor peer_socket;
  OpenSslPointer<SSL> peer;
};

TEST_P(OpenSslPeerTest, ExchangesPaddedRecordsOfAllSizesThroughThePeersKeyUpdates) {
  SSL_set_block_padding(peer.get(), 100);
  for (const int update : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    for (const size_t size : {1, 15, 16, 17, 16383, 16384, 16385, 70000}) {
      Bytes plaintext(size);
      crypto::fill_random(MutableByteView(plaintext).first(size / 2));
      ASSERT_EQ(send_to_peer(plaintext), plaintext);
      ASSERT_EQ(receive_from_peer(plaintext), plaintext);
      ASSERT_EQ(SSL_key_update(peer.get(), update), 1);
    }
  }
}

TEST_P(OpenSslPeerTest, UpdatesItsKeyAtTheLimitAndOnRequest) {
  int update_count = 0;
  SSL_set_msg_callback_arg(peer.get(), &update_count);
  SSL_set_msg_callback(peer.get(), [](int is_sent, int /*version*/, int type, const void* /*data*/,
                                      size_t /*size*/, SSL* /*session*/, void* count) {
    *static_cast<int*>(count) += is_sent == 0 && type == SSL3_RT_HANDSHAKE ? 1 : 0;
  });
  const Bytes plaintext(64 * kKiB, 7);
  for (size_t size = 0; size <= RecordLayer::kMaxBytesPerKey; size += plaintext.size()) {
    ASSERT_TRUE(send_to_peer(plaintext) == plaintext);
  }
  EXPECT_EQ(update_count, 1);
  SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
  ASSERT_EQ(receive_from_peer({1}), Bytes{1});
  ASSERT_EQ(send_to_peer({2}), Bytes{2});
  EXPECT_EQ(update_count, 2);
}

TEST_P(OpenSslPeerTest, CloseNotifyEndsTheLink) {
  SSL_shutdown(peer.get());
  EXPECT_EQ(receive_from_peer({}), Bytes());
  EXPECT_EQ(stream->get_failure(), CloseCause::kPeer);
  EXPECT_EQ(SSL_shutdown(peer.get()), 1);
}

INSTANTIATE_TEST_SUITE_P(Roles, OpenSslPeerTest,
                         testing::Values(TlsRole::kClient, TlsRole::kServer));

// Seals each element, a content followed by its type and padding, as one record of the peer.
Bytes seal_inner_plaintexts(const std::vector<Bytes>& inner_plaintexts,
                            const TrafficKey& key = TrafficKey(kPeerSecret)) {
  Bytes records;
  uint64_t sequence = 0;
  for (Bytes message : inner_plaintexts) {
    message.resize(message.size() + crypto::kAeadTagBytes);
    const Bytes header{23, 3, 3, static_cast<uint8_t>(message.size() >> 8U),
                       static_cast<uint8_t>(message.size())};
    key.encrypt(sequence++, header, message);
    append_bytes(records, header);
    append_bytes(records, message);
  }
  return records;
}

RecordLayer::Opened open_records(const Bytes& records) {
  Bytes output(records.size());
  return RecordLayer(kOwnSecret, kPeerSecret).open_records(records, output);
}

TEST(RecordLayerTest, AcceptsEmptyDataAndAFragmentedKeyUpdate) {
  Bytes records = seal_inner_plaintexts({{23}, {24, 0, 22}, {0, 1, 22, 0}, {0, 22}});
  append_bytes(records,
               seal_inner_plaintexts({{9, 0, 23, 0}}, TrafficKey(kPeerSecret).derive_next_key()));
  const RecordLayer::Opened opened = open_records(records);
  EXPECT_EQ(opened.failure, std::nullopt);
  EXPECT_EQ(opened.plaintext_size, 2);
}

TEST(RecordLayerTest, RejectsAuthenticRecordsThatBreakTheProtocol) {
  const std::map<std::string, std::vector<Bytes>> cases{
      {"no content type", {{0, 0}}},
      {"no inner plaintext", {{}}},
      {"unknown content type", {{1, 20}}},
      {"empty handshake record", {{22}}},
      {"session ticket", {{4, 0, 0, 1, 0, 22}}},
      {"invalid request_update", {{24, 0, 0, 1, 2, 22}}},
      {"bytes after a key update", {{24, 0, 0, 1, 0, 24, 22}}},
      {"data inside a key update", {{24, 22}, {9, 23}}},
      {"oversized content", {Bytes(RecordLayer::kMaxContentBytes + 2, 23)}},
      {"oversized record", {Bytes(RecordLayer::kMaxRecordBytes, 23)}}};
  for (const auto& [name, inner_plaintexts] : cases) {
    const RecordLayer::Opened opened = open_records(seal_inner_plaintexts(inner_plaintexts));
    EXPECT_EQ(opened.failure, CloseCause::kInvalidRecord) << name;
    EXPECT_EQ(opened.plaintext_size, 0) << name;
  }
}

TEST(RecordLayerTest, FloodOfKeyUpdatesEndsTheLink) {
  RecordLayer peer(kPeerSecret, kOwnSecret, /*max_bytes_per_key=*/1);
  Bytes records;
  while (records.size() < 64 * kKiB) {
    peer.seal_records(Bytes{9}, records);
  }
  const RecordLayer::Opened opened = open_records(records);
  EXPECT_EQ(opened.failure, CloseCause::kInvalidRecord);
  EXPECT_EQ(opened.plaintext_size, RecordLayer::kMaxKeyUpdatesPerInput + 1);
}

TEST(RecordLayerTest, DeliversNothingFromAnAlteredOrReplayedRecord) {
  const Bytes record = seal_inner_plaintexts({{9, 23}});
  for (size_t index = 0; index < record.size(); ++index) {
    Bytes altered = record;
    altered[index] ^= 1U;
    EXPECT_EQ(open_records(altered).plaintext_size, 0) << index;
  }
  Bytes replayed = record;
  append_bytes(replayed, record);
  EXPECT_EQ(open_records(replayed).plaintext_size, 1);
}

}  // namespace
}  // namespace fenceline::net
