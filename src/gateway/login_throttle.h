// Limits password attempts for each pair of a peer address and a username: kBurstCount failures at
// once, then one per kFailureInterval. A peer therefore cannot lock out a member at another
// address, nor a neighbour behind the same address by mistake.
//
// Limit: an entry expires at most kBurstCount intervals after its last failure. Thread: its
// owner's.
#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace fenceline::gateway {

class LoginThrottle {
 public:
  static constexpr int kBurstCount = 5;
  static constexpr std::chrono::seconds kFailureInterval{1};

  // The peer address and the username.
  using Key = std::pair<std::string, std::string>;

  [[nodiscard]] bool is_throttled(const Key& key, TimePoint now) const {
    const auto entry = expiry_times_.find(key);
    return entry != expiry_times_.end() &&
           entry->second > now + (kBurstCount - 1) * kFailureInterval;
  }

  void record_failure(const Key& key, TimePoint now) {
    if (now >= cleanup_time_) {
      cleanup_time_ = now + kFailureInterval;
      std::erase_if(expiry_times_, [now](const auto& entry) { return entry.second <= now; });
    }
    TimePoint& expiry_time = expiry_times_[key];
    expiry_time = std::max(expiry_time, now) + kFailureInterval;
  }

 private:
  std::map<Key, TimePoint> expiry_times_;
  TimePoint cleanup_time_;
};

}  // namespace fenceline::gateway
