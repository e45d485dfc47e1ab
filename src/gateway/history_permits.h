// Bounds the number of feed logins that read the history through a Subscriber of their own. Each
// takes about 30 MiB and receives the whole live stream, also while it is paused.
//
// Limit: kMaxHolderCount; further logins wait in arrival order. Thread: any.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <utility>

namespace fenceline::gateway {

class HistoryPermits {
 public:
  static constexpr size_t kMaxHolderCount = 4;

  // A position in the queue, whose first kMaxHolderCount requests hold the permits.
  class Request {
   public:
    // Another thread calls `on_grant` when the request stops waiting.
    Request(HistoryPermits& permits, std::function<void()> on_grant)
        : permits_(permits), on_grant_(std::move(on_grant)) {
      const std::lock_guard lock(permits_.mutex_);
      permits_.requests_.push_back(this);
    }
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() {
      const std::lock_guard lock(permits_.mutex_);
      auto& requests = permits_.requests_;
      const auto position = std::ranges::find(requests, this);
      if (std::cmp_less(position - requests.begin(), kMaxHolderCount) &&
          requests.size() > kMaxHolderCount) {
        requests[kMaxHolderCount]->on_grant_();
      }
      requests.erase(position);
    }

    // Once true, it stays true.
    [[nodiscard]] bool is_granted() const {
      const std::lock_guard lock(permits_.mutex_);
      const auto& requests = permits_.requests_;
      const auto end = requests.begin() + std::min(requests.size(), kMaxHolderCount);
      return std::find(requests.begin(), end, this) != end;
    }
    [[nodiscard]] bool has_waiting_requests() const {
      const std::lock_guard lock(permits_.mutex_);
      return permits_.requests_.size() > kMaxHolderCount;
    }

   private:
    HistoryPermits& permits_;
    std::function<void()> on_grant_;
  };

 private:
  std::mutex mutex_;
  std::deque<const Request*> requests_;
};

}  // namespace fenceline::gateway
