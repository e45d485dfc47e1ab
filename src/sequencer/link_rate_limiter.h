// Keeps a leader's backlog out of its saturated network link, where small bundles would wait behind
// full windows, and in its ProposalQueue, where they do not. See journal/saturated-leader.md.
//
// It lowers the rate only while followers relay bundles and pings show a queue, never below
// Tuning::min_leader_bytes_per_second, and gives up for a while if that does not remove the queue.
// So lying followers cannot throttle the log, even on a network with jitter.
// Thread: the core thread.
#pragma once

#include "sequencer/memory_ping.h"

namespace fenceline::sequencer {

class LinkRateLimiter {
 public:
  explicit LinkRateLimiter(learner::RemoteMemory& memory)
      : memory_(memory), poll_time_(memory.get_time()), period_start_(poll_time_) {}

  // A follower has forwarded a relayed bundle to this replica.
  void on_forwarded_bundle() { relay_time_ = memory_.get_time(); }
  void record_proposal(size_t byte_count) { budget_bytes_ -= static_cast<double>(byte_count); }
  void record_decision(size_t byte_count) { decided_bytes_ += byte_count; }
  TimePoint poll();

  // The size that the next batch may have.
  [[nodiscard]] size_t get_budget_bytes() const {
    return rate_ ? static_cast<size_t>(std::max(budget_bytes_, 0.0)) : SIZE_MAX;
  }
  // In bytes per second; 0 without a limit.
  [[nodiscard]] uint64_t get_rate() const { return static_cast<uint64_t>(rate_.value_or(0)); }

 private:
  void poll_ping(Duration elapsed, Duration interval);
  void finish_period(bool has_relays);

  learner::RemoteMemory& memory_;
  TimePoint poll_time_;
  // The end of the last period that decided at least half of the lowest limit.
  TimePoint busy_time_ = TimePoint::min();
  TimePoint relay_time_ = TimePoint::min();

  std::optional<MemoryPing> ping_;
  TimePoint ping_time_ = TimePoint::min();
  // That of an idle link: it follows shorter samples at once, and longer ones slowly.
  std::optional<Duration> base_round_trip_;

  TimePoint period_start_;
  // These two cover the current period.
  Duration overdue_ping_time_{};
  size_t decided_bytes_ = 0;
  // A leaky bucket of the periods that had a queue at the lowest rate.
  double futile_period_count_ = 0;
  TimePoint hold_down_end_ = TimePoint::min();

  // A token bucket.
  std::optional<double> rate_;
  double budget_bytes_ = 0;
};

}  // namespace fenceline::sequencer
