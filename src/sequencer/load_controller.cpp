#include "sequencer/load_controller.h"

namespace fenceline::sequencer {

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

bool LoadController::poll_period() {
  const TimePoint now = context_.host.get_time();
  if (now < period_start_ + kLoadPeriod) {
    return false;
  }
  const std::chrono::duration<double> elapsed = now - std::exchange(period_start_, now);
  const double rate = static_cast<double>(std::exchange(submission_count_, 0)) / elapsed.count();
  constexpr Duration kMinInterval = kMaxSubmissionInterval / 256;
  if (rate > static_cast<double>(context_.config.tuning.ingress_max_rate)) {
    packet_interval_ = std::clamp(packet_interval_ * 3 / 2, kMinInterval, kMaxSubmissionInterval);
  } else {
    packet_interval_ =
        packet_interval_ > kMinInterval ? packet_interval_ * 3 / 4 : Duration::zero();
  }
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
