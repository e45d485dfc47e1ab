// The latest session of each client that the gateway has learned of, and when it learned of it.
// That time is local and never precedes the opening, so it needs no synchronized clock.
//
// Limit: one entry per client. Thread: any.
#pragma once

#include <mutex>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "base/time.h"

namespace fenceline::gateway {

class ObservedSessions {
 public:
  struct Observation {
    uint64_t session_number = 0;
    TimePoint time;
    // SessionEvent::timestamp_ns of the opening, or 0 if it is unknown.
    int64_t timestamp_ns = 0;
  };

  void record_session(uint32_t client_id, uint64_t session_number, int64_t timestamp_ns = 0) {
    const std::lock_guard lock(mutex_);
    if (Observation& latest = observations_[client_id]; latest.session_number != session_number) {
      latest = {session_number, std::chrono::steady_clock::now(), timestamp_ns};
    }
  }

  [[nodiscard]] std::optional<Observation> find_session(uint32_t client_id) const {
    const std::lock_guard lock(mutex_);
    const auto entry = observations_.find(client_id);
    return entry == observations_.end() ? std::nullopt : std::optional(entry->second);
  }

  // False if that is unknown.
  [[nodiscard]] bool was_opened_before(uint32_t client_id, uint64_t session_number,
                                       TimePoint time) const {
    const std::optional<Observation> latest = find_session(client_id);
    return latest && latest->session_number == session_number && latest->time < time;
  }

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<uint32_t, Observation> observations_;
};

}  // namespace fenceline::gateway
