#include "net/link_offloader.h"

namespace fenceline::net {

LinkOffloader::LinkOffloader(EventLoop& loop, const IoThreads& threads)
    : loop_(loop), threads_(threads), interval_timer_(loop, [this] { finish_interval(); }) {
  interval_timer_.set_deadline(loop_.get_time() + kLoadInterval);
}

IoThread* LinkOffloader::choose_thread(Principal peer) const {
  if (!is_offloading()) {
    return nullptr;
  }
  // Memory nodes count from the first thread and replicas from the last, so the writes of a batch
  // leave in parallel and few threads serve two busy peers.
  const size_t offset = peer.index % range_.count;
  const size_t index = peer.role == Role::kMemoryNode ? offset : range_.count - 1 - offset;
  return threads_[range_.first_index + index].get();
}

void LinkOffloader::add_link(Principal peer, const std::shared_ptr<MovableLink>& link) {
  std::erase_if(links_, [](const auto& entry) { return entry.second.expired(); });
  links_.emplace_back(peer, link);
}

void LinkOffloader::offload_if_loaded() {
  if (client_load_.update_presence() || bulk_load_.update_presence()) {
    move_links();
  }
}

// Clients take the threads from the first one on.
LinkOffloader::ThreadRange LinkOffloader::select_threads() const {
  if (!client_load_.is_present) {
    return bulk_load_.is_present ? ThreadRange{0, 1} : ThreadRange{};
  }
  const size_t client_thread_count = count_needed_threads(threads_, /*serves_all_clients=*/true);
  // A single thread would send a batch to all memory nodes in series.
  constexpr size_t kBulkThreadCount = 2;
  return bulk_load_.is_present && client_thread_count + kBulkThreadCount <= threads_.size()
             ? ThreadRange{client_thread_count, kBulkThreadCount}
             : ThreadRange{0, client_thread_count};
}

void LinkOffloader::finish_interval() {
  interval_timer_.set_deadline(loop_.get_time() + kLoadInterval);
  client_load_.finish_interval();
  bulk_load_.finish_interval();
  move_links();
}

void LinkOffloader::move_links() {
  if (const ThreadRange range = select_threads(); std::exchange(range_, range) == range) {
    return;
  }
  for (const auto& [peer, reference] : links_) {
    if (const std::shared_ptr<MovableLink> link = reference.lock()) {
      link->move_to(choose_thread(peer));
    }
  }
}

}  // namespace fenceline::net
