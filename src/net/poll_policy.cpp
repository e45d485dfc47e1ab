#include "net/poll_policy.h"

#include <algorithm>
#include <utility>

#include "base/scheduler_statistics.h"
#include "net/system_limits.h"

namespace fenceline::net {
namespace {

using std::chrono::milliseconds;

// With fewer cores, a polling thread takes the time that its peers need to answer it.
constexpr size_t kMinCoreCount = 4;
constexpr Duration kContentionCheckInterval = milliseconds(50);
constexpr int kMaxRunQueueDelayPercent = 20;
constexpr Duration kClaimRetryDelay = milliseconds(20);
constexpr Duration kSuspensionTime = milliseconds(200);
constexpr int kLowEagernessDivisor = 50;
constexpr int kHighEagernessDivisor = 5;
// Above the time for which one heartbeat keeps a node busy.
constexpr Duration kMaxStartCredit = std::chrono::microseconds(1500);

// A group that exceeds its quota is stopped for up to 100 ms, so two thirds of it are left to the
// threads that do not poll.
ClaimLimit read_claim_limit() {
  const CpuQuota quota = read_cpu_quota("/");
  return {quota.group_id, quota.core_count / 3};
}

}  // namespace

Duration TrafficMeter::get_short_gap() const {
  switch (options_.eagerness) {
    case PollEagerness::kLow:
      return options_.busy_poll / kLowEagernessDivisor;
    case PollEagerness::kHigh:
      return options_.busy_poll / kHighEagernessDivisor;
    case PollEagerness::kNever:
      break;
  }
  return Duration::zero();
}

void TrafficMeter::record_event(TimePoint start_time, TimePoint end_time) {
  const Duration gap = start_time - std::exchange(last_event_time_, end_time);
  credit_ = std::max(credit_ + 2 * std::min(gap, get_short_gap()) - gap, Duration::zero());
  // A thread with a backlog has few and long rounds, and needs its own core most.
  const bool can_poll = get_short_gap() > Duration::zero();
  credit_ =
      can_poll ? std::min(credit_ + (end_time - start_time), options_.busy_poll) : Duration::zero();
  is_dense_ =
      credit_ > (is_dense_ ? Duration::zero() : std::min(options_.busy_poll / 4, kMaxStartCredit));
}

PollPolicy::PollPolicy(PollOptions options)
    : core_count_(get_usable_core_count()),
      traffic_(core_count_ >= kMinCoreCount ? options : PollOptions{}),
      core_claim_(get_machine_core_table(), read_claim_limit()),
      should_avoid_polled_cores_(options.should_avoid_polled_cores) {}

bool PollPolicy::should_poll(TimePoint now) {
  if (now < suspended_until_ || !traffic_.is_dense(now)) {
    stop_polling(suspended_until_);
  } else if (!core_claim_.occupy_core(now)) {
    stop_polling(now + kClaimRetryDelay);
  } else if (!std::exchange(is_polling_, true)) {
    restart_contention_check(std::chrono::steady_clock::now());
  } else if (is_short_of_cores(now)) {
    stop_polling(now + kSuspensionTime);
  }
  if (!is_polling_ && should_avoid_polled_cores_) {
    core_avoidance_.update_affinity(now);
  }
  return is_polling_;
}

void PollPolicy::stop_polling(TimePoint resume_time) {
  is_polling_ = false;
  suspended_until_ = resume_time;
  core_claim_.release_core();
}

bool PollPolicy::is_short_of_cores(TimePoint now) {
  const Duration interval = now - last_check_time_;
  if (interval < kContentionCheckInterval) {
    return false;
  }
  const Duration previous_delay = last_run_queue_delay_;
  restart_contention_check(now);
  // While a core is idle, sleeping would not end the contention but pass it to the next thread.
  return last_run_queue_delay_ - previous_delay > interval * kMaxRunQueueDelayPercent / 100 &&
         count_runnable_threads() > core_count_;
}

void PollPolicy::restart_contention_check(TimePoint now) {
  last_run_queue_delay_ = read_run_queue_delay();
  last_check_time_ = now;
}

}  // namespace fenceline::net
