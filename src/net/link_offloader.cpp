#include "net/link_offloader.h"

namespace fenceline::net {

LinkOffloader::LinkOffloader(EventLoop& loop, const IoThreads& threads)
    : loop_(loop), threads_(threads), interval_timer_(loop, [this] { finish_interval(); }) {
  interval_timer_.set_deadline(loop_.get_time() + kLoadInterval);
}

IoThread* LinkOffloader::choose_thread(Principal peer) const {
  // Memory nodes count from the first thread and replicas from the last, so the writes of a batch
  // leave in parallel and few threads serve two busy peers.
  const size_t offset = peer.index % thread_count_;
  const size_t index = peer.role == Role::kMemoryNode ? offset : thread_count_ - 1 - offset;
  return is_offloading_ ? threads_[index].get() : nullptr;
}

void LinkOffloader::add_link(Principal peer, const std::shared_ptr<MovableLink>& link) {
  std::erase_if(links_, [](const auto& entry) { return entry.second.expired(); });
  links_.emplace_back(peer, link);
}

void LinkOffloader::offload_if_loaded() {
  if (!is_offloading_ && client_frame_count_ >= kOffloadFrameCount) {
    set_offloading(true);
  }
}

void LinkOffloader::finish_interval() {
  interval_timer_.set_deadline(loop_.get_time() + kLoadInterval);
  if (std::exchange(client_frame_count_, 0) < kOffloadFrameCount / 4 && is_offloading_) {
    set_offloading(false);
  } else if (is_offloading_ && count_needed_threads(threads_) > thread_count_) {
    set_offloading(true);
  }
}

void LinkOffloader::set_offloading(bool is_offloading) {
  is_offloading_ = is_offloading;
  thread_count_ = count_needed_threads(threads_);
  for (const auto& [peer, reference] : links_) {
    if (const std::shared_ptr<MovableLink> link = reference.lock()) {
      link->move_to(choose_thread(peer));
    }
  }
}

}  // namespace fenceline::net
