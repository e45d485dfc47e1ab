// A client's one timeout. It runs from the acceptance of the oldest pending request, or from the
// arrival at the current ingress if that is later, so an ingress cannot extend it by answering in
// part.
//
// It grows only when a witness quorum of ingresses has replied and yet timed out, or reports long
// delays while the log advances, since a correct one is then slower than the timeout. Neither f
// liars nor a lasting outage can therefore raise it. Thread: the core's.
#pragma once

#include "client/routing/replica_set.h"

namespace fenceline::client {

// After a move, an order takes eight messages between replicas: the move, the attestations and the
// order. The fastest request takes one. With a shorter timeout, each move would cause the next.
inline constexpr int kMaxLatencyRatio = 8;

class IngressTimer {
 public:
  IngressTimer(const ReplicaSet& replicas, Duration min_timeout)
      : replicas_(replicas), min_timeout_(min_timeout), timeout_(min_timeout) {}

  // `sender` has sent an acknowledgment or an answer, which may be late or invalid.
  void record_reply(ReplicaId sender) { replying_replicas_ |= session::to_mask(sender); }
  // A superseded move has committed. The slower moves before it are then skipped without a reply.
  void record_late_commit() {
    replying_replicas_ |= late_replicas_;
    has_progress_ = true;
  }
  // A request has completed. A request that only expires stops no timer.
  void record_completion() { has_completion_ = true; }
  // An entry or the latest move has committed.
  void record_commit() { has_completion_ = has_progress_ = true; }
  // `oldest_request_time` is kNoDeadline if no request is pending. Returns the latency of the
  // request that was the oldest, if it has completed since the last call.
  std::optional<Duration> update_requests(TimePoint oldest_request_time, TimePoint now);
  // The deadline has passed at `ingress`. `slow_replicas` have just reported delays for which the
  // timeout is too short. Returns whether the timeout has grown.
  [[nodiscard]] bool record_timeout(ReplicaId ingress, session::ReplicaMask slow_replicas);
  // When the unacknowledged move was sent, or kNoDeadline.
  void set_move_time(TimePoint time) { move_time_ = time; }
  void restart_timer(TimePoint now) { start_time_ = now; }
  void record_check(TimePoint now) { last_check_time_ = now; }

  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  [[nodiscard]] TimePoint get_request_deadline() const {
    return compute_deadline(request_time_, timeout_);
  }
  [[nodiscard]] TimePoint get_deadline() const {
    const TimePoint deadline = get_request_deadline();
    // The move is the first of three steps, so a raised timeout need not be spent on it alone.
    return move_time_ == kNoDeadline
               ? deadline
               : std::min(deadline,
                          compute_deadline(move_time_, std::max(get_timeout() / 2, min_timeout_)));
  }
  [[nodiscard]] bool is_raised() const { return get_timeout() > min_timeout_; }
  // For how long the current ingress has not completed the oldest request.
  [[nodiscard]] Duration get_stall_duration(TimePoint now) const {
    return now - std::max({std::min(request_time_, move_time_), start_time_, completion_time_});
  }
  // When the client next decides whether to leave: at the deadline, and once per configured timeout
  // before it.
  [[nodiscard]] TimePoint get_check_time() const {
    const TimePoint deadline =
        get_deadline() > last_check_time_ ? get_deadline() : get_request_deadline();
    return std::min(deadline,
                    compute_deadline(std::max({request_time_, completion_time_, last_check_time_}),
                                     min_timeout_));
  }

 private:
  void set_timeout(Duration timeout);
  [[nodiscard]] TimePoint compute_deadline(TimePoint request_time, Duration timeout) const {
    return request_time == kNoDeadline ? kNoDeadline
                                       : std::max(request_time, start_time_) + timeout;
  }

  const ReplicaSet& replicas_;
  Duration min_timeout_;
  Duration timeout_;
  TimePoint start_time_;
  TimePoint last_check_time_;
  TimePoint completion_time_;
  TimePoint request_time_ = kNoDeadline;
  TimePoint move_time_ = kNoDeadline;
  // At the last update_requests.
  bool was_moving_ = false;
  bool has_completion_ = false;
  // These three cover the time since the timeout last grew, or a request last met it.
  session::ReplicaMask replying_replicas_ = 0;
  session::ReplicaMask late_replicas_ = 0;
  // Whether an entry or a move has committed.
  bool has_progress_ = false;
};

}  // namespace fenceline::client
