#include "sequencer/load_controller.h"

namespace fenceline::sequencer {

bool LoadController::poll_period(uint64_t term) {
  const TimePoint now = context_.host.get_time();
  if (std::exchange(term_, term) != term) {
    hold_down_end_ = now + kPlacementHoldDown;
  }
  if (now < period_start_ + kLoadPeriod) {
    return false;
  }
  const std::chrono::duration<double> elapsed = now - std::exchange(period_start_, now);
  const auto exceeds_rate = [&](uint64_t count, uint64_t rate) {
    return static_cast<double>(count) > static_cast<double>(rate) * elapsed.count();
  };
  const config::Tuning& tuning = context_.config.tuning;
  const uint64_t previous_count = std::exchange(entry_count_, context_.state.get_entry_count());
  if (exceeds_rate(entry_count_ - previous_count, tuning.leader_ingress_max_rate)) {
    hold_down_end_ = now + kPlacementHoldDown;
  }

  constexpr Duration kMinInterval = kMaxSubmissionInterval / 256;
  if (exceeds_rate(std::exchange(submission_count_, 0), tuning.ingress_max_rate)) {
    packet_interval_ = std::clamp(packet_interval_ * 3 / 2, kMinInterval, kMaxSubmissionInterval);
  } else {
    packet_interval_ =
        packet_interval_ > kMinInterval ? packet_interval_ * 3 / 4 : Duration::zero();
  }
  return true;
}

bool LoadController::can_serve_all_clients() const {
  return context_.config.tuning.leader_ingress_max_rate > 0 &&
         context_.host.get_time() >= hold_down_end_;
}

ReplicaId LoadController::choose_ingress(ClientId client) const {
  const ReplicaId leader = context_.config.get_leader(term_);
  if (context_.config.tuning.leader_ingress_max_rate > 0 &&
      peers_.get_capacity(leader) == ClientCapacity::kAllClients) {
    return leader;
  }
  const ReplicaId assigned{client.value % context_.config.get_replica_count()};
  return peers_.get_capacity(assigned) == ClientCapacity::kNone ? context_.self : assigned;
}

}  // namespace fenceline::sequencer
