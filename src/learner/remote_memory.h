// A process's links to the memory nodes: it watches each node into a NodeView, repeats standing
// requests on new links, and routes replies to the reads that await them.
// Thread: the core thread.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "learner/membership.h"
#include "learner/node_view.h"
#include "wire/endpoint.h"

namespace fenceline::learner {

// Receives the messages that only a replica expects.
class WriterListener {
 public:
  virtual ~WriterListener() = default;
  virtual void on_write_refusal(MemoryNodeId node, const memory::WriteRefusal& refusal) = 0;
  virtual void on_state_request(MemoryNodeId node, const memory::StateRequest& request) = 0;
  // The nodes send this process no bytes of the logs that they have granted to it.
  [[nodiscard]] virtual memory::Incarnation get_incarnation() const = 0;
  // The last register of `prefix`, if this process wrote it and still has it.
  [[nodiscard]] virtual std::optional<ByteView> find_written_register(
      const memory::LogPrefix& prefix) const = 0;
};

// One read request. It is cancelled when its requester releases it.
struct PendingRead {
  uint64_t request_id = 0;
  MemoryNodeId node;
  wire::LinkId link;
  // RemoteMemory::get_deadline covers it.
  TimePoint deadline;
  // Encoded replies; the request bounds their size.
  std::deque<Bytes> replies;
  TimePoint start_time;
  // What `link` had delivered then.
  uint64_t start_byte_count = 0;
  // The requester has taken a reply.
  bool is_answered = false;
  FormatLevel reply_format = 0;
};

class RemoteMemory {
 public:
  // Dials every memory node. `reader_index` spreads readers over the nodes that send payloads.
  // `config` must outlive this object.
  RemoteMemory(wire::Host& host, const config::ClusterConfig& config, uint32_t reader_index,
               WriterListener* writer);

  void on_link_up(wire::LinkId link, Principal peer, bool is_outgoing);
  void on_link_down(wire::LinkId link);
  void on_unexpected_key(Principal peer, const wire::CertifiedKey& key);
  // Returns false if `link` does not lead to a memory node.
  bool on_frame(wire::LinkId link, ByteView frame);
  // The earliest future deadline of a pending read.
  [[nodiscard]] TimePoint get_deadline() const;

  // Does nothing while the node's link is down.
  template <typename Message>
  void send(MemoryNodeId node, const Message& message) {
    if (is_connected(node)) {
      host_.send(get_link(node), message);
    }
  }
  // Sends `request` to every node, and again to a node that may have lost it, until another request
  // of its type replaces it.
  template <typename Request>
  void set_standing_request(const Request& request) {
    FramesByFormat& frames = standing_requests_[Request::kType];
    for (FormatLevel format = wire::get_oldest_format(); format <= wire::kCurrentFormat; ++format) {
      Bytes& frame = frames[wire::kCurrentFormat - format];
      frame.clear();
      wire::append_encoded(frame, Request::kType, wire::InFormat{format, request});
    }
    for (const MemoryNodeId node : node_ids_) {
      send_frame(node, frames);
    }
  }

  void set_report_pace(memory::ReportPace pace);
  // For a reader at another site: the watches carry only digests, and each read streams up to
  // `byte_count`. That costs a round trip of delay, but every batch crosses the link once, and a
  // reader that is behind catches up at the link's rate. See journal/standby-site.md.
  void set_read_window(size_t byte_count) {
    read_window_bytes_ = byte_count;
    update_watches();
  }
  // 0 unless it was set.
  [[nodiscard]] size_t get_read_window() const { return read_window_bytes_; }
  // See WriterListener.
  [[nodiscard]] std::optional<ByteView> find_written_register(
      const memory::LogPrefix& prefix) const {
    return writer_ != nullptr ? writer_->find_written_register(prefix) : std::nullopt;
  }

  // Sends a SyncRequest and returns its identifier.
  uint64_t start_sync(MemoryNodeId node);
  // Whether `node` has answered that request, or a later one, on its current link.
  [[nodiscard]] bool has_synced(MemoryNodeId node, uint64_t request_id) const {
    return connections_[node.value].last_synced_id >= request_id;
  }
  [[nodiscard]] bool has_pending_sync(MemoryNodeId node) const {
    return !has_synced(node, connections_[node.value].last_sync_request_id);
  }

  // Sends every node a PingRequest, and returns its identifier.
  uint64_t start_ping(ByteView padding);
  // The nodes that have answered that request, or a later one.
  [[nodiscard]] size_t count_ping_replies(uint64_t request_id) const;
  // The same for one node.
  uint64_t start_ping(MemoryNodeId node, bool should_pad_reply = false);
  [[nodiscard]] bool has_answered_ping(MemoryNodeId node, uint64_t request_id) const {
    return connections_[node.value].last_ping_id >= request_id;
  }
  // The clock in the last PingReply of `node`.
  [[nodiscard]] WallTime get_ping_wall_time(MemoryNodeId node) const {
    return connections_[node.value].ping_wall_time;
  }

  // Registers a read from the one of `candidates` whose last failed read is the oldest.
  [[nodiscard]] std::shared_ptr<PendingRead> start_read(NodeSet candidates);
  void record_failed_read(MemoryNodeId node);

  [[nodiscard]] wire::Host& get_host() const { return host_; }
  [[nodiscard]] TimePoint get_time() const { return host_.get_time(); }
  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] const Membership& get_membership() const { return membership_; }
  [[nodiscard]] bool add_moves(const config::ReplicaMoves& message) {
    return membership_.add_moves(message);
  }

