// The wire::Host of real processes: it runs one Endpoint over mutually authenticated TLS 1.3 links.
// Thousands of hosts can share a loop, since a round polls only the endpoints that it touched.
//
// Thread: the loop's. A host must not be destroyed from a call into its own endpoint.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include <absl/container/flat_hash_map.h>

#include "config/cluster_config.h"
#include "net/connected_readers.h"
#include "net/dialer.h"
#include "net/event_loop.h"
#include "net/link_offloader.h"
#include "net/listener.h"
#include "net/redialer.h"
#include "net/send_progress.h"
#include "wire/admission_queue.h"

namespace fenceline::net {

struct HostOptions {
  config::ClusterId cluster_id{};
  LinkClass outgoing_link_class = LinkClass::kNode;
  // Receives Host::write_log and must not block. If empty, messages are discarded.
  std::function<void(wire::LogLevel, std::string_view)> write_log;
  // A node presents this to peers, which may know only an earlier key.
  std::optional<wire::CertifiedKey> certified_key;
  // Two hosts that both state a durability connect only if it is the same.
  std::optional<config::Durability> durability;
  // Implements Host::request_restart.
  std::function<void()> request_restart = [] {};
  wire::LinkFormats link_formats;
  // Whether each link starts with a ReaderAnnouncement.
  bool is_log_reader = false;
  // Implements Host::run_in_background.
  std::function<void(const std::function<void()>&)> run_in_background =
      [](const std::function<void()>& task) { task(); };
};

class TlsHost final : public wire::Host, LinkObserver, Immovable {
 public:
  // Makes no system call and does no cryptography.
  TlsHost(EventLoop& loop, Dialer& dialer, const crypto::PrivateKey& key, HostOptions options);
  // Closes every link without calling the endpoint, which may already be destroyed.
  ~TlsHost() override;

