// One I/O thread's socket at a listener's UDP port, and the accepting side of its links' datagram
// paths. One system call receives or sends the datagrams of many links.
//
// Invariant: a link takes datagrams only from the host of its TLS stream, so a client cannot direct
// replies at a third party. Thread: the loop's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/datagram_path.h"
#include "net/socket.h"

namespace fenceline::net {

class DatagramPort : Immovable {
 public:
  DatagramPort(EventLoop& loop, FileDescriptor socket, uint8_t socket_index);

  [[nodiscard]] DatagramRoute get_route(wire::LinkId link) const { return {socket_index_, link}; }
  // Call it once per `stream`. The port and `observer` must outlive the path.
  [[nodiscard]] std::unique_ptr<DatagramPath> create_path(wire::LinkId link,
                                                          const TlsStream& stream,
                                                          DatagramObserver& observer);
  // While it is not read, the socket's buffer fills, and then datagrams are lost.
  void set_reading(bool is_enabled);
  // Sends the datagrams that the paths have queued. Those that the socket refuses are lost.
  void flush_datagrams();
  // Thread-safe. How long the last datagram waited in the socket, or 0 if that left it empty.
  [[nodiscard]] Duration get_receive_delay() const { return receive_delay_; }

 private:
  class AcceptedPath;

  struct Batch {
    static constexpr size_t kCapacity = 32;

    Batch();

    std::array<mmsghdr, kCapacity> headers{};
    std::array<iovec, kCapacity> vectors{};
    std::array<SocketAddress, kCapacity> addresses{};
    std::array<std::array<uint8_t, kMaxDatagramBytes>, kCapacity> buffers{};
  };

  void receive_datagrams();
  [[nodiscard]] MutableByteView queue_datagram(const DatagramSource& source,
                                               const SocketAddress& destination, size_t size);

  FileDescriptor socket_;
  uint8_t socket_index_;
  absl::flat_hash_map<wire::LinkId, AcceptedPath*> paths_;
  Batch incoming_;
  Batch outgoing_;
  std::array<DatagramSource, Batch::kCapacity> outgoing_sources_;
  size_t outgoing_count_ = 0;
  DescriptorWatch watch_;
  std::atomic<Duration> receive_delay_{};
};

}  // namespace fenceline::net
