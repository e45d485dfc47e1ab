#include "client/reads/read_router.h"

namespace fenceline::client {

void ReadRouter::on_link_up(ReplicaId replica) {
  if (ingress_ && has_failed(ingress_->replica) && !has_failed(replica)) {
    enter_ingress(replica);
    timer_.restart_timer(context_.host.get_time());
  }
}

TimePoint ReadRouter::poll(TimePoint oldest_read_time) {
  const TimePoint now = context_.host.get_time();
  if (timer_.update_requests(oldest_read_time, now)) {
    failed_replicas_ = 0;
  }
  if (return_time_ && now >= *return_time_) {
    return_time_.reset();
    used_replicas_ = 0;
    selector_.get_rebalancer().schedule_rebalancing();
  }
  if (ingress_ && links_.find_link(ingress_->replica) != ingress_->link) {
    ingress_->is_rejected = return_time_.has_value();
  }
  if (ingress_ && now >= timer_.get_deadline() &&
      is_downlink_slow(ingress_->link, oldest_read_time)) {
    timer_.restart_timer(now);
  }
  if (ingress_ && (ingress_->is_rejected || now >= timer_.get_deadline())) {
    std::ignore = timer_.record_timeout(ingress_->replica, /*slow_replicas=*/0);
    timer_.update_requests(oldest_read_time, now);
    leave_ingress(*ingress_, now);
  }
  // The timer keeps running, because liars can make the session move.
  if (const std::optional<Ingress>& session_ingress = selector_.get_ingress();
      session_ingress &&
      (!ingress_ || (!return_time_ && ingress_->link != session_ingress->link))) {
    enter_ingress(session_ingress->replica);
  }
  if (ingress_ && return_time_) {
    used_replicas_ |= failed_replicas_ | session::to_mask(ingress_->replica);
  }
  links_.set_read_replicas(used_replicas_);
  return std::min(ingress_ ? timer_.get_deadline() : kNoDeadline,
                  return_time_.value_or(kNoDeadline));
}

// Another ingress would only add a copy of the answer. A liar can send bytes too, so the reads must
// have tried a quorum of ingresses, and one read gets only three timeouts at each.
bool ReadRouter::is_downlink_slow(wire::LinkId link, TimePoint oldest_read_time) {
  constexpr uint64_t kMinProgressBytes = 4 * kKiB;
  const uint64_t byte_count = context_.host.get_received_byte_count(link);
  return byte_count >= std::exchange(received_byte_count_, byte_count) + kMinProgressBytes &&
         replicas_.is_quorum(used_replicas_) &&
         context_.host.get_time() - std::max(stay_start_time_, oldest_read_time) <
             timeouts::get_max_receive_time(context_.config->tuning.ingress_timeout);
}

void ReadRouter::leave_ingress(Ingress ingress, TimePoint now) {
  ++context_.counters.read_ingress_changes;
  failed_replicas_ |= session::to_mask(ingress.replica);
  return_time_ = now + timeouts::kMinAvoidance;
  timer_.restart_timer(now);
  links_.probe_link(ingress.replica);

  const uint32_t replica_count = context_.config->get_replica_count();
  std::optional<ReplicaId> next;
  for (uint32_t offset = 1; offset <= replica_count; ++offset) {
    const ReplicaId replica{(ingress.replica.value + offset) % replica_count};
    if (links_.find_link(replica) && (!next || (has_failed(*next) && !has_failed(replica)))) {
      next = replica;
    }
  }
  if (!next) {
    ingress_.reset();
    return;
  }
  if (has_failed(*next)) {
    links_.request_link();
  }
  if (*next != ingress.replica || ingress.is_rejected) {
    enter_ingress(*next);
  }
}

void ReadRouter::enter_ingress(ReplicaId replica) {
  ingress_ = Ingress{replica, links_.find_link(replica).value_or(wire::LinkId{})};
  received_byte_count_ = context_.host.get_received_byte_count(ingress_->link);
  stay_start_time_ = context_.host.get_time();
  has_new_ingress_ = true;
}

}  // namespace fenceline::client
