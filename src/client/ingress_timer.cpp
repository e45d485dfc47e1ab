#include "client/ingress_timer.h"

namespace fenceline::client {
namespace {

// After a move, an order takes eight messages between replicas: the move, the attestations and the
// order. The fastest request takes one. With a shorter timeout, each move would cause the next.
constexpr int kMaxLatencyRatio = 8;

}  // namespace

std::optional<Duration> IngressTimer::update_requests(TimePoint oldest_request_time,
                                                      TimePoint now) {
  if (!std::exchange(has_completion_, false) || oldest_request_time <= request_time_) {
    request_time_ = std::min(request_time_, oldest_request_time);
    return std::nullopt;
  }
  const Duration latency = now - std::exchange(request_time_, oldest_request_time);
  if (latency < timeout_) {
    timeout_ = std::clamp(kMaxLatencyRatio * latency, min_timeout_, timeout_);
    replying_replicas_ = late_replicas_ = 0;
  }
  return latency;
}

bool IngressTimer::record_timeout(ReplicaId ingress) {
  request_time_ = kNoDeadline;
  late_replicas_ |= sequencer::to_mask(ingress);
  if (replicas_.is_quorum(late_replicas_ & replying_replicas_)) {
    // It grows by the time that the quorum took to time out.
    timeout_ += replicas_.get_quorum_size() * timeout_;
    replying_replicas_ = late_replicas_ = 0;
    return true;
  }
  return false;
}

}  // namespace fenceline::client