  // Attaches the endpoint before the loop's next round. Its constructor may already use the host.
  void start(wire::Endpoint& endpoint);
  // Accepts links at options.address and returns the port, which the system chooses if it is 0.
  // At most one listener has several I/O threads. They also serve
  // the node links that open later while clients load the host.
  [[nodiscard]] Result<uint16_t> listen(const ListenOptions& options);
  // Polls the endpoint and sends its frames at the end of this round, or in the next. Call it after
  // passing the endpoint any input that did not come from this host.
  void request_poll();
  // Closes every link, as a network failure would. Outgoing links are redialled.
  void close_all_links();
  // The endpoint's metrics, the host's and the process's.
  [[nodiscard]] Metrics collect_metrics() const;

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] Duration get_uptime() const override;
  void fill_random(MutableByteView output) override;
  [[nodiscard]] Duration get_receive_delay() const override;
  void write_log(wire::LogLevel level, std::string_view message) override;
  void connect(Principal peer, const wire::Address& address, const crypto::PublicKey& key) override;
  void disconnect(Principal peer) override;
  void run_in_background(const std::function<void()>& task) override {
    options_.run_in_background(task);
  }
  void request_restart() override { options_.request_restart(); }
  void close_link(wire::LinkId link) override;
  [[nodiscard]] MutableByteView allocate_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] MutableByteView allocate_unreliable_frame(wire::LinkId link, size_t size) override;
  void send_shared_frame(wire::LinkId link, ByteView head, const wire::SharedBytes& tail) override;
  [[nodiscard]] size_t get_backlog_bytes(wire::LinkId link) const override;
  [[nodiscard]] wire::SendProgress get_send_progress(wire::LinkId link) const override;
  void set_reading(wire::LinkId link, bool is_enabled) override;
  [[nodiscard]] uint64_t get_received_byte_count(wire::LinkId link) const override;
  [[nodiscard]] FormatLevel get_link_format(wire::LinkId link) const override;
  // Each I/O thread of the client port runs one shard.
  [[nodiscard]] size_t start_shards(const wire::ShardFactory& create_shard) override;
  [[nodiscard]] wire::ShardRoute get_shard_route(wire::LinkId link) const override;
  [[nodiscard]] MutableByteView allocate_shard_frame(uint32_t shard_index, size_t size) override;

 private:
  struct LinkRecord {
    std::shared_ptr<MovableLink> link;
    Principal peer;
    // Set if the link stays on this I/O thread.
    IoThread* fixed_thread = nullptr;
    FormatLevel format = 0;
    bool is_unflushed = false;
    // A closing link takes and delivers no frames. It is removed before the next poll.
    std::optional<CloseCause> close_cause;
    mutable SendProgressAggregator send_progress;
  };

  struct OutgoingPeer {
    std::unique_ptr<Redialer> redialer;
    // The latest link, which may be down.
    wire::LinkId link;
  };

  struct IncomingStream {
    Listener* listener = nullptr;
    AuthenticatedStream handshake;
  };

  void on_frame(wire::LinkId link, ByteView frame) override;
  void on_backlog_changed(wire::LinkId link, size_t backlog_bytes) override;
  void on_link_failed(wire::LinkId link, CloseCause cause) override;

  // Returns false if `frame` is for the endpoint.
  [[nodiscard]] bool handle_host_frame(wire::LinkId link, Role sender, ByteView frame);
  void handle_shard_frame(uint32_t shard_index, ByteView frame);
  // Returns null if `link` is closing or down.
  [[nodiscard]] LinkRecord* find_open_link(wire::LinkId link);
  [[nodiscard]] MutableByteView queue_frame(wire::LinkId link, size_t size,
                                            MutableByteView (Link::*allocate)(size_t));
  void record_output(wire::LinkId link, LinkRecord& record, size_t size);
  void handle_dial_result(Principal peer, Result<AuthenticatedStream> result);
  void report_dial_failure(Principal peer, const Error& cause);
  void handle_accept_result(Listener& listener, Result<AuthenticatedStream> result);
  // Without `can_refuse_key`, the stream of an unknown key is closed with no cause.
  void finish_admission(IncomingStream incoming, bool can_refuse_key);
  void record_refusal(std::string_view reason);
  // With a null `io_thread`, the offloader or this thread serves the link.
  void add_link(ConnectionSetup setup, IoThread* io_thread, Principal peer, bool is_outgoing,
                FormatLevel format);
  void poll_endpoint();
  void remove_closing_links();
  void answer_status_requests();
  void flush_links();

  EventLoop& loop_;
  wire::Endpoint* endpoint_ = nullptr;
  wire::LatencyRole latency_role_ = wire::LatencyRole::kOrderDestination;
  std::vector<std::unique_ptr<Listener>> listeners_;
  // Null without a listener that has several I/O threads.
  std::unique_ptr<LinkOffloader> offloader_;
  // Indexed by shard.
  std::vector<IoThread*> shard_threads_;
  absl::flat_hash_map<wire::LinkId, LinkRecord> links_;
  wire::AdmissionQueue<IncomingStream> admissions_;
  // These three lists hold each link at most once.
  std::vector<wire::LinkId> unflushed_links_;
  std::vector<wire::LinkId> closing_links_;
  std::vector<wire::LinkId> status_requesters_;
  std::map<wire::LinkId, ReaderAnnouncement> readers_;
  Task poll_task_;
  Timer poll_timer_;
  Timer status_timer_;
  TimePoint next_status_time_;
  Dialer& dialer_;
  HostOptions options_;
  std::shared_ptr<TlsIdentity> identity_;
  std::map<Principal, OutgoingPeer> outgoing_peers_;
  uint64_t last_link_id_ = 0;
  Bytes discarded_frame_;
  std::array<uint64_t, static_cast<size_t>(CloseCause::kMaxValue) + 1> close_counts_{};
  uint64_t sent_bytes_ = 0;
  uint64_t send_count_ = 0;
  uint64_t refusal_count_ = 0;
  TimePoint next_refusal_log_time_;
};

}  // namespace fenceline::net
