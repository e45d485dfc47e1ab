// The latest openings that the clients of one identifier have signed on one Poller. These clients
// share a monotonic clock, which orders their starts exactly. The times in their nonces are
// estimates, whose errors can exceed the interval between the starts.
//
// Limit: kMaxOpeningCount; the oldest opening is dropped. Thread: the poller's.
#pragma once

#include <algorithm>
#include <vector>

#include "session/entry.h"

namespace fenceline::client {

// A client's start on the monotonic clock.
struct LocalStart {
  TimePoint min_time;
  TimePoint max_time;
  // Ascends in the order of the clients' creation.
  uint64_t client_number = 0;

  // Equal times denote attempts at the same work, of which the last one counts.
  [[nodiscard]] bool can_follow(const LocalStart& other) const {
    const bool has_equal_times = min_time == other.min_time && max_time == other.max_time;
    return has_equal_times ? client_number > other.client_number : max_time > other.min_time;
  }
};

class LocalOpenings {
 public:
  [[nodiscard]] uint64_t assign_client_number() { return ++client_count_; }

  void record_opening(const session::Nonce& nonce, const LocalStart& start) {
    if (openings_.size() == kMaxOpeningCount) {
      openings_.erase(openings_.begin());
    }
    openings_.push_back({nonce, start});
  }

  // The start of the client that signed the opening with `nonce`.
  [[nodiscard]] std::optional<LocalStart> find_start(const session::Nonce& nonce) const {
    const auto found = std::ranges::find(openings_, nonce, &Opening::nonce);
    return found != openings_.end() ? std::optional(found->start) : std::nullopt;
  }

 private:
  static constexpr size_t kMaxOpeningCount = 16;

  struct Opening {
    session::Nonce nonce{};
    LocalStart start;
  };

  std::vector<Opening> openings_;
  uint64_t client_count_ = 0;
};

}  // namespace fenceline::client
