#include "simulation/wait_tracker.h"

namespace fenceline::simulation {

WaitTimer WaitTracker::start_timer(checker::Operation operation, uint32_t client) {
  const auto wait =
      pending_waits_.insert(pending_waits_.end(), {operation, client, scheduler_.get_time()});
  return {nullptr, [this, wait](void* /*pointer*/) {
            log_.add_wait(end_wait(*wait));
            pending_waits_.erase(wait);
          }};
}

checker::AvailabilityVerdict WaitTracker::check_waits(Duration max_wait_time) const {
  checker::WaitLog log = log_;
  for (const checker::Wait& wait : pending_waits_) {
    log.add_wait(end_wait(wait));
  }
  return check_availability(
      log, {{start_time_, checker::ServiceExpectation::kOptional}, {repair_time_}}, max_wait_time);
}

checker::Wait WaitTracker::end_wait(checker::Wait wait) const {
  wait.end_time = scheduler_.get_time();
  return wait;
}

}  // namespace fenceline::simulation
