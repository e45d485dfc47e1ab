// Detects repeated wrong passwords for each pair of a peer address and a username: more than
// kBurstCount at once, or one per kFailureInterval. The answers to that pair's logins then wait for
// kAnswerDelay, whether their passwords are right or wrong. So a guess holds a connection for that
// long, and a right password is never rejected; see journal/bug-wrong-passwords-lock-out-member.md.
//
// Limit: an entry expires at most kBurstCount + 1 intervals after its last failure.
// Thread: its owner's.
#pragma once

#include <map>
#include <string>

#include "base/time.h"

namespace fenceline::gateway {

class LoginThrottle {
 public:
  static constexpr int kBurstCount = 5;
  static constexpr std::chrono::seconds kFailureInterval{1};
  static constexpr std::chrono::seconds kAnswerDelay{1};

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
    expiry_time =
        std::clamp(expiry_time, now, now + kBurstCount * kFailureInterval) + kFailureInterval;
  }

 private:
  std::map<Key, TimePoint> expiry_times_;
  TimePoint cleanup_time_;
};

}  // namespace fenceline::gateway
