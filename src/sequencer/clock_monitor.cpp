#include "sequencer/clock_monitor.h"

namespace fenceline::sequencer {

bool ClockMonitor::check_timestamp(WallTime timestamp, WallTime local_time, TimePoint now) {
  // The cap keeps an outage from counting as a period of observation.
  const Duration elapsed = std::min(now - last_check_time_, kSlowClockPeriod / 4);
  last_check_time_ = now;
  slow_duration_ = timestamp < local_time - kMaxClockSkew ? slow_duration_ + elapsed : Duration{};
  const bool is_skewed =
      timestamp > local_time + kMaxClockSkew || slow_duration_ >= kSlowClockPeriod;
  // A report lasts for the term: a correct timestamp does not undo an advance of the log's time.
  if (!is_skewed || is_leader_skewed_) {
    return false;
  }
  is_leader_skewed_ = report_budget_.take_token(now);
  return is_leader_skewed_;
}

void ClockMonitor::on_term_change() {
  slow_duration_ = {};
  is_leader_skewed_ = false;
}

}  // namespace fenceline::sequencer
