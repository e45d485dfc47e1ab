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
  std::array<iovec, kBatchSize> vectors;
  std::array<mmsghdr, kBatchSize> headers;
  for (size_t index = 0; index < kBatchSize; ++index) {
    vectors[index] = {buffers_->incoming[index].data(), sizeof(Buffer)};
    headers[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
  }
  int count = kBatchSize;
  for (int batch_index = 0;
       count == kBatchSize && batch_index < kMaxBatchCount && !process_.is_inherited();
       ++batch_index) {
    count = ::recvmmsg(socket_.get(), headers.data(), kBatchSize, 0, nullptr);
    for (int index = 0; index < count; ++index) {
      const MutableByteView datagram =
          MutableByteView(buffers_->incoming[index]).first(headers[index].msg_len);
      if (const std::optional<ByteView> payload = cipher_.open_datagram(datagram)) {
        handle_payload(*payload);
      }
    }
  }
}

}  // namespace fenceline::net
