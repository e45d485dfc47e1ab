#include "net/movable_link.h"

#include "net/framing.h"

namespace fenceline::net {

MovableLink::MovableLink(EventLoop& host_loop, LinkObserver& observer, ConnectionSetup setup,
                         IoThread* thread)
    : thread_(thread), host_loop_(host_loop), observer_(observer), setup_(std::move(setup)) {
  open_link();
}

MutableByteView MovableLink::allocate_frame(size_t size) {
  return link_ ? link_->allocate_frame(size) : append_frame(deferred_frames_, size);
}

MutableByteView MovableLink::allocate_unreliable_frame(size_t size) {
  return link_ ? link_->allocate_unreliable_frame(size) : allocate_frame(size);
}

void MovableLink::flush() {
  if (link_) {
    link_->flush();
  }
}

size_t MovableLink::get_backlog_bytes() const {
  return link_ ? link_->get_backlog_bytes() : deferred_frames_.size();
}

wire::SendProgress MovableLink::get_send_progress() const {
  return link_ ? link_->get_send_progress() : wire::SendProgress{};
}

void MovableLink::set_reading(bool is_enabled) {
  is_reading_ = is_enabled;
  if (link_) {
    link_->set_reading(is_enabled);
  }
}

void MovableLink::move_to(IoThread* thread) {
  // A second datagram path would repeat the sequence numbers of the first.
  FENCELINE_CHECK(setup_.link_class == LinkClass::kNode);
  IoThread* const previous_thread = std::exchange(thread_, thread);
  if (!link_ || previous_thread == thread) {
    return;
  }
  link_->flush();
  link_.reset();
  if (previous_thread == nullptr) {
    finish_move();
    return;
  }
  previous_thread->publish_barrier([reference = weak_from_this()] {
    if (const std::shared_ptr<MovableLink> link = reference.lock()) {
      link->finish_move();
    }
  });
}

void MovableLink::open_link() {
  link_ = thread_ != nullptr ? thread_->create_link(setup_)
                             : std::make_unique<Connection>(host_loop_, observer_, setup_);
  setup_.should_send_admission = false;
}

void MovableLink::finish_move() {
  open_link();
  if (!is_reading_) {
    link_->set_reading(false);
  }
  const OutputBuffer frames = std::exchange(deferred_frames_, {});
  std::ignore = split_frames(frames.get_bytes(), SIZE_MAX, [&](ByteView frame) {
    wire::Writer(link_->allocate_frame(frame.size())).write_raw(frame);
  });
  link_->flush();
  observer_.on_backlog_changed(setup_.id, get_backlog_bytes());
}

}  // namespace fenceline::net
