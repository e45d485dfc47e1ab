// A link whose socket is served by its owner's event loop.
//
// Thread: the loop's.
#pragma once

#include "net/datagram_port.h"
#include "net/heartbeat_monitor.h"
#include "net/link.h"
#include "net/loop_thread.h"
#include "net/node_datagram_socket.h"
#include "net/output_buffer.h"
#include "net/tls_stream.h"

namespace fenceline::net {

struct NodeChannel {
  NodeChannel(const TlsStream& stream, TlsRole role) : socket(stream, role) {}

  NodeDatagramSocket socket;
  OrderedChannel channel;
  // The only member that other threads read.
  std::atomic<bool> is_sending_datagrams = false;
};

struct ConnectionSetup {
  wire::LinkId id;
  LinkClass link_class = LinkClass::kNode;
  // Whether the first output is Admission::kAccepted.
  bool should_send_admission = false;
  // Its handshake is complete. One connection uses it at a time.
  std::shared_ptr<TlsStream> stream;
  // Like the stream, it passes from one connection to the next when the link changes threads.
  std::shared_ptr<HeartbeatMonitor> heartbeats;
  // Set for a node link, and passed on likewise.
  std::shared_ptr<NodeChannel> node_channel;
  // Set on the dialling side if the peer takes datagrams. A node link ignores it.
  std::optional<DatagramRoute> datagram_route;
  // Releases the stream, so that thousands of links can close without delaying the others.
  CallQueue* cleanup_queue = nullptr;
  FormatLevel format = wire::kCurrentFormat;
};

class Connection final : public Link, DatagramObserver, ChannelTransport {
 public:
  // With a `datagram_port`, which must outlive it, it offers datagrams to the peer.
  Connection(EventLoop& loop, LinkObserver& observer, ConnectionSetup setup,
             DatagramPort* datagram_port = nullptr);
  ~Connection() override;

  [[nodiscard]] MutableByteView allocate_frame(size_t size) override;
  [[nodiscard]] MutableByteView allocate_unreliable_frame(size_t size) override;
  void flush() override;
  [[nodiscard]] size_t get_backlog_bytes() const override;
  [[nodiscard]] wire::SendProgress get_send_progress() const override;
  void set_reading(bool is_enabled) override;
  [[nodiscard]] LinkClass get_link_class() const { return setup_.link_class; }

 private:
  void on_datagram(ByteView frames) override;

  void write_stream(ByteView bytes) override;
  bool read_stream() override;
  [[nodiscard]] bool has_stream_backlog() const override;
  void write_datagram(const ChannelHeader& header, ByteView frames) override;
  void deliver_frame(ByteView frame) override;

  void receive_node_datagrams();
  void send_datagram();
  void handle_events(uint32_t events);
  void check_heartbeats(TimePoint now);
  void send_heartbeat() const;
  // Reports a failure or a new backlog, and selects the events to wait for.
  void update_state();
  void fail(CloseCause cause);

  EventLoop& loop_;
  LinkObserver& observer_;
  ConnectionSetup setup_;
  // Null if the link has no datagrams.
  std::unique_ptr<DatagramPath> datagram_path_;
  OutputBuffer datagram_output_;
  OutputBuffer output_;
  size_t reported_backlog_bytes_ = 0;
  bool is_reading_ = true;
  bool has_failed_ = false;
  DescriptorWatch watch_;
  Task start_task_;
  Timer heartbeat_timer_;
  // These two serve setup_.node_channel.
  std::unique_ptr<DescriptorWatch> datagram_watch_;
  Timer channel_timer_;
};

}  // namespace fenceline::net
