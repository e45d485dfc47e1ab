// A thread that does the system calls, TLS and framing of some of a host's links. The host's thread
// sees each of them as a Link, and exchanges commands and events with this thread in batches.
//
// When the host's thread falls behind, this thread stops reading its sockets. When this thread
// falls behind, the unpublished commands count towards the backlog of each of its links.
//
// Thread: the host's. It must outlive its links.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "net/connection.h"
#include "net/io_worker.h"

namespace fenceline::net {

class IoThread : Immovable {
 public:
  // `observer` can still get the events that were in transit when a link was destroyed.
  IoThread(EventLoop& host_loop, LinkObserver& observer, std::unique_ptr<EventLoop> thread_loop,
           std::unique_ptr<DatagramPort> datagram_port, size_t heap_bytes);
  ~IoThread();

  [[nodiscard]] std::unique_ptr<Link> create_link(ConnectionSetup setup);
  // `handle_frame` gets the shard's frames, on the host's thread.
  void start_shard(const wire::ShardFactory& create_shard,
                   std::function<void(ByteView)> handle_frame);
  // Returns the command's body. `link` must exist, if the command names one.
  MutableByteView append_command(IoCommand command, wire::LinkId link, size_t body_size = 0) {
    return append_io_record(commands_.get_pending_batch(), command, link, body_size);
  }
  // Hands over all that was done with this thread's links since the last call.
  void publish_commands();
  // Publishes the commands. `callback` runs once the thread has executed them and the observer has
  // got all earlier events.
  void publish_barrier(std::function<void()> callback);
  [[nodiscard]] Duration get_receive_delay() const { return worker_.get_receive_delay(); }
  [[nodiscard]] uint64_t get_shard_sent_bytes() const { return worker_.get_sent_bytes(); }
  [[nodiscard]] uint64_t get_shard_send_count() const { return worker_.get_send_count(); }
  [[nodiscard]] size_t get_link_count() const { return links_.size(); }

 private:
  class ProxyLink;

  void handle_events(ByteView batch);

  LinkObserver& observer_;
  LoopThread thread_;
  BatchChannel commands_;
  BatchChannel events_;
  IoWorker worker_;
  alignas(kCacheLineBytes) absl::flat_hash_map<wire::LinkId, ProxyLink*> links_;
  // What the pending commands refer to.
  size_t pending_shared_bytes_ = 0;
  size_t unpublished_bytes_ = 0;
  std::deque<std::function<void()>> barrier_callbacks_;
  std::function<void(ByteView)> handle_shard_frame_;
};

struct IoThreadOptions {
  size_t thread_count = 0;
  Duration busy_poll{0};
  // Unless it is 0, each thread passes this to reserve_heap.
  size_t heap_bytes = 0;
};

using IoThreads = std::vector<std::unique_ptr<IoThread>>;

// The first this many of `threads` should take new links. Every thread with traffic polls, so a few
// links, however busy, must not occupy a core each.
[[nodiscard]] size_t count_needed_threads(const IoThreads& threads, bool serves_all_clients);

// `datagram_sockets` is empty, or has one socket for each thread.
[[nodiscard]] Result<IoThreads> start_io_threads(EventLoop& host_loop, LinkObserver& observer,
                                                 const IoThreadOptions& options,
                                                 std::vector<FileDescriptor> datagram_sockets);

}  // namespace fenceline::net
