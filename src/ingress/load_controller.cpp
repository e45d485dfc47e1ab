#include "ingress/load_controller.h"

namespace fenceline::ingress {
namespace {

using Seconds = std::chrono::duration<double>;

// A local network and a disk explain a commit of this length without any queue.
constexpr Duration kUnloadedCommitTime = std::chrono::milliseconds(1);
// The submissions that may be queued, as a time at Tuning::ingress_max_rate.
constexpr Seconds kQueueDuration = std::chrono::microseconds(350);
constexpr Seconds kCommitTimeSmoothing = 8 * kLoadPeriod;
// No window limits the followers' queue, so a long average of it would make the interval oscillate.
constexpr Seconds kMacDelaySmoothing = std::chrono::milliseconds(5);
// A sample ends early once it gives the rate to within about 3%, so a burst meets a quick reaction.
constexpr double kSubmissionsPerSample = 1000;
constexpr Duration kMinSampleDuration = std::chrono::milliseconds(1);

}  // namespace

// Judging by the fastest commit tells a standing queue from a burst.
void LoadController::record_commit(Duration commit_time) {
  const TimePoint now = context_.host.get_time();
  slow_commit_start_ = commit_time < context_.config.tuning.leader_ingress_commit_time
                           ? kNoDeadline
                           : std::min(slow_commit_start_, now);
  if (slow_commit_start_ < now - 2 * sequencer::kStatusInterval) {
    hold_down_end_ = now + kPlacementHoldDown;
  }
}

void LoadController::update_interval(const sequencer::BundleTiming& own_bundles,
                                     const MacRouter& macs) {
  const TimePoint now = context_.host.get_time();
  const Duration elapsed = now - sample_start_;
  if (elapsed < (submission_count_ < kSubmissionsPerSample ? kLoadPeriod : kMinSampleDuration)) {
    return;
  }
  sample_start_ = now;
  apply_load_.finish_sample(elapsed);
  const Duration weight = std::min(elapsed, kLoadPeriod);
  const bool has_commit = own_bundles.decision_time > now - std::max(elapsed, kLoadPeriod);
  const Duration sample = (has_commit ? std::max(own_bundles.turnaround, Duration{}) : Duration{}) +
                          std::min(context_.host.get_receive_delay(), kLoadPeriod);
  const Duration mac_delay = has_commit ? std::min(macs.get_mac_delay(), kLoadPeriod) : Duration{};
  mac_delay_ += std::chrono::floor<Duration>((mac_delay - mac_delay_) *
                                             std::min(weight / kMacDelaySmoothing, 1.0));
  commit_time_ +=
      std::chrono::floor<Duration>((sample - commit_time_) * (weight / kCommitTimeSmoothing));

  const double rate = std::exchange(submission_count_, 0) / Seconds(elapsed).count();
  const double max_rate =
      static_cast<double>(context_.config.tuning.ingress_max_rate) /
      std::max((commit_time_ + mac_delay_ - kUnloadedCommitTime) / kQueueDuration, 1.0);
  // Clients react after an interval and a commit. Larger steps would make the interval oscillate.
  const Duration max_step = std::min(weight, packet_interval_ + commit_time_) / 4;
  const double excess = std::min(rate / max_rate - 1, 1.0);
  packet_interval_ = std::clamp(packet_interval_ + std::chrono::floor<Duration>(max_step * excess),
                                Duration::zero(), kMaxSubmissionInterval);
}

bool LoadController::can_serve_all_clients() const {
  return context_.config.tuning.leader_ingress_commit_time > Duration::zero() &&
         context_.host.get_time() >= hold_down_end_;
}

bool LoadController::is_attracting_clients(ReplicaId leader) const {
  return context_.config.tuning.leader_ingress_commit_time > Duration::zero() &&
         peers_.get_capacity(leader) == sequencer::ClientCapacity::kAllClients;
}

ReplicaId LoadController::choose_ingress(ClientId client, ReplicaId leader) const {
  if (is_attracting_clients(leader)) {
    return leader;
  }
  const ReplicaId assigned{client.value % context_.config.get_replica_count()};
  return peers_.get_capacity(assigned) == sequencer::ClientCapacity::kNone ? context_.self
                                                                           : assigned;
}

}  // namespace fenceline::ingress
