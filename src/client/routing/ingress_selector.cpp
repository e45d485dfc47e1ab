#include "client/routing/ingress_selector.h"

#include <bit>

#include <fmt/format.h>

#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using session::ReplicaMask;
using session::to_mask;

// The difference in latency that is worth a move, and so the most that a lying ingress can add to
// a client's median. It exceeds a durable write, which an order needs and a probe does not.
constexpr Duration kLatencyMargin = std::chrono::milliseconds(8);
// A move discards the entries that the ingress has queued. A client with no other link would
// therefore never reach the head of a long queue, if it moved there again after each timeout.
constexpr uint8_t kTimeoutsPerRepeatedMove = 5;
// Bounds the moves before a raised timeout, until one expires. Replies to a survey can be false,
// and omit delays on the client's side, so unlimited moves could each supersede the last.
constexpr uint32_t kEarlyMovesPerFault = 2;
// Two liars that trickle the client's bytes then cost it 3 s, with the default timeout.
constexpr uint8_t kMaxPostponedChecks = 2;

}  // namespace

IngressSelector::IngressSelector(ClientContext& context, const ReplicaSet& replicas,
                                 ReplicaLinks& links, bool has_standby_link)
    : QueryRoute(context, replicas), links_(links), has_standby_link_(has_standby_link) {
  links_.request_link();
}

void IngressSelector::on_link_up(ReplicaId replica) {
  const auto has_failed = [this](ReplicaId id) { return (failed_replicas_ & to_mask(id)) != 0; };
  if (!ingress_ || (has_failed(ingress_->replica) && !has_failed(replica))) {
    enter_ingress(replica);
  } else if (candidate_ && candidate_->replica == replica) {
    try_candidate();
  }
}

void IngressSelector::on_status(ReplicaId sender, const session::IngressStatus& status) {
  if (status.preferred_ingress.value >= context_.config.get_replica_count()) {
    ++context_.counters.rejected_frames;
    return;
  }
  storage_full_reporters_ &= ~to_mask(sender);
  storage_full_reporters_ |= status.is_storage_full ? to_mask(sender) : 0;
  hints_[sender.value] = status.preferred_ingress;
  if (select_hinted_replica(context_.host.get_time())) {
    schedule_review();
  }
}

void IngressSelector::on_deposition(ReplicaId sender, ReplicaId leader) {
  const TimePoint now = context_.host.get_time();
  // Avoiding `leader` keeps a liar from drawing the client away from it again and again.
  if (is_ingress(leader) && sender != leader && !avoidance_.is_avoided(sender, now)) {
    ++context_.counters.followed_hints;
    avoidance_.record_failure(leader, now);
    enter_ingress(sender, /*is_hinted=*/true);
  }
}

void IngressSelector::reject_ingress(ReplicaId sender) {
  if (ingress_ && ingress_->replica == sender) {
    ingress_->is_rejected = true;
  }
}

void IngressSelector::redial_links() {
  const std::optional<Ingress> previous = std::exchange(ingress_, std::nullopt);
  links_.retain_replicas(previous ? to_mask(previous->replica) : 0);
  links_.redial_replicas(UINT16_MAX);
  links_.request_link();
}

TimePoint IngressSelector::poll(TimePoint oldest_request_time) {
  const TimePoint now = context_.host.get_time();
  is_idle_ = oldest_request_time == kNoDeadline;
  if (const std::optional<Duration> latency = timer_.update_requests(oldest_request_time, now)) {
    is_recovering_ = false;
    if (ingress_) {
      ingress_->timeout_count = 0;
      if (*latency < context_.config.tuning.ingress_timeout) {
        ingress_->postponed_check_count = 0;
      }
    }
    // The standby's handshake must not compete with the first request.
    review_time_ = min_latency_ == Duration::max() ? now : review_time_;
    const bool was_distant = min_latency_ > kLatencyMargin;
    min_latency_ = std::min(min_latency_, *latency);
    if (was_distant && select_hinted_replica(now)) {
      schedule_review();
    }
  }
  if (ingress_ && now >= timer_.get_check_time()) {
    check_ingress(*ingress_, oldest_request_time, now);
  } else if (ingress_ && now >= get_survey_time()) {
    survey_.send_requests(context_.host, links_);
  }
  if (ingress_ &&
      (ingress_->is_rejected || links_.find_link(ingress_->replica) != ingress_->link)) {
    context_.counters.rejected_ingresses += ingress_->is_rejected ? 1 : 0;
    leave_failed_ingress(ingress_->replica, now);
  } else if (ingress_ && now >= review_time_) {
    review_placement(ingress_->replica, now);
  }
  const TimePoint link_time = links_.poll();
  return ingress_ ? std::min({link_time, timer_.get_check_time(), get_survey_time(), review_time_,
                              congestion_.poll(ingress_->link, timer_.get_check_time())})
                  : link_time;
}

