// A session's congestion control: when the next entry leaves, and how large it may be. Packets and
// entries, not orders, saturate a leader, so orders share entries while confirmations are slow.
//
// Two rules delay an entry. The age of the oldest pending one reacts at once, but allows two
// entries per round trip, which still overflows a leader's network queues when thousands of clients
// send. The standing latency needs two slow round trips in a row, so a failover does not raise it,
// and then allows fewer. The threshold is absolute: a session that opens during congestion never
// sees the path's own latency. See journal/congestion-control.md.
// Thread: the core's.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace fenceline::client {

class EntryPacer {
 public:
  static constexpr size_t kMinRunBytes = 4 * kKiB;
  static constexpr size_t kMaxRunBytes = 32 * kKiB;

  explicit EntryPacer(Duration escalation_timeout) : escalation_timeout_(escalation_timeout) {}

  void record_confirmation(size_t entry_bytes, TimePoint append_time, TimePoint now);
  // The minimum time from the newest entry to the next. `age` is the time from the oldest pending
  // entry to the newest. `is_full` if the next entry cannot hold more orders.
  [[nodiscard]] Duration get_interval(Duration age, bool is_full) const;
  // The limit on an entry of several orders: what the leader confirms per escalation timeout. An
  // entry is confirmed whole, and a saturated leader may serve a client only a few KiB a second.
  [[nodiscard]] size_t get_max_run_bytes(TimePoint now) const;

 private:
  void record_bytes(size_t entry_bytes, TimePoint now);
  void record_round_trip(Duration latency);
  [[nodiscard]] Duration get_target_latency() const;

  Duration escalation_timeout_;
  // The first entry that is appended from this time on measures the next round trip.
  TimePoint round_trip_start_;
  Duration previous_latency_{};
  Duration standing_latency_{};
  // The bytes confirmed in the current period of one escalation timeout, and in the one before.
  TimePoint period_end_;
  size_t period_bytes_ = 0;
  size_t previous_period_bytes_ = 0;
};

}  // namespace fenceline::client
