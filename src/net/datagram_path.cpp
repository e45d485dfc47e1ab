#include "net/datagram_path.h"

#include <sys/socket.h>

#include "net/socket.h"

namespace fenceline::net {

DatagramCipher make_datagram_cipher(const TlsStream& stream, TlsRole role, DatagramRoute route) {
  const DatagramSecrets& secrets = stream.get_datagram_secrets();
  return role == TlsRole::kClient ? DatagramCipher(route, secrets.client, secrets.server)
                                  : DatagramCipher(route, secrets.server, secrets.client);
}

void receive_payloads(int socket, const ProcessToken& process, DatagramCipher& cipher,
                      MutableByteView buffer, int max_batch_count,
                      absl::FunctionRef<void(ByteView)> handle_payload) {
  const size_t capacity = buffer.size() / kReceiveBatchSize;
  std::array<iovec, kReceiveBatchSize> vectors;
  std::array<mmsghdr, kReceiveBatchSize> headers;
  for (int index = 0; index < kReceiveBatchSize; ++index) {
    vectors[index] = {&buffer[index * capacity], capacity};
    headers[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
  }
  int count = kReceiveBatchSize;
  for (int batch_index = 0;
       count == kReceiveBatchSize && batch_index < max_batch_count && !process.is_inherited();
       ++batch_index) {
    count = ::recvmmsg(socket, headers.data(), kReceiveBatchSize, 0, nullptr);
    for (int index = 0; index < count; ++index) {
      const MutableByteView datagram = buffer.subspan(index * capacity, headers[index].msg_len);
      if (const std::optional<ByteView> payload = cipher.open_datagram(datagram)) {
        handle_payload(*payload);
      }
    }
  }
}

DialedDatagramPath::Channel::Channel(DialedDatagramPath& path, FileDescriptor connected_socket)
    : socket(std::move(connected_socket)),
      cipher(make_datagram_cipher(path.stream_, TlsRole::kClient, path.route_)),
      watch(path.loop_, socket.get(), [&path](uint32_t /*events*/) { path.receive_datagrams(); }) {}

bool DialedDatagramPath::poll_usability() {
  const TimePoint now = loop_.get_time();
  if (now < answer_deadline_) {
    return true;
  }
  if (now >= next_probe_time_) {
    const Duration delay =
        channel_ ? Duration::zero()
                 : kOpeningDelay + kOpeningDelay * (stream_.get_descriptor() % 61) / 61;
    probe_timer_.set_deadline(now + delay);
    next_probe_time_ = now + delay + kAnswerTimeout;
  }
  return false;
}

// Without a descriptor to spare, the link simply has no datagrams.
void DialedDatagramPath::send_probe() {
  if (!channel_) {
    Result<FileDescriptor> socket = connect_datagram_socket(stream_.get_descriptor());
    if (!socket) {
      return;
    }
    channel_ = std::make_unique<Channel>(*this, std::move(*socket));
  }
  if (channel_->watch.set_events(EPOLLIN)) {
    send_datagram({});
  }
}

void DialedDatagramPath::send_datagram(ByteView frames) {
  // A forked child would repeat its parent's sequence numbers.
  if (loop_.is_inherited()) {
    return;
  }
  std::array<uint8_t, kMaxDatagramBytes> buffer;
  const MutableByteView datagram =
      MutableByteView(buffer).first(frames.size() + kDatagramOverheadBytes);
  channel_->cipher.seal_datagram(frames, datagram);
  ::send(channel_->socket.get(), datagram.data(), datagram.size(), 0);
  answer_deadline_ = std::min(answer_deadline_, loop_.get_time() + kAnswerTimeout);
}

FileDescriptor DialedDatagramPath::release_socket() {
  if (!channel_) {
    return {};
  }
  channel_->watch.clear_events();
  return std::move(channel_->socket);
}

// A busy client gets many datagrams in each round, so this empties the socket.
void DialedDatagramPath::receive_datagrams() {
  constexpr int kMaxBatchCount = 64;
  std::array<uint8_t, kReceiveBatchSize * kMaxDatagramBytes> buffer;
  receive_payloads(channel_->socket.get(), process_, channel_->cipher, buffer, kMaxBatchCount,
                   [this](ByteView frames) {
                     answer_deadline_ = kNoDeadline;
                     observer_.on_datagram(frames);
                   });
}

}  // namespace fenceline::net
