// The latest session of each client that the gateway has seen open in the log, and when it saw
// that. The time is local and never precedes the opening, so it needs no synchronized clock.
//
// Limit: one entry per client. Thread: any.
#pragma once

#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "fenceline/subscriber_types.h"

namespace fenceline::gateway {

class ObservedSessions {
 public:
  void record_event(const SessionEvent& event) {
    if (event.kind == SessionEventKind::kOpened) {
      const std::lock_guard lock(mutex_);
      openings_[event.client_id] = {event.session_number, std::chrono::steady_clock::now()};
    }
  }

  // False if that is unknown.
  [[nodiscard]] bool was_opened_before(uint32_t client_id, uint64_t session_number,
                                       TimePoint time) const {
    const std::lock_guard lock(mutex_);
    const auto opening = openings_.find(client_id);
    return opening != openings_.end() && opening->second.session_number == session_number &&
           opening->second.observation_time < time;
  }

 private:
  struct Opening {
    uint64_t session_number = 0;
    TimePoint observation_time;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint32_t, Opening> openings_;
};

}  // namespace fenceline::gateway
