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

class LocalOpenings {
 public:
  void record_opening(const sequencer::Nonce& nonce, TimePoint start_time) {
    if (openings_.size() == kMaxOpeningCount) {
      openings_.erase(openings_.begin());
    }
    openings_.push_back({nonce, start_time});
  }

  // When the client that signed the opening with `nonce` started.
  [[nodiscard]] std::optional<TimePoint> find_start_time(const sequencer::Nonce& nonce) const {
    const auto found = std::ranges::find(openings_, nonce, &Opening::nonce);
    return found != openings_.end() ? std::optional(found->start_time) : std::nullopt;
  }

 private:
  static constexpr size_t kMaxOpeningCount = 16;

  struct Opening {
    sequencer::Nonce nonce{};
    TimePoint start_time;
  };

  std::vector<Opening> openings_;
};

}  // namespace fenceline::client
