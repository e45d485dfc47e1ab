// The part of an IoThread that runs on it, and the records that the two exchange. A record is a
// kind, a link and a length-prefixed body.
//
// Thread: the I/O thread, except where noted.
#pragma once

#include <deque>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "net/batch_channel.h"
#include "net/connection.h"
#include "wire/shard.h"

namespace fenceline::net {

enum class IoCommand : uint8_t {
  kOpen,       // Takes the oldest enqueued ConnectionSetup.
  kSendFrame,  // The body is the frame.
  kSendUnreliableFrame,
  kSendSharedFrame,  // The body is the head, and the oldest enqueued SharedBytes are the tail.
  kStopReading,
  kResumeReading,
  kClose,
  // These name no link.
  kStartShard,  // Takes the enqueued shard.
  kShardFrame,  // The body is for Shard::on_core_frame.
  kBarrier,     // It is answered by IoEvent::kBarrier.
  kMaxValue = kBarrier
};

// The body is the last argument of the LinkObserver call that the event stands for, if any.
enum class IoEvent : uint8_t {
  kFrame,
  kBacklogChanged,
  kFailed,
  kShardFrame,
  kBarrier,
  kMaxValue = kBarrier
};

// A channel whose pending batch is larger than this is congested.
inline constexpr size_t kMaxPendingBatchBytes = 256 * kKiB;

// Appends a record to `batch` and returns its body.
template <typename Kind>
MutableByteView append_io_record(OutputBuffer& batch, Kind kind, wire::LinkId link,
                                 uint32_t body_size) {
  wire::Writer writer(
      batch.allocate_bytes(wire::get_encoded_size(kind, link, body_size) + body_size));
  writer.write(kind, link, body_size);
  return writer.get_remaining();
}

// Calls visitor(kind, link, body) for each record of `batch`.
template <typename Kind, typename Visitor>
void visit_io_records(ByteView batch, const Visitor& visitor) {
  for (wire::Reader reader(batch); !reader.is_at_end();) {
    Kind kind{};
    wire::LinkId link;
    ByteView body;
    FENCELINE_CHECK(reader.read(kind, link, body));
    visitor(kind, link, body);
  }
}

class IoWorker final : public wire::ShardHost, LinkObserver, Immovable {
 public:
  // `datagram_port` is null unless the thread serves a client port.
  IoWorker(EventLoop& loop, BatchChannel& events, std::unique_ptr<DatagramPort> datagram_port);

  // Thread-safe. Precedes each kOpen command.
  void enqueue_setup(ConnectionSetup setup);
  // Thread-safe. Precedes each kSendSharedFrame command.
  void enqueue_shared_bytes(const wire::SharedBytes& bytes);
  // Thread-safe. Precedes the kStartShard command.
  void enqueue_shard(std::unique_ptr<wire::Shard> shard);
  // These two are thread-safe, and count the frames of the shard.
  [[nodiscard]] uint64_t get_sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] uint64_t get_send_count() const { return send_count_; }
  // Thread-safe.
  [[nodiscard]] Duration get_receive_delay() const {
    return datagram_port_ ? datagram_port_->get_receive_delay() : Duration::zero();
  }
  void handle_commands(ByteView batch);
  // Publishes the events and starts to send the frames at the end of this round.
  void schedule_flush() { flush_task_.schedule(); }

  [[nodiscard]] TimePoint get_time() const override { return loop_.get_time(); }
  [[nodiscard]] MutableByteView allocate_unreliable_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] MutableByteView allocate_frame(wire::LinkId link, size_t size) override;
  [[nodiscard]] FormatLevel get_link_format(wire::LinkId link) const override;
  [[nodiscard]] MutableByteView allocate_core_frame(size_t size) override;

 private:
  struct LinkState {
    std::unique_ptr<Connection> connection;
    FormatLevel format = 0;
    bool is_unflushed = false;
    bool is_reading = true;
    // Whether the link delivered a frame while the event channel was congested.
    bool is_throttled = false;

    void apply_reading() const { connection->set_reading(is_reading && !is_throttled); }
  };

  void on_frame(wire::LinkId link, ByteView frame) override;
  void on_backlog_changed(wire::LinkId link, size_t backlog_bytes) override;
  void on_link_failed(wire::LinkId link, CloseCause cause) override;

  void handle_command(IoCommand command, wire::LinkId id, ByteView body);
  // The result is flushed later. It is null if `id` is closed.
  [[nodiscard]] Connection* prepare_to_send(wire::LinkId id);
  [[nodiscard]] MutableByteView allocate_shard_output(wire::LinkId id, size_t size,
                                                      bool is_reliable);
  template <typename T>
  [[nodiscard]] T dequeue_argument(std::deque<T>& queue);
  [[nodiscard]] wire::Writer append_event(IoEvent event, wire::LinkId link, size_t body_size);
  void publish_events();
  void flush_links();

  EventLoop& loop_;
  BatchChannel& events_;
  std::unique_ptr<DatagramPort> datagram_port_;
  absl::flat_hash_map<wire::LinkId, LinkState> links_;
  // These two lists hold each link at most once.
  std::deque<wire::LinkId> unflushed_links_;
  std::vector<wire::LinkId> throttled_links_;
  Task flush_task_;
  // Null unless the host has started shards.
  std::unique_ptr<wire::Shard> shard_;
  Timer shard_timer_;
  Bytes discarded_frame_;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> send_count_ = 0;
  // Guards the three members below.
  std::mutex argument_mutex_;
  std::deque<ConnectionSetup> setups_;
  std::deque<wire::SharedBytes> shared_bytes_;
  std::unique_ptr<wire::Shard> enqueued_shard_;
};

}  // namespace fenceline::net
