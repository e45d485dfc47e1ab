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
  if (latency < get_timeout()) {
    timeout_ = std::clamp(kMaxLatencyRatio * latency, min_timeout_, get_timeout());
    replying_replicas_ = late_replicas_ = growth_quorum_ = 0;
  }
  return latency;
}

void IngressTimer::record_term(ReplicaId sender, uint64_t term) {
  if (const auto low_bits = static_cast<uint16_t>(term);
      std::exchange(terms_[sender.value], low_bits) == low_bits) {
    return;
  }
  late_replicas_ &= ~sequencer::to_mask(sender);
  growth_quorum_ &= ~sequencer::to_mask(sender);
  if (!replicas_.is_quorum(growth_quorum_)) {
    // The others still count, so liars that withdraw cannot prevent the growth.
    late_replicas_ |= growth_quorum_;
    replying_replicas_ |= std::exchange(growth_quorum_, 0);
  }
}

bool IngressTimer::record_timeout(ReplicaId ingress) {
  request_time_ = kNoDeadline;
  late_replicas_ |= sequencer::to_mask(ingress);
  if (const sequencer::ReplicaMask evidence = late_replicas_ & replying_replicas_;
      replicas_.is_quorum(evidence)) {
    timeout_ = get_timeout();
    growth_quorum_ = evidence;
    replying_replicas_ = late_replicas_ = 0;
    return true;
  }
  return false;
}

}  // namespace fenceline::client
