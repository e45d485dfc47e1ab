// The UDP socket of a node link. It has the addresses and ports of the link's TCP connection, so
// the two sides need not agree on anything; behind a proxy or a NAT, nothing arrives.
//
// Thread: the one that serves the link.
#pragma once

#include <absl/functional/function_ref.h>

#include "net/datagram_path.h"
#include "net/ordered_channel.h"

namespace fenceline::net {

class NodeDatagramSocket : Immovable {
 public:
  // Create it once per `stream`, because it holds the nonces. If the system refuses the socket,
  // get_descriptor() is negative and all datagrams are lost.
  NodeDatagramSocket(const TlsStream& stream, TlsRole role);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  void send_datagram(const ChannelHeader& header, ByteView frames);
  // Passes the payloads of some waiting, authentic datagrams to `handle_payload`.
  void receive_datagrams(absl::FunctionRef<void(ByteView)> handle_payload);

 private:
  static constexpr size_t kBufferBytes =
      kDatagramOverheadBytes + ChannelHeader::kEncodedBytes + OrderedChannel::kMaxFrameRunBytes;
  struct Buffers {
    std::array<uint8_t, kBufferBytes> outgoing;
    std::array<uint8_t, kReceiveBatchSize * kBufferBytes> incoming;
  };

  ProcessToken process_;
  FileDescriptor socket_;
  DatagramCipher cipher_;
  std::unique_ptr<Buffers> buffers_ = std::make_unique_for_overwrite<Buffers>();
};

}  // namespace fenceline::net
