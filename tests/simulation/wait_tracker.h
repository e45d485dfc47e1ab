// Times each order, session and read of the simulated clients, for the check of P5.
//
// Invariant: it outlives its timers. Thread: the simulation's.
#pragma once

#include <list>
#include <memory>

#include "checker/availability.h"
#include "simulation/scheduler.h"

namespace fenceline::simulation {

// The wait ends when the last copy is destroyed.
using WaitTimer = std::shared_ptr<void>;

class WaitTracker {
 public:
  explicit WaitTracker(const Scheduler& scheduler) : scheduler_(scheduler) {}

  [[nodiscard]] WaitTimer start_timer(checker::Operation operation, uint32_t client);
  // Whether a wait that started at or before `time` is still pending.
  [[nodiscard]] bool has_wait_since(TimePoint time) const {
    return !pending_waits_.empty() && pending_waits_.front().start_time <= time;
  }
  void end_outage() { repair_time_ = scheduler_.get_time(); }
  // Requires service since the last end_outage, or the start. A pending wait counts until now.
  [[nodiscard]] checker::AvailabilityVerdict check_waits(
      Duration max_wait_time = checker::kMaxWaitTime) const;

 private:
  [[nodiscard]] checker::Wait end_wait(checker::Wait wait) const;

  const Scheduler& scheduler_;
  TimePoint start_time_ = scheduler_.get_time();
  TimePoint repair_time_ = start_time_;
  // In order of their start.
  std::list<checker::Wait> pending_waits_;
  checker::WaitLog log_;
};

}  // namespace fenceline::simulation
