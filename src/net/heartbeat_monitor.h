// Detects a link that stays open but carries nothing, as behind a stalled proxy, where TCP sees no
// fault. A heartbeat is an empty frame. The dialling side sends one after an interval in which
// one direction was idle, and the accepting side answers it. See journal/link-heartbeats.md.
//
// Only the dialling side closes a silent link: it alone can redial, and an application may leave
// its poller idle for any time.
//
// Invariants: any received bytes prove the link, so a heartbeat behind a backlog closes nothing.
// Silence is counted in checks instead of time, so a pause of this process counts once. A side that
// has stopped reading counts no silence. An accepting side that reads slowly or not at all sends
// heartbeats unprompted, because its peer's are queued behind other frames.
//
// Thread: the one that serves the link.
#pragma once

#include "base/time.h"

namespace fenceline::net {

class HeartbeatMonitor {
 public:
  enum class Action { kNone, kSendHeartbeat, kCloseLink };

  static constexpr int kMaxSilentIntervals = 4;

  HeartbeatMonitor(bool is_dialer, Duration interval, TimePoint now)
      : is_dialer_(is_dialer), interval_(interval), check_time_(now + interval) {}

  void record_input() { has_input_ = true; }
  void record_output() { has_output_ = true; }
  // Call at get_check_time(). The heartbeat that it requests is not recorded as output.
  [[nodiscard]] Action finish_interval(TimePoint now, bool is_reading);

  [[nodiscard]] TimePoint get_check_time() const { return check_time_; }
  [[nodiscard]] bool should_answer() const { return !is_dialer_; }
  // Whether finish_interval will close the link unless input is recorded first.
  [[nodiscard]] bool is_expiring() const {
    return is_dialer_ && !has_input_ && silent_interval_count_ + 1 >= kMaxSilentIntervals;
  }

 private:
  bool is_dialer_;
  bool has_input_ = false;
  bool has_output_ = false;
  int64_t silent_interval_count_ = 0;
  Duration interval_;
  TimePoint check_time_;
};

}  // namespace fenceline::net
