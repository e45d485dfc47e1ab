// The time for which work on an opening's tail postpones a follower's leader timeout.
//
// Invariant: f consecutive terms share one budget, so slow or lying leaders gain it only once
// between two decisions. The next f terms get twice the budget if the work used over half.
// A copy may exceed the budget while it is on course to end within about three times as long,
// because a successor would have to start it again. That limit includes the timeouts of the silent
// leaders before it.
// Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"

namespace fenceline::consensus {

class OpeningBudget {
 public:
  explicit OpeningBudget(const ReplicaContext& context) : context_(context) {}

  // More of a tail was read or copied. The leader timeout has run since `timeout_start`.
  // At its rate so far, the copy ends at `completion_time`.
  void record_work(TimePoint timeout_start, TimePoint completion_time = kNoDeadline) {
    const TimePoint now = context_.host.get_time();
    if (!period_) {
      period_ = Period{timeout_start};
    }
    const Duration budget = context_.timeouts.get_opening_budget() * factor_;
    // By default 4.6 s, which leaves time for another term within 5 s.
    const TimePoint max_end_time =
        period_->start_time + std::max(budget * 23 / 8 - silence_, budget);
    const TimePoint end_time =
        completion_time <= max_end_time ? max_end_time : period_->start_time + budget;
    period_->should_grow = now > period_->start_time + budget / 2;
    deadline_ = std::min(now + context_.timeouts.get_leader_timeout(), end_time);
  }

  // The previous leader decided nothing for `silence`.
  void on_term_change(Duration silence) {
    deadline_ = {};
    if (!period_) {
      silence_ += silence;
    } else if (++period_->term_count >= context_.config.max_byzantine_replicas) {
      factor_ = std::min(period_->should_grow ? 2 * factor_ : factor_, kMaxFactor);
      period_.reset();
      silence_ = {};
    }
  }

  void on_decision() {
    period_.reset();
    silence_ = {};
    factor_ = 1;
  }

  // The leader does not time out before this time.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  static constexpr int kMaxFactor = 16;

  struct Period {
    TimePoint start_time;
    uint32_t term_count = 0;
    bool should_grow = false;
  };

  const ReplicaContext& context_;
  std::optional<Period> period_;
  // Of the terms between the last decision or period, and `period_`.
  Duration silence_{};
  int factor_ = 1;
  TimePoint deadline_;
};

}  // namespace fenceline::consensus
