// Moves a host's node links to its clients' I/O threads while they keep it busy, and back
// afterwards. A loaded leader thus overlaps its sends to the memory nodes with its work on orders.
// A follower needs one core only, until receiving the log takes a large part of it. See
// journal/leader-threads.md.
//
// Thread: the host's.
#pragma once

#include "net/movable_link.h"

namespace fenceline::net {

class LinkOffloader : Immovable {
 public:
  // A load starts when its count within one interval reaches the limit below, and ends after an
  // interval with less than half of that.
  static constexpr Duration kLoadInterval = std::chrono::milliseconds(100);
  // Of client frames. A large one counts once more for each kFrameWeightBytes, which its sends must
  // encrypt.
  static constexpr size_t kOffloadFrameCount = 1000;
  static constexpr size_t kFrameWeightBytes = 2 * kKiB;
  // Of the bytes to and from the memory nodes. They take about a tenth of a core.
  static constexpr size_t kBulkByteCount = 14 * kMiB;

  // `threads` is not empty and outlives this object.
  LinkOffloader(EventLoop& loop, const IoThreads& threads);

  // The thread that should now serve a link to `peer`; null for the host's.
  [[nodiscard]] IoThread* choose_thread(Principal peer) const;
  void add_link(Principal peer, const std::shared_ptr<MovableLink>& link);
  void record_client_frame(size_t size) { client_load_.count += 1 + size / kFrameWeightBytes; }
  void record_memory_frame(size_t size) { bulk_load_.count += size; }
  // It must not be called from an observer.
  void offload_if_loaded();
  [[nodiscard]] bool is_offloading() const { return range_.count > 0; }

 private:
  struct Load {
    size_t limit = 0;
    size_t count = 0;
    bool is_present = false;

    // Returns whether the load starts now.
    [[nodiscard]] bool update_presence() {
      return count >= limit && !std::exchange(is_present, true);
    }
    void finish_interval() { is_present &= std::exchange(count, 0) >= limit / 2; }
  };

  // The threads that serve the links.
  struct ThreadRange {
    size_t first_index = 0;
    size_t count = 0;

    friend bool operator==(const ThreadRange&, const ThreadRange&) = default;
  };

  [[nodiscard]] ThreadRange select_threads() const;
  void finish_interval();
  void move_links();

  EventLoop& loop_;
  const IoThreads& threads_;
  std::vector<std::pair<Principal, std::weak_ptr<MovableLink>>> links_;
  Load client_load_{kOffloadFrameCount};
  Load bulk_load_{kBulkByteCount};
  ThreadRange range_;
  Timer interval_timer_;
};

}  // namespace fenceline::net