// The first timeout needs no survey, so a short stall causes no traffic.
TimePoint IngressSelector::get_survey_time() const {
  if ((!is_recovering_ && !timer_.is_raised()) || timer_.get_check_time() == kNoDeadline) {
    return kNoDeadline;
  }
  const TimePoint time = get_survey_start_time();
  return survey_.get_start_time() < time ? time : kNoDeadline;
}

TimePoint IngressSelector::get_survey_start_time() const {
  return timer_.get_check_time() - context_.config.tuning.ingress_timeout / 4;
}

ReplicaMask IngressSelector::select_slow_replicas(Duration timeout) const {
  const bool is_current = survey_.get_start_time() >= get_survey_start_time();
  return is_current ? survey_.select_replicas(timeout / kMaxLatencyRatio) : 0;
}

void IngressSelector::check_ingress(Ingress& ingress, TimePoint oldest_request_time,
                                    TimePoint now) {
  if (congestion_.take_congestion(ingress.link)) {
    has_congestion_ = true;
    if (ingress.postponed_check_count < kMaxPostponedChecks) {
      ++ingress.postponed_check_count;
      restart_timers(now);
      return;
    }
  }
  const ReplicaMask repliers = select_slow_replicas({});
  const ReplicaMask slow_replicas = select_slow_replicas(timer_.get_stall_duration(now));
  ingress.has_answered_survey |= (repliers & to_mask(ingress.replica)) != 0;
  const bool is_delay_explained = ingress.has_answered_survey && replicas_.is_quorum(slow_replicas);
  // A correct replica is fast, or the ingress is silent while others reply.
  const bool is_ingress_suspect =
      ingress.has_answered_survey ? replicas_.is_quorum(repliers & ~slow_replicas) : repliers != 0;
  // The next replicas can be silent too, whereas a quorum includes a correct one.
  const ReplicaMask preferred_replicas =
      !ingress.has_answered_survey && replicas_.is_quorum(repliers) ? repliers : 0;
  // This many replicas may lie or be cut off. With f = 0, a quorum is one, which may be cut off.
  const uint32_t max_fault_count =
      context_.config.get_replica_count() - replicas_.get_quorum_size();
  is_hedge_due_ = true;
  if (now >= (is_delay_explained ? timer_.get_request_deadline() : timer_.get_deadline())) {
    early_move_count_ = 0;
    // A correct ingress was late too, so this one may be about to reply. The next may be a liar.
    if (record_timeout(ingress, oldest_request_time, now) && !is_ingress_suspect &&
        !std::exchange(ingress.is_extended, true)) {
      restart_timers(now, /*keeps_deadline=*/true);
    } else {
      leave_failed_ingress(ingress.replica, now, preferred_replicas);
    }
  } else if (is_ingress_suspect && early_move_count_ < kEarlyMovesPerFault * max_fault_count) {
    // A timeout whose cause has passed must not protect a faulty ingress.
    ++early_move_count_;
    ++context_.counters.slow_ingresses;
    leave_failed_ingress(ingress.replica, now, preferred_replicas);
  } else {
    restart_timers(now, /*keeps_deadline=*/true);
    // The next survey needs more replies for either quorum. Without any reply, all linked replicas
    // may be faulty; beyond `max_fault_count` links, the cause is an outage.
    if (repliers == 0 ? links_.count_links() <= max_fault_count
                      : !is_delay_explained ||
                            std::cmp_less_equal(std::popcount(slow_replicas), max_fault_count)) {
      links_.request_link();
    }
  }
  timer_.record_check(now);
}

bool IngressSelector::record_timeout(Ingress& ingress, TimePoint oldest_request_time,
                                     TimePoint now) {
  ++context_.counters.ingress_timeouts;
  const bool has_grown =
      timer_.record_timeout(ingress.replica, select_slow_replicas(timer_.get_timeout()));
  timer_.update_requests(oldest_request_time, now);
  if (has_grown) {
    // A longer timeout already allows for a long queue, and five of them would take minutes.
    ingress.timeout_count = kTimeoutsPerRepeatedMove;
  }
  return has_grown;
}

std::optional<wire::LinkId> IngressSelector::take_hedge_link() {
  if (!std::exchange(is_hedge_due_, false)) {
    return std::nullopt;
  }
  const uint32_t replica_count = context_.config.get_replica_count();
  for (uint32_t step = 0; step < replica_count; ++step) {
    hedge_replica_ = {(hedge_replica_.value + 1) % replica_count};
    if (const auto link = links_.find_link(hedge_replica_); link && !is_ingress(hedge_replica_)) {
      return link;
    }
  }
  return std::nullopt;
}

