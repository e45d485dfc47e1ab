// One replica's count of LogClock::lease_time: the monotonic time in which it sees the log commit,
// and in which a renewal could commit too.
//
// Invariant: it runs no faster than real time, except to reach the log's lease time, and it stays
// within kMaxLead of that. Thread: the core thread.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "sequencer/peer_table.h"

namespace fenceline::sequencer {

class LeaseTimer {
 public:
  // A batch or a heartbeat has been applied, and the log's lease time is `log_time`.
  void record_batch(TimePoint now, Duration log_time) {
    // A longer interval between two batches is an outage.
    Duration elapsed = std::min(now - std::exchange(last_batch_time_, now).value_or(now),
                                is_paused_ ? Duration::zero() : kStatusInterval);
    // Replicas see different outages, so a lead must decay.
    elapsed -= lead_ > 2 * kStatusInterval ? elapsed / 32 : Duration::zero();
    const Duration log_advance = log_time - std::exchange(log_time_, log_time);
    lead_ = std::clamp(lead_ + elapsed - log_advance, Duration::zero(), kMaxLead);
  }
  // Set while renewals wait for a bundle, or the leader withholds bundles, which may hold them.
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // The current leader did not cause the lead.
  void discard_excess_lead() { lead_ = std::min(lead_, kToleratedLead - kStatusInterval); }

  [[nodiscard]] Duration get_lease_time() const { return log_time_ + lead_; }
  // Positive if the log's lease time trails by more than a correct leader causes.
  [[nodiscard]] Duration get_excess_lead() const { return lead_ - kToleratedLead; }

 private:
  static constexpr Duration kToleratedLead = 4 * kStatusInterval;
  static constexpr Duration kMaxLead = 6 * kStatusInterval;

  std::optional<TimePoint> last_batch_time_;
  Duration log_time_{};
  Duration lead_{};
  bool is_paused_ = false;
};

}  // namespace fenceline::sequencer
