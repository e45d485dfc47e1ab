// A client's one timeout. It runs from the acceptance of the oldest pending request, or from the
// arrival at the current ingress if that is later, so an ingress cannot extend it by answering in
// part.
//
// It grows only when a witness quorum of ingresses has replied and yet timed out, since a correct
// one is then slower than the timeout. Neither f liars nor an outage, in which none replies, can
// therefore delay recovery. A lying leader makes correct ingresses late too, so each withdraws from
// that quorum when it reports a new term. Thread: the core's.
#pragma once

#include "client/replica_set.h"

namespace fenceline::client {

class IngressTimer {
 public:
  IngressTimer(const ReplicaSet& replicas, Duration min_timeout)
      : replicas_(replicas), min_timeout_(min_timeout), timeout_(min_timeout) {}

  // `sender` has sent an acknowledgment or an answer, which may be late or invalid.
  void record_reply(ReplicaId sender) { replying_replicas_ |= sequencer::to_mask(sender); }
  // A superseded move has committed. The slower moves before it are then skipped without a reply.
  void record_late_commit() { replying_replicas_ |= late_replicas_; }
  void record_term(ReplicaId sender, uint64_t term);
  // A request has completed. A request that only expires stops no timer.
  void record_completion() { has_completion_ = true; }
  // `oldest_request_time` is kNoDeadline if no request is pending. Returns the latency of the
  // request that was the oldest, if it has completed since the last call.
  std::optional<Duration> update_requests(TimePoint oldest_request_time, TimePoint now);
  // The deadline has passed at `ingress`. Returns whether the timeout has grown.
  [[nodiscard]] bool record_timeout(ReplicaId ingress);
  // When the unacknowledged move was sent, or kNoDeadline.
  void set_move_time(TimePoint time) { move_time_ = time; }
  void restart_timer(TimePoint now) { start_time_ = now; }

  [[nodiscard]] Duration get_timeout() const {
    // It grows by the time that the quorum took to time out.
    return growth_quorum_ == 0 ? timeout_ : (replicas_.get_quorum_size() + 1) * timeout_;
  }
  [[nodiscard]] TimePoint get_deadline() const {
    const TimePoint deadline = compute_deadline(request_time_, get_timeout());
    // The move is the first of three steps, so a raised timeout need not be spent on it alone.
    return move_time_ == kNoDeadline
               ? deadline
               : std::min(deadline,
                          compute_deadline(move_time_, std::max(get_timeout() / 2, min_timeout_)));
  }

 private:
  [[nodiscard]] TimePoint compute_deadline(TimePoint request_time, Duration timeout) const {
    return request_time == kNoDeadline ? kNoDeadline
                                       : std::max(request_time, start_time_) + timeout;
  }

  const ReplicaSet& replicas_;
  Duration min_timeout_;
  // Without the growth that `growth_quorum_` supports.
  Duration timeout_;
  TimePoint start_time_;
  TimePoint request_time_ = kNoDeadline;
  TimePoint move_time_ = kNoDeadline;
  bool has_completion_ = false;
  // These two cover the time since the timeout last grew, or a request last met it.
  sequencer::ReplicaMask replying_replicas_ = 0;
  sequencer::ReplicaMask late_replicas_ = 0;
  // The ingresses that caused the latest growth, until a request has met the timeout.
  sequencer::ReplicaMask growth_quorum_ = 0;
  // The low bits of each replica's latest IngressStatus::term.
  std::array<uint16_t, kMaxNodeCount> terms_{};
};

}  // namespace fenceline::client
