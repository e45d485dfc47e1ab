// Divides a fixed amount of memory among the backlogs of the feed logins that lag. A backlog can be
// read from the log again, so a login discards the excess when its share shrinks.
//
// Thread: any.
#pragma once

#include <algorithm>
#include <atomic>

#include "gateway/stream.h"

namespace fenceline::gateway {

class BacklogBudget {
 public:
  static constexpr size_t kTotalBytes = 64 * kMiB;
  // A new Subscriber first downloads the log since a checkpoint, so each turn should yield much
  // more than the socket holds.
  static constexpr size_t kMaxShareBytes = 4 * kMiB;

  class Share {
   public:
    explicit Share(BacklogBudget& budget) : budget_(budget) { ++budget_.share_count_; }
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { --budget_.share_count_; }

    [[nodiscard]] size_t get_max_bytes() const {
      return std::clamp(kTotalBytes / budget_.share_count_, kChunkBytes, kMaxShareBytes);
    }

   private:
    BacklogBudget& budget_;
  };

 private:
  std::atomic<size_t> share_count_ = 0;
};

}  // namespace fenceline::gateway
