#include "sequencer/load_controller.h"

namespace fenceline::sequencer {
namespace {

using Seconds = std::chrono::duration<double>;

// A local network and a disk explain a commit of this length without any queue.
constexpr Duration kUnloadedCommitTime = std::chrono::milliseconds(1);
// The submissions that may be queued, as a time at Tuning::ingress_max_rate.
constexpr Seconds kQueueDuration = std::chrono::microseconds(350);
constexpr int kSmoothingPeriodCount = 8;

}  // namespace

// Judging by the fastest commit tells a standing queue from a burst.
void LoadController::record_commit(Duration commit_time) {
  const TimePoint now = context_.host.get_time();
  slow_commit_start_ = commit_time < context_.config.tuning.leader_ingress_commit_time
                           ? kNoDeadline
                           : std::min(slow_commit_start_, now);
  if (slow_commit_start_ < now - 2 * kStatusInterval) {
    hold_down_end_ = now + kPlacementHoldDown;
  }
}

bool LoadController::poll_period(const BundleTiming& own_bundles) {
  const TimePoint now = context_.host.get_time();
  if (now < period_start_ + kLoadPeriod) {
    return false;
  }
  const bool has_commit = own_bundles.decision_time > period_start_;
  const Duration sample = has_commit ? own_bundles.turnaround : Duration::zero();
  commit_time_ += (sample - commit_time_) / kSmoothingPeriodCount;

  const Seconds elapsed = now - std::exchange(period_start_, now);
  const double rate = static_cast<double>(std::exchange(submission_count_, 0)) / elapsed.count();
  const double max_rate = static_cast<double>(context_.config.tuning.ingress_max_rate) /
                          std::max((commit_time_ - kUnloadedCommitTime) / kQueueDuration, 1.0);
  // Clients react after an interval and a commit. Larger steps would make the interval oscillate.
  const Duration max_step = std::min(kLoadPeriod, packet_interval_ + commit_time_) / 4;
  const double excess = std::min(rate / max_rate - 1, 1.0);
  packet_interval_ = std::clamp(packet_interval_ + std::chrono::floor<Duration>(max_step * excess),
                                Duration::zero(), kMaxSubmissionInterval);
  return true;
}

bool LoadController::can_serve_all_clients() const {
  return context_.config.tuning.leader_ingress_commit_time > Duration::zero() &&
         context_.host.get_time() >= hold_down_end_;
}

ReplicaId LoadController::choose_ingress(ClientId client, ReplicaId leader) const {
  if (context_.config.tuning.leader_ingress_commit_time > Duration::zero() &&
      peers_.get_capacity(leader) == ClientCapacity::kAllClients) {
    return leader;
  }
  const ReplicaId assigned{client.value % context_.config.get_replica_count()};
  return peers_.get_capacity(assigned) == ClientCapacity::kNone ? context_.self : assigned;
}

}  // namespace fenceline::sequencer
