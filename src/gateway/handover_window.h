// Paces the handovers of one Worker's sessions in a shutdown. Each costs the replicas a signature
// check, so the others keep trading until their turn, and no timer runs for them.
//
// Thread: its owner's. No I/O.
#pragma once

#include "base/time.h"

namespace fenceline::gateway {

class HandoverWindow {
 public:
  // Below the limit of openings, so that members log in again as fast as they are handed over.
  static constexpr size_t kMaxActiveCount = 48;
  // Leaves time to send the cause before the gateway exits.
  static constexpr std::chrono::seconds kTimeout{3};

  // Returns false if the caller must ask again later. The first call starts the timeout.
  [[nodiscard]] bool check_capacity(TimePoint now) {
    deadline_ = std::min(deadline_, now + kTimeout);
    return active_count_ < kMaxActiveCount || has_expired(now);
  }
  // The same, and counts the handover as active.
  [[nodiscard]] bool try_start_handover(TimePoint now) {
    const bool can_start = check_capacity(now);
    active_count_ += can_start ? 1 : 0;
    return can_start;
  }
  void finish_handover(TimePoint now) {
    --active_count_;
    deadline_ = now + kTimeout;
  }
  // No handover has finished for kTimeout, as in an outage.
  [[nodiscard]] bool has_expired(TimePoint now) const { return now >= deadline_; }

 private:
  size_t active_count_ = 0;
  TimePoint deadline_ = kNoDeadline;
};

}  // namespace fenceline::gateway
