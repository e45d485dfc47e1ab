// Limits how long a member's unread orders may hide its heartbeats. The gateway cannot tell such a
// member from a hung one whose kernel still sends, until more has arrived than that kernel can
// hold. See journal/gateway-hidden-heartbeats.md.
//
// Thread: its owner's. No I/O.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace fenceline::gateway {

class BacklogTimer {
 public:
  // Linux's default limit of a socket's send buffer.
  static constexpr uint64_t kMaxSendBufferBytes = 4 * kMiB;
  // After it, the input has had space for a heartbeat, or this process was paused.
  static constexpr std::chrono::seconds kMaxGap{1};

  // Call it whenever the input is found full. Returns true once that has lasted for `timeout`, in
  // which `count_received_bytes()` has risen by less than kMaxSendBufferBytes.
  template <typename Counter>
  [[nodiscard]] bool record_full_input(TimePoint now, Duration timeout,
                                       Counter count_received_bytes) {
    const bool is_continued = now - kMaxGap <= std::exchange(last_full_time_, now);
    if (is_continued && now < start_time_ + timeout) {
      return false;
    }
    const uint64_t byte_count = count_received_bytes();
    if (is_continued && byte_count < start_byte_count_ + kMaxSendBufferBytes) {
      return true;
    }
    start_time_ = now;
    start_byte_count_ = byte_count;
    return false;
  }

  // Call it instead while the cluster commits nothing.
  void record_pause(TimePoint now) {
    if (now - kMaxGap <= last_full_time_) {
      start_time_ += now - std::exchange(last_full_time_, now);
    }
  }

  // The member has shown in another way that it is live.
  void reset() { last_full_time_ = TimePoint::min(); }

 private:
  TimePoint last_full_time_ = TimePoint::min();
  TimePoint start_time_;
  uint64_t start_byte_count_ = 0;
};

}  // namespace fenceline::gateway
