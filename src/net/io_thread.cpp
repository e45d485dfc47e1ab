#include "net/io_thread.h"

#include "base/error.h"
#include "base/heap.h"

namespace fenceline::net {

class IoThread::ProxyLink final : public Link {
 public:
  ProxyLink(IoThread& owner, wire::LinkId id) : owner_(owner), id_(id) {
    owner_.links_.emplace(id_, this);
    append_command(IoCommand::kOpen);
  }

  ~ProxyLink() override {
    append_command(IoCommand::kClose);
    owner_.links_.erase(id_);
  }

  MutableByteView allocate_frame(size_t size) override {
    unflushed_bytes_ += size;
    return append_command(IoCommand::kSendFrame, size);
  }

  MutableByteView allocate_unreliable_frame(size_t size) override {
    unflushed_bytes_ += size;
    return append_command(IoCommand::kSendUnreliableFrame, size);
  }

  bool try_send_shared_frame(ByteView head, const wire::SharedBytes& tail) override {
    // Below this size, a copy costs less than the lock and the reference count.
    constexpr size_t kMinSharedBytes = 4 * kKiB;
    if (tail.bytes.size() < kMinSharedBytes) {
      return false;
    }
    unflushed_bytes_ += head.size() + tail.bytes.size();
    owner_.pending_shared_bytes_ += tail.bytes.size();
    owner_.worker_.enqueue_shared_bytes(tail);
    wire::Writer(append_command(IoCommand::kSendSharedFrame, head.size())).write_raw(head);
    return true;
  }

  void flush() override { unflushed_bytes_ = 0; }

  [[nodiscard]] size_t get_backlog_bytes() const override {
    return unflushed_bytes_ + owner_.unpublished_bytes_ + socket_backlog_bytes_;
  }

  void set_reading(bool is_enabled) override {
    append_command(is_enabled ? IoCommand::kResumeReading : IoCommand::kStopReading);
  }

  void set_socket_backlog(size_t backlog_bytes) { socket_backlog_bytes_ = backlog_bytes; }

 private:
  MutableByteView append_command(IoCommand command, size_t body_size = 0) {
    return owner_.append_command(command, id_, body_size);
  }

  IoThread& owner_;
  wire::LinkId id_;
  size_t unflushed_bytes_ = 0;
  size_t socket_backlog_bytes_ = 0;
};

IoThread::IoThread(EventLoop& host_loop, LinkObserver& observer,
                   std::unique_ptr<EventLoop> thread_loop,
                   std::unique_ptr<DatagramPort> datagram_port, size_t heap_bytes)
    : observer_(observer),
      thread_(std::move(thread_loop)),
      commands_(
          host_loop, [this] { publish_commands(); }, thread_.get_loop(),
          [this](ByteView batch) { worker_.handle_commands(batch); }),
      events_(
          thread_.get_loop(), [this] { worker_.schedule_flush(); }, host_loop,
          [this](ByteView batch) { handle_events(batch); }),
      worker_(thread_.get_loop(), events_, std::move(datagram_port)) {
  if (heap_bytes > 0) {
    thread_.get_calls().post(
        [heap_bytes] { reserve_heap(heap_bytes, HeapResidency::kAheadOfUse); });
  }
  thread_.start("link-io", ThreadPriority::kNormal);
}

IoThread::~IoThread() { thread_.stop(); }

std::unique_ptr<Link> IoThread::create_link(ConnectionSetup setup) {
  const wire::LinkId id = setup.id;
  worker_.enqueue_setup(std::move(setup));
  return std::make_unique<ProxyLink>(*this, id);
}

void IoThread::start_shard(const wire::ShardFactory& create_shard,
                           std::function<void(ByteView)> handle_frame) {
  handle_shard_frame_ = std::move(handle_frame);
  worker_.enqueue_shard(create_shard(worker_));
  append_command(IoCommand::kStartShard, {});
}

void IoThread::publish_commands() {
  if (commands_.publish()) {
    pending_shared_bytes_ = 0;
  }
  const size_t pending_bytes = commands_.get_pending_batch().size() + pending_shared_bytes_;
  if (pending_bytes > kMaxPendingBatchBytes) {
    unpublished_bytes_ = pending_bytes;
  } else if (std::exchange(unpublished_bytes_, 0) > 0) {
    for (const auto& [id, link] : links_) {
      observer_.on_backlog_changed(id, link->get_backlog_bytes());
    }
  }
}

void IoThread::publish_barrier(std::function<void()> callback) {
  barrier_callbacks_.push_back(std::move(callback));
  append_command(IoCommand::kBarrier, {});
  publish_commands();
}

void IoThread::handle_events(ByteView batch) {
  visit_io_records<IoEvent>(batch, [this](IoEvent event, wire::LinkId id, ByteView body) {
    switch (event) {
      case IoEvent::kFrame:
        observer_.on_frame(id, body);
        break;
      case IoEvent::kBacklogChanged:
        if (const auto link = links_.find(id); link != links_.end()) {
          link->second->set_socket_backlog(wire::decode<size_t>(body).value());
          observer_.on_backlog_changed(id, link->second->get_backlog_bytes());
        }
        break;
      case IoEvent::kFailed:
        observer_.on_link_failed(id, wire::decode<CloseCause>(body).value());
        break;
      case IoEvent::kShardFrame:
        handle_shard_frame_(body);
        break;
      case IoEvent::kBarrier:
        barrier_callbacks_.front()();
        barrier_callbacks_.pop_front();
        break;
    }
  });
}

size_t count_needed_threads(const IoThreads& threads, bool serves_all_clients) {
  // These send the writes of a batch in parallel.
  constexpr size_t kMinThreadCount = 4;
  constexpr size_t kLinksPerFurtherThread = 32;
  // A link keeps its thread, and a follower's standby links carry all orders after a failover.
  constexpr size_t kFollowerLinksPerThread = 128;
  size_t link_count = 0;
  for (const std::unique_ptr<IoThread>& thread : threads) {
    link_count += thread->get_link_count();
  }
  return serves_all_clients
             ? std::min(threads.size(), kMinThreadCount + link_count / kLinksPerFurtherThread)
             : std::min((threads.size() + 1) / 2, 1 + link_count / kFollowerLinksPerThread);
}

Result<IoThreads> start_io_threads(EventLoop& host_loop, LinkObserver& observer,
                                   const IoThreadOptions& options,
                                   std::vector<FileDescriptor> datagram_sockets) {
  IoThreads threads;
  while (threads.size() < options.thread_count) {
    auto loop =
        EventLoop::create({.busy_poll = options.busy_poll, .eagerness = PollEagerness::kLow});
    FENCELINE_RETURN_IF_ERROR(loop);
    std::unique_ptr<DatagramPort> port;
    if (!datagram_sockets.empty()) {
      port = std::make_unique<DatagramPort>(**loop, std::move(datagram_sockets[threads.size()]),
                                            threads.size());
    }
    threads.push_back(std::make_unique<IoThread>(host_loop, observer, std::move(*loop),
                                                 std::move(port), options.heap_bytes));
  }
  return threads;
}

}  // namespace fenceline::net