  // In this reader's order of preference.
  [[nodiscard]] std::span<const MemoryNodeId> get_node_ids() const { return node_ids_; }
  [[nodiscard]] wire::LinkId get_link(MemoryNodeId node) const {
    return connections_[node.value].link;
  }
  [[nodiscard]] bool is_connected(MemoryNodeId node) const { return get_link(node).value != 0; }
  // Indexed by node identifier. The view of a disconnected node is empty.
  [[nodiscard]] std::span<const NodeView> get_views() const { return views_; }
  [[nodiscard]] std::span<NodeView> get_views() { return views_; }
  [[nodiscard]] const NodeView& get_view(MemoryNodeId node) const { return views_[node.value]; }
  template <typename Predicate>
  [[nodiscard]] NodeSet select_nodes(Predicate predicate) const {
    NodeSet selected;
    for (size_t index = 0; index < views_.size(); ++index) {
      selected[index] = std::invoke(predicate, views_[index]);
    }
    return selected;
  }
  [[nodiscard]] bool has_active_majority() const;
  // Whether full disks leave no memory majority that takes writes.
  [[nodiscard]] bool is_storage_full() const;
  // The highest seek key up to which an active memory majority lacks history, for any cause.
  [[nodiscard]] uint64_t get_retained_seek_key() const;
  // The same if the retention rule of those nodes is the cause, and otherwise 0. Only this value
  // lets another store delete history.
  [[nodiscard]] uint64_t get_expired_seek_key() const;

  // The history generation of the views. It is absent until a memory majority is active in one
  // generation, and constant afterwards.
  [[nodiscard]] const config::Generation* find_generation() const {
    return is_generation_fixed_ ? &generation_.statement : nullptr;
  }
  [[nodiscard]] const config::SignedGeneration* find_signed_generation() const {
    return is_generation_fixed_ ? &generation_ : nullptr;
  }
  // Whether a node has shown a generation after that one. The views then stay empty, and the owner
  // must discard this object and all that it learned through it.
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }
  // An earlier generation than that one in which a memory majority is active, as at a site that
  // has returned after a restore at another. Its nodes count as down.
  [[nodiscard]] std::optional<uint64_t> find_earlier_majority() const {
    return earlier_majority_generation_;
  }
  // The host redials them.
  void close_links();

  // Rises whenever a view changes, so that users can skip recomputation.
  [[nodiscard]] uint64_t get_version() const { return version_; }
  void mark_views_changed() { ++version_; }
  // The highest epoch that any node has reported.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  // One message in this release's format, and in the previous one.
  using FramesByFormat = std::array<Bytes, 2>;

  struct Connection {
    wire::LinkId link;
    // The last request on `link`.
    memory::WatchRequest watch;
    uint64_t generation = 0;
    // The node is active, but its view is empty because `generation` is an earlier one.
    bool is_active_in_earlier_generation = false;
    uint64_t last_sync_request_id = 0;
    uint64_t last_synced_id = 0;
    uint64_t last_ping_id = 0;
    WallTime ping_wall_time;
    // The value of `failed_read_count_` after this node's last failed read.
    uint64_t last_failed_read = 0;
    // Reported since the start of the current period.
    size_t payload_bytes = 0;
  };

  [[nodiscard]] std::optional<MemoryNodeId> find_node(wire::LinkId link) const;
  // The highest seek key that the history starts of a memory majority within `nodes` reach, or 0.
  [[nodiscard]] uint64_t find_majority_start(NodeSet nodes) const;
  void dial_nodes();
  void send_frame(MemoryNodeId node, const FramesByFormat& frames);
  void record_payload_bytes(MemoryNodeId node, size_t byte_count);
  void update_watch(MemoryNodeId node);
  void update_watches();
  bool apply_message(MemoryNodeId node, const memory::NodeMessage& message, ByteView frame);
  bool apply_generation(MemoryNodeId node, const config::SignedGeneration& generation);
  bool apply_table(MemoryNodeId node, const memory::PermissionTable& table);
  void record_earlier_table(MemoryNodeId node, const memory::PermissionTable& table);
  bool apply_changes(MemoryNodeId node, const memory::NodeChangesReport& report);
  void store_reply(MemoryNodeId node, uint64_t request_id, ByteView frame);

  wire::Host& host_;
  const config::ClusterConfig& config_;
  uint32_t reader_index_;
  WriterListener* writer_;
  memory::ReportPace report_pace_ = memory::ReportPace::kAutomatic;
  size_t read_window_bytes_ = 0;
  TimePoint payload_period_end_;
  // Whether the log is so fast that a second copy of each payload costs more than the reads that
  // replace it.
  bool has_single_source_ = false;
  Membership membership_;
  std::vector<MemoryNodeId> node_ids_;
  std::vector<Connection> connections_;
  std::vector<NodeView> views_;
  std::map<wire::MessageType, FramesByFormat> standing_requests_;
  std::vector<std::weak_ptr<PendingRead>> reads_;
  uint64_t last_request_id_ = 0;
  uint64_t version_ = 0;
  // The latest that a node has shown. Nodes of earlier generations are ignored.
  config::SignedGeneration generation_;
  bool is_generation_fixed_ = false;
  bool is_superseded_ = false;
  std::optional<uint64_t> earlier_majority_generation_;
  Epoch epoch_;
  uint64_t failed_read_count_ = 0;
  uint64_t rejected_frame_count_ = 0;
};

}  // namespace fenceline::learner