void IngressSelector::leave_failed_ingress(ReplicaId replica, TimePoint now,
                                           ReplicaMask preferred_replicas) {
  failed_replicas_ |= to_mask(replica);
  if (!std::exchange(is_recovering_, true)) {
    avoidance_.record_failure(replica, now);
  }
  links_.demote_replica(replica);
  const auto find_linked_replica = [this](ReplicaMask replicas) {
    return links_.find_replica(
        [&](ReplicaId id) { return (replicas & to_mask(id)) != 0 && links_.find_link(id); });
  };
  const std::optional<ReplicaId> preferred = find_linked_replica(preferred_replicas);
  const std::optional<ReplicaId> next = preferred ? preferred : find_linked_replica(UINT16_MAX);
  if (!next || (failed_replicas_ & to_mask(*next)) != 0) {
    links_.request_link();
  }
  if (!next) {
    ingress_.reset();
  } else if (ingress_ && links_.find_link(*next) == ingress_->link && !ingress_->is_rejected &&
             ++ingress_->timeout_count < kTimeoutsPerRepeatedMove) {
    restart_timers(now);
  } else {
    enter_ingress(*next);
  }
}

void IngressSelector::enter_ingress(ReplicaId replica, bool is_hinted) {
  const TimePoint now = context_.host.get_time();
  ingress_ = Ingress{replica, links_.find_link(replica).value_or(wire::LinkId{})};
  has_new_ingress_ = true;
  is_hedge_due_ = false;
  is_hint_unverified_ = is_hinted;
  was_hinted_while_idle_ = is_hinted && is_idle_;
  sampler_.restart_window(now);
  median_latency_ = {};
  candidate_.reset();
  restart_timers(now, /*keeps_deadline=*/is_hinted);
}

void IngressSelector::restart_timers(TimePoint now, bool keeps_deadline) {
  if (!keeps_deadline) {
    timer_.restart_timer(now);
  }
  // The review replaces the standby, and no handshake should compete with a failover.
  review_time_ = now + timer_.get_timeout() + context_.add_jitter(LatencySampler::kWindow / 2);
}

void IngressSelector::record_median(Duration median, TimePoint now) {
  median_latency_ = median;
  is_hint_unverified_ = false;
  if (!candidate_ && select_faster_replica(now)) {
    review_time_ = now;
  } else if (select_hinted_replica(now)) {
    schedule_review();
  }
}

void IngressSelector::schedule_review() {
  if (review_time_ == kNoDeadline) {
    review_time_ = context_.host.get_time() + context_.add_jitter(LatencySampler::kWindow / 2);
  }
}

void IngressSelector::review_placement(ReplicaId ingress, TimePoint now) {
  review_time_ = kNoDeadline;
  failed_replicas_ = 0;
  if (const std::optional<Candidate> overdue = std::exchange(candidate_, std::nullopt)) {
    avoidance_.record_failure(overdue->replica, now);
  }
  if (const std::optional<ReplicaId> faster = select_faster_replica(now)) {
    candidate_ = Candidate{*faster};
  } else if (const std::optional<ReplicaId> hinted = select_hinted_replica(now)) {
    candidate_ = Candidate{*hinted, /*is_hinted=*/true};
  }
  const auto standby = links_.find_replica([&](ReplicaId id) {
    return has_standby_link_ && id != ingress && links_.find_link(id) &&
           !avoidance_.has_failed(id, now);
  });
  links_.retain_replicas(to_mask(ingress) | to_mask(standby.value_or(ingress)) |
                         to_mask(candidate_ ? candidate_->replica : ingress));
  if (candidate_) {
    // A hint is not urgent, and its handshake may queue behind those of all other clients.
    review_time_ = candidate_->is_hinted ? now + AvoidanceList::kMinDuration / 2 : kNoDeadline;
    schedule_review();
    try_candidate();
  } else if (has_standby_link_ && !standby) {
    links_.request_link();
  }
}

std::optional<ReplicaId> IngressSelector::select_faster_replica(TimePoint now) const {
  const Duration target_latency = median_latency_ - kLatencyMargin;
  if (!ingress_ || target_latency <= Duration::zero()) {
    return std::nullopt;
  }
  ReplicaMask slow_replicas = to_mask(ingress_->replica);
  ReplicaMask candidates = 0;
  for (uint32_t index = 0; index < context_.config.get_replica_count(); ++index) {
    if (avoidance_.get_latency({index}, now) >= target_latency) {
      slow_replicas |= to_mask({index});
    } else if (!is_ingress({index}) && !avoidance_.has_failed({index}, now)) {
      candidates |= to_mask({index});
    }
  }
  // A correct replica is as slow, so the cause is distance or load.
  if (replicas_.is_quorum(slow_replicas) && !std::has_single_bit(slow_replicas)) {
    return std::nullopt;
  }
  // An unmeasured replica comes first, and then one that needs no handshake.
  std::optional<ReplicaId> best;
  const auto get_rank = [&](ReplicaId id) {
    return std::pair(avoidance_.is_avoided(id, now), !links_.find_link(id));
  };
  for (const ReplicaId id : links_.get_order()) {
    if ((candidates & to_mask(id)) != 0 && (!best || get_rank(id) < get_rank(*best))) {
      best = id;
    }
  }
  return best;
}

