// Moves a host's node links to its clients' I/O threads while they keep it busy, and back
// afterwards. A loaded leader thus overlaps its sends to the memory nodes with its work on orders,
// and a follower needs one core only. See journal/leader-threads.md.
//
// Thread: the host's.
#pragma once

#include "net/movable_link.h"

namespace fenceline::net {

class LinkOffloader : Immovable {
 public:
  // The links leave the host's thread at this many client frames within one interval, and return
  // after an interval with less than a quarter of that.
  static constexpr size_t kOffloadFrameCount = 1000;
  // A large frame counts once more for each kFrameWeightBytes, which its sends must encrypt.
  static constexpr size_t kFrameWeightBytes = 2 * kKiB;
  static constexpr Duration kLoadInterval = std::chrono::milliseconds(100);

  // `threads` is not empty and outlives this object.
  LinkOffloader(EventLoop& loop, const IoThreads& threads);

  // The thread that should now serve a link to `peer`; null for the host's.
  [[nodiscard]] IoThread* choose_thread(Principal peer) const;
  void add_link(Principal peer, const std::shared_ptr<MovableLink>& link);
  void record_client_frame(size_t size) { client_frame_count_ += 1 + size / kFrameWeightBytes; }
  // It must not be called from an observer.
  void offload_if_loaded();
  [[nodiscard]] bool is_offloading() const { return is_offloading_; }

 private:
  void finish_interval();
  void set_offloading(bool is_offloading);

  EventLoop& loop_;
  const IoThreads& threads_;
  std::vector<std::pair<Principal, std::weak_ptr<MovableLink>>> links_;
  bool is_offloading_ = false;
  size_t thread_count_ = 1;
  size_t client_frame_count_ = 0;
  Timer interval_timer_;
};

}  // namespace fenceline::net
