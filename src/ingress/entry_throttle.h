// Enforces the rate limits of one shard's clients: it holds the entries that exceed a client's
// allowance, and passes them to the scheduler in order as the allowance accrues. The library paces
// itself slightly below this, so entries wait here only after a change of the limit, or if the
// client ignores it.
//
// Limits: hold_entries fails above kClientQueueLimitBytes, and for a client with held entries while
// all of them together exceed kTotalQueueLimitBytes. The client resends those entries.
// Invariant: `schedule_` has one element for each client with held entries.
// Thread: the shard's.
#pragma once

#include <set>

#include "ingress/submission_scheduler.h"
#include "session/rate_allowance.h"

namespace fenceline::ingress {

class EntryThrottle {
 public:
  // Beyond session::kClientBurst, it admits entries that the network has bunched.
  static constexpr Duration kBurst = std::chrono::milliseconds(200);
  // The excess drains what a longer stall has bunched, and covers the drift of the client's clock.
  static constexpr double kRateFactor = 1.02;

  explicit EntryThrottle(SubmissionScheduler& scheduler) : scheduler_(scheduler) {}

  // A new or changed limit starts with what has accrued since `last_order_time`.
  void set_limit(ClientId client, const config::RateLimit& limit, TimePoint last_order_time);
  // Discards its limit and its held entries.
  void remove_client(ClientId client);

  // These two require a limit. The first charges for `entries` if none of them has to wait.
  [[nodiscard]] bool try_admit(ClientId client, std::span<const session::Entry> entries,
                               TimePoint now);
  // `run` must have passed decode_entries, and hold at least one entry.
  [[nodiscard]] bool hold_entries(ClientId client, ByteView run, wire::CausalPath path);
  // Returns when the next held entry is due.
  [[nodiscard]] TimePoint release_entries(TimePoint now);

  [[nodiscard]] bool is_empty() const { return schedule_.empty(); }
  [[nodiscard]] size_t get_held_bytes() const { return held_bytes_; }

 private:
  struct LimitedClient {
    session::RateAllowance allowance;
    EntryQueue entries;
    wire::CausalPath path;
    // Its key in `schedule_`.
    TimePoint release_time;
  };

  // At `min_time`, or when the first held entry is due if that is later.
  void schedule_release(ClientId id, TimePoint min_time = TimePoint::min());

  SubmissionScheduler& scheduler_;
  // Indexed by client; null without a limit.
  std::vector<std::unique_ptr<LimitedClient>> clients_;
  std::set<std::pair<TimePoint, ClientId>> schedule_;
  size_t held_bytes_ = 0;
};

}  // namespace fenceline::ingress
