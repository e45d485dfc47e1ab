#include "net/node_datagram_socket.h"

#include <sys/socket.h>

#include "net/socket.h"

namespace fenceline::net {

NodeDatagramSocket::NodeDatagramSocket(const TlsStream& stream, TlsRole role)
    : cipher_(make_datagram_cipher(stream, role, {})) {
  if (Result<FileDescriptor> socket = open_paired_datagram_socket(stream.get_descriptor())) {
    socket_ = std::move(*socket);
  }
}

void NodeDatagramSocket::send_datagram(const ChannelHeader& header, ByteView frames) {
  // A forked child would repeat its parent's nonces.
  if (process_.is_inherited()) {
    return;
  }
  const size_t payload_size = ChannelHeader::kEncodedBytes + frames.size();
  const MutableByteView datagram =
      MutableByteView(buffers_->outgoing).first(kDatagramOverheadBytes + payload_size);
  wire::Writer writer(datagram.subspan(DatagramHeader::kEncodedBytes));
  writer.write(header);
  writer.write_raw(frames);
  cipher_.seal_in_place(datagram);
  ::send(socket_.get(), datagram.data(), datagram.size(), 0);
}

void NodeDatagramSocket::receive_datagrams(absl::FunctionRef<void(ByteView)> handle_payload) {
  // A long round leaves a queue, which the next one must be able to clear.
  constexpr int kMaxBatchCount = 8;
  receive_payloads(socket_.get(), process_, cipher_, buffers_->incoming, kMaxBatchCount,
                   handle_payload);
}

}  // namespace fenceline::net
