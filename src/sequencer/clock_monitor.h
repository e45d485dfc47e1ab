// Compares the leader's batch timestamps with the local clock.
//
// A timestamp ahead of the local clock shows skew at once. One behind it may only have been
// delayed, so it counts once several batches in a row, over kSlowClockPeriod, were behind. Reports
// are rate limited: if all clocks disagree, the cluster still trades.
// Thread: the core thread.
#pragma once

#include <cstdint>

#include "sequencer/token_bucket.h"

namespace fenceline::sequencer {

inline constexpr Duration kMaxClockSkew = std::chrono::seconds(5);
inline constexpr Duration kSlowClockPeriod = std::chrono::seconds(2);

class ClockMonitor {
 public:
  // Call for each batch of the current term that is applied while the replica is not catching up.
  // Returns true if this batch starts a report.
  bool check_timestamp(WallTime timestamp, WallTime local_time, TimePoint now);
  void on_term_change();
  [[nodiscard]] bool is_leader_skewed() const { return is_leader_skewed_; }

 private:
  TokenBucket report_budget_{std::chrono::seconds(30), 4};
  // How long batches have been behind without interruption.
  Duration slow_duration_{};
  TimePoint last_check_time_;
  bool is_leader_skewed_ = false;
};

}  // namespace fenceline::sequencer
