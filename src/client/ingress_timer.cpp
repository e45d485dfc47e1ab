#include "client/ingress_timer.h"

namespace fenceline::client {

std::optional<Duration> IngressTimer::update_requests(TimePoint oldest_request_time,
                                                      TimePoint now) {
  if (!std::exchange(has_completion_, false) || oldest_request_time <= request_time_) {
    request_time_ = std::min(request_time_, oldest_request_time);
    return std::nullopt;
  }
  const Duration latency = now - std::exchange(request_time_, oldest_request_time);
  if (latency < timeout_) {
    timeout_ = std::clamp(4 * latency, min_timeout_, timeout_);
    replying_replicas_ = late_replicas_ = 0;
  }
  return latency;
}

bool IngressTimer::record_timeout(ReplicaId ingress) {
  request_time_ = kNoDeadline;
  late_replicas_ |= sequencer::to_mask(ingress);
  if (replicas_.is_quorum(late_replicas_ & replying_replicas_)) {
    timeout_ *= 2;
    replying_replicas_ = late_replicas_ = 0;
    return true;
  }
  return false;
}

}  // namespace fenceline::client
