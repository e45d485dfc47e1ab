#include "client/sessionless_barrier.h"

namespace fenceline::client {
namespace {

// Each retry doubles the timeout, within these bounds.
constexpr Duration kMinTimeout = std::chrono::milliseconds(50);
constexpr Duration kMaxTimeout = std::chrono::seconds(1);

}  // namespace

void SessionlessBarrier::on_link_up(wire::LinkId link) {
  if (attempt_) {
    context_.host.send(link, attempt_->request);
  }
}

void SessionlessBarrier::on_reply(ReplicaId sender, const sequencer::ReadBarrierReply& reply) {
  if (!attempt_ || reply.nonce != attempt_->request.nonce) {
    return;
  }
  attempt_->voters |= sequencer::to_mask(sender);
  if (replicas_.is_quorum(attempt_->last_slot_votes.add_vote(sender, reply.last_slot))) {
    queue_.confirm_last_slot(std::exchange(attempt_, std::nullopt)->end_index, reply.last_slot);
  }
}

TimePoint SessionlessBarrier::poll() {
  const BarrierRequest* oldest = queue_.find_sessionless_request();
  if (attempt_ && (oldest == nullptr || oldest->index >= attempt_->end_index)) {
    // Its requests have expired, or the session has answered them.
    attempt_.reset();
  }
  if (oldest == nullptr) {
    return kNoDeadline;
  }
  const TimePoint now = context_.host.get_time();
  if (!attempt_) {
    if (const TimePoint start_time = oldest->start_time + context_.config.tuning.escalation_timeout;
        has_session_ && now < start_time) {
      return start_time;
    }
    attempt_ = make_attempt();
    broadcast_request(*attempt_, kMinTimeout);
    return retry_time_;
  }
  // A new leader has not queued the request.
  const bool has_new_leader = replicas_.get_admission() && replicas_.get_admission() != admission_;
  if (has_new_leader || now >= retry_time_) {
    // The nonce stays, so that late replies count, until a quorum has replied and disagrees: the
    // log can hold it several times, and replicas that saw different copies may never agree.
    if (replicas_.is_quorum(attempt_->voters)) {
      attempt_ = make_attempt();
    }
    attempt_->request.is_retry = true;
    broadcast_request(*attempt_,
                      has_new_leader ? kMinTimeout : std::min(2 * timeout_, kMaxTimeout));
  }
  return retry_time_;
}

SessionlessBarrier::Attempt SessionlessBarrier::make_attempt() {
  return {.request = {.nonce = context_.host.generate_random<sequencer::Nonce>(),
                      .should_time = !has_session_},
          .end_index = queue_.get_end_index()};
}

void SessionlessBarrier::broadcast_request(const Attempt& attempt, Duration timeout) {
  admission_ = replicas_.get_admission();
  timeout_ = timeout;
  retry_time_ = context_.host.get_time() + timeout;
  replicas_.broadcast_message(attempt.request);
}

}  // namespace fenceline::client
