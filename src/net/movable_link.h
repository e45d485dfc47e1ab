// A link that can change the thread that serves its socket. A move is invisible to the endpoint and
// the peer: no frame is lost or reordered, and only one thread uses the stream at a time.
//
// Thread: the host's. The owner holds it in a shared_ptr.
#pragma once

#include "net/io_thread.h"

namespace fenceline::net {

class MovableLink final : public Link, public std::enable_shared_from_this<MovableLink> {
 public:
  // A null `thread`, here and below, is the thread of `host_loop`.
  MovableLink(EventLoop& host_loop, LinkObserver& observer, ConnectionSetup setup,
              IoThread* thread);

  [[nodiscard]] MutableByteView allocate_frame(size_t size) override;
  [[nodiscard]] MutableByteView allocate_unreliable_frame(size_t size) override;
  [[nodiscard]] bool try_send_shared_frame(ByteView head, const wire::SharedBytes& tail) override {
    return link_ && link_->try_send_shared_frame(head, tail);
  }
  void flush() override;
  [[nodiscard]] size_t get_backlog_bytes() const override;
  [[nodiscard]] wire::SendProgress get_send_progress() const override;
  void set_reading(bool is_enabled) override;

  // Only for a node link. It must not be called from the observer.
  void move_to(IoThread* thread);
  // During a move, this is the destination.
  [[nodiscard]] IoThread* get_thread() const { return thread_; }
  [[nodiscard]] uint64_t get_received_byte_count() const {
    return setup_.stream->get_received_byte_count();
  }
  [[nodiscard]] bool is_node_sending_datagrams() const {
    return setup_.node_channel && setup_.node_channel->is_sending_datagrams;
  }

 private:
  void open_link();
  void finish_move();

  // Null until the previous thread has released the stream. Frames are deferred meanwhile, and
  // count as backlog.
  std::unique_ptr<Link> link_;
  IoThread* thread_;
  EventLoop& host_loop_;
  LinkObserver& observer_;
  ConnectionSetup setup_;
  OutputBuffer deferred_frames_;
  bool is_reading_ = true;
};

}  // namespace fenceline::net
