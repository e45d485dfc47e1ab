#include "net/datagram_port.h"

namespace fenceline::net {

// It answers the way in which the peer last sent, so the answer to a resent request cannot be lost.
class DatagramPort::AcceptedPath final : public DatagramPath {
 public:
  AcceptedPath(DatagramPort& port, wire::LinkId link, const TlsStream& stream,
               DatagramObserver& observer)
      : port_(port),
        observer_(observer),
        cipher_(make_datagram_cipher(stream, TlsRole::kServer, port.get_route(link))),
        peer_address_(get_peer_address(stream.get_descriptor())),
        source_(select_datagram_source(port.socket_.get(), stream.get_descriptor())),
        link_(link) {
    port_.paths_.emplace(link_, this);
  }
  ~AcceptedPath() override { port_.paths_.erase(link_); }

  bool poll_usability() override { return is_usable_; }
  void record_stream_frame() override { is_usable_ = false; }
  void send_datagram(ByteView frames) override {
    cipher_.seal_datagram(frames, port_.queue_datagram(source_, peer_address_,
                                                       frames.size() + kDatagramOverheadBytes));
  }

  void receive_datagram(const SocketAddress& source, MutableByteView datagram) {
    if (!source.has_host_of(peer_address_)) {
      return;
    }
    const std::optional<ByteView> frames = cipher_.open_datagram(datagram);
    if (!frames) {
      return;
    }
    // A NAT can change the port.
    peer_address_.set_port(source.get_port());
    if (frames->empty()) {
      send_datagram({});
    } else {
      is_usable_ = true;
      observer_.on_datagram(*frames);
    }
  }

 private:
  DatagramPort& port_;
  DatagramObserver& observer_;
  bool is_usable_ = false;
  DatagramCipher cipher_;
  SocketAddress peer_address_;
  DatagramSource source_;
  wire::LinkId link_;
};

DatagramPort::Batch::Batch() {
  for (size_t index = 0; index < kCapacity; ++index) {
    vectors[index] = {buffers[index].data(), kMaxDatagramBytes};
    headers[index].msg_hdr = {.msg_name = &addresses[index].storage,
                              .msg_namelen = sizeof(sockaddr_storage),
                              .msg_iov = &vectors[index],
                              .msg_iovlen = 1};
  }
}

DatagramPort::DatagramPort(EventLoop& loop, FileDescriptor socket, uint8_t socket_index)
    : socket_(std::move(socket)),
      socket_index_(socket_index),
      watch_(loop, socket_.get(), [this](uint32_t /*events*/) { receive_datagrams(); }) {
  set_reading(true);
}

void DatagramPort::set_reading(bool is_enabled) {
  // If this fails, no probe is answered, and the streams carry everything.
  std::ignore = watch_.set_events(is_enabled ? uint32_t{EPOLLIN} : 0);
}

std::unique_ptr<DatagramPath> DatagramPort::create_path(wire::LinkId link, const TlsStream& stream,
                                                        DatagramObserver& observer) {
  return std::make_unique<AcceptedPath>(*this, link, stream, observer);
}

void DatagramPort::flush_datagrams() {
  for (size_t index = 0; index < outgoing_count_;) {
    const int sent_count =
        ::sendmmsg(socket_.get(), &outgoing_.headers[index], outgoing_count_ - index, 0);
    index += std::max(sent_count, 1);
  }
  outgoing_count_ = 0;
}

// All source addresses of a socket have one size, so `msg_namelen` needs no reset.
void DatagramPort::receive_datagrams() {
  const int count =
      ::recvmmsg(socket_.get(), incoming_.headers.data(), Batch::kCapacity, 0, nullptr);
  receive_delay_.store(count == Batch::kCapacity && is_readable(socket_.get())
                           ? get_last_datagram_age(socket_.get())
                           : Duration::zero(),
                       std::memory_order_relaxed);
  for (int index = 0; index < count; ++index) {
    const MutableByteView datagram =
        MutableByteView(incoming_.buffers[index]).first(incoming_.headers[index].msg_len);
    DatagramRoute route;
    if (!wire::Reader(datagram).read(route)) {
      continue;
    }
    if (const auto path = paths_.find(route.link); path != paths_.end()) {
      path->second->receive_datagram(incoming_.addresses[index], datagram);
    }
  }
  flush_datagrams();
}

MutableByteView DatagramPort::queue_datagram(const DatagramSource& source,
                                             const SocketAddress& destination, size_t size) {
  if (outgoing_count_ == Batch::kCapacity) {
    flush_datagrams();
  }
  const size_t index = outgoing_count_++;
  std::memcpy(&outgoing_.addresses[index].storage, &destination.storage, destination.size);
  outgoing_.headers[index].msg_hdr.msg_namelen = destination.size;
  outgoing_.headers[index].msg_hdr.msg_controllen = source.size;
  if (source.size > 0) {
    outgoing_sources_[index] = source;
    outgoing_.headers[index].msg_hdr.msg_control = outgoing_sources_[index].control.data();
  }
  outgoing_.vectors[index].iov_len = size;
  return MutableByteView(outgoing_.buffers[index]).first(size);
}

}  // namespace fenceline::net
