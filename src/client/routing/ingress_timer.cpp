#include "client/routing/ingress_timer.h"

namespace fenceline::client {

std::optional<Duration> IngressTimer::update_requests(TimePoint oldest_request_time,
                                                      TimePoint now) {
  const bool is_moving = move_time_ != kNoDeadline;
  const bool is_move_acknowledged = std::exchange(was_moving_, is_moving) && !is_moving;
  // A poll at the deadline would have superseded the move, so the delay was the caller's.
  if (is_move_acknowledged && now >= get_request_deadline()) {
    restart_timer(now);
  }
  if (!std::exchange(has_completion_, false) || oldest_request_time <= request_time_) {
    request_time_ = std::min(request_time_, oldest_request_time);
    return std::nullopt;
  }
  const Duration latency = now - std::exchange(request_time_, oldest_request_time);
  completion_time_ = now;
  if (latency < timeout_) {
    set_timeout(std::clamp(kMaxLatencyRatio * latency, min_timeout_, timeout_));
  }
  return latency;
}

bool IngressTimer::record_timeout(ReplicaId ingress, session::ReplicaMask slow_replicas) {
  request_time_ = kNoDeadline;
  late_replicas_ |= session::to_mask(ingress);
  // All replicas report long delays in an outage too.
  if (!replicas_.is_quorum((late_replicas_ & replying_replicas_) |
                           (has_progress_ ? slow_replicas : 0))) {
    return false;
  }
  // It grows by the time that a quorum takes to time out.
  set_timeout((replicas_.get_quorum_size() + 1) * timeout_);
  return true;
}

void IngressTimer::set_timeout(Duration timeout) {
  timeout_ = timeout;
  replying_replicas_ = late_replicas_ = 0;
  has_progress_ = false;
}

}  // namespace fenceline::client
