#include "net/heartbeat_monitor.h"

namespace fenceline::net {
namespace {

// Checks fall on a grid, so that links share wake-ups, which cost more than the heartbeats do.
constexpr int kGridStepsPerInterval = 200;

}  // namespace

HeartbeatMonitor::Action HeartbeatMonitor::finish_interval(TimePoint now, bool is_reading) {
  if (is_reading && is_expiring()) {
    return Action::kCloseLink;
  }
  const bool is_silent = is_reading && !has_input_;
  const bool should_send = is_dialer_ ? is_silent || !has_output_ : !is_silent && !has_output_;
  silent_interval_count_ = is_silent ? silent_interval_count_ + 1 : 0;
  has_input_ = false;
  has_output_ = false;
  check_time_ = now + interval_ - now.time_since_epoch() % (interval_ / kGridStepsPerInterval);
  return should_send ? Action::kSendHeartbeat : Action::kNone;
}

}  // namespace fenceline::net