std::optional<ReplicaId> IngressSelector::select_hinted_replica(TimePoint now) const {
  // A move delays orders by round trips, which costs a distant client more than any hint gains.
  const bool is_distant = min_latency_ > kLatencyMargin;
  if (!ingress_ || is_hint_unverified_ || (is_distant && !is_idle_ && !was_hinted_while_idle_)) {
    return std::nullopt;
  }
  const std::optional<ReplicaId> hint = hints_[ingress_->replica.value];
  return hint && !is_ingress(*hint) && !avoidance_.is_avoided(*hint, now) ? hint : std::nullopt;
}

void IngressSelector::try_candidate() {
  FENCELINE_CHECK(candidate_.has_value());
  const TimePoint now = context_.host.get_time();
  const std::optional<wire::LinkId> link = links_.find_link(candidate_->replica);
  if (!link) {
    links_.dial_replica(candidate_->replica);
  } else if (!candidate_->is_hinted) {
    candidate_->probe_time = now;
    candidate_->probe = {context_.host.generate_random<session::Nonce>()};
    context_.host.send(*link, session::QueryRequest{.request_id = kProbeRequestId,
                                                    .query = candidate_->probe,
                                                    .query_class = session::QueryClass::kSession});
  } else if (select_hinted_replica(now) == candidate_->replica &&
             timer_.get_deadline() - now > timer_.get_timeout() / 2) {
    ++context_.counters.followed_hints;
    enter_ingress(candidate_->replica, /*is_hinted=*/true);
  } else {
    // The hint is obsolete, or the candidate would take the blame for the ingress's delay.
    candidate_.reset();
  }
}

// A read waits for no interval, queue or disk, so under load it would beat every ingress. Each
// replica therefore states that difference, which also spares the client a handshake with it.
void IngressSelector::on_probe_reply(ReplicaId sender, const session::QueryReply& reply) {
  const auto answer = wire::decode<session::Answer>(reply.answer);
  const auto* status = answer ? std::get_if<session::ClientStatus>(&*answer) : nullptr;
  if (!ingress_ || !candidate_ || candidate_->replica != sender || !candidate_->probe_time ||
      status == nullptr) {
    return;
  }
  const TimePoint now = context_.host.get_time();
  const ReplicaMask repliers = replicas_.verify_macs(
      session::compute_answer_digest(context_.id, wire::encode(session::Query(candidate_->probe)),
                                     reply.answer, 0),
      reply.replicas, reply.macs);
  const Duration margin = std::chrono::microseconds(status->latency_margin_us);
  for (const ReplicaId id : links_.get_order()) {
    if ((repliers & to_mask(id)) == 0 || is_ingress(id)) {
      continue;
    }
    if (id == sender) {
      candidate_->latency_margin = std::max(margin, kLatencyMargin);
    } else if (margin + kLatencyMargin >= median_latency_ && !avoidance_.has_failed(id, now)) {
      avoidance_.record_latency(id, margin, now);
    }
  }
  candidate_->probe_repliers |= repliers;
  if (!replicas_.is_quorum(candidate_->probe_repliers) ||
      (candidate_->probe_repliers & to_mask(sender)) == 0) {
    return;
  }
  const Duration latency =
      now - *candidate_->probe_time + candidate_->latency_margin - kLatencyMargin;
  if (latency + kLatencyMargin < median_latency_) {
    ++context_.counters.slow_ingresses;
    avoidance_.record_latency(ingress_->replica, median_latency_, now);
    enter_ingress(sender);
  } else {
    avoidance_.record_latency(sender, latency, now);
    candidate_.reset();
  }
}

Error IngressSelector::describe_timeout() const {
  if (is_storage_full()) {
    return {ErrorCode::kNoSpace,
            "the disks of the memory nodes are full; free space or set a retention rule"};
  }
  Error error{ErrorCode::kTimeout,
              fmt::format("timed out with {} of {} replicas connected; run `fenceline status`",
                          links_.count_links(), context_.config.get_replica_count())};
  if (const std::optional<Error> cause = links_.get_connection_error()) {
    error.message += fmt::format(" (last connection error: {})", cause->message);
  }
  return error;
}

}  // namespace fenceline::client
