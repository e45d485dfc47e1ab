#include "client/routing/ingress_selector.h"

#include <bit>

#include <fmt/format.h>

namespace fenceline::client {
namespace {

using session::ReplicaMask;
using session::to_mask;

// A move discards the entries that the ingress has queued. A client with no other link would
// therefore never reach the head of a long queue, if it moved there again after each timeout.
constexpr uint8_t kTimeoutsPerRepeatedMove = 5;
// Bounds the moves before a raised timeout, until one expires or no request is pending. Replies to
// a probe can be false, and omit delays on the client's side, so unlimited moves could each
// supersede the last.
constexpr uint32_t kEarlyMovesPerFault = 2;
// Two liars that trickle the client's bytes then cost it 3 s, with the default timeout.
constexpr uint8_t kMaxPostponedChecks = 2;

}  // namespace

IngressSelector::IngressSelector(ClientContext& context, const ReplicaSet& replicas,
                                 ReplicaLinks& links, bool has_standby_link)
    : QueryRoute(context, replicas),
      links_(links),
      rebalancer_(context, replicas, links, *this, has_standby_link,
                  std::bind_front(&IngressSelector::enter_ingress, this)) {
  links_.request_link();
}

void IngressSelector::change_state(Event event) {
  using enum State;
  // By state, then by event. An event that cannot occur in a state leaves it unchanged.
  constexpr std::array<std::array<State, 4>, 4> kNextStates{{
      {kConnected, kConnecting, kConnecting, kConnecting},
      {kConnected, kConnecting, kRecovering, kConnected},
      {kRecovering, kReconnecting, kRecovering, kConnected},
      {kRecovering, kReconnecting, kReconnecting, kConnecting},
  }};
  constexpr std::array<std::string_view, 4> kStateNames{"connecting", "connected", "recovering",
                                                        "reconnecting"};
  constexpr std::array<std::string_view, 4> kCauses{"it has an ingress", "it has no ingress",
                                                    "its ingress has failed",
                                                    "its oldest request has completed"};
  const State state = kNextStates.at(static_cast<size_t>(state_)).at(static_cast<size_t>(event));
  if (std::exchange(state_, state) != state) {
    context_.host.write_log(
        wire::LogLevel::kInfo,
        fmt::format("the client is {}: {}", kStateNames.at(static_cast<size_t>(state)),
                    kCauses.at(static_cast<size_t>(event))));
  }
}

void IngressSelector::on_link_up(ReplicaId replica) {
  const auto has_failed = [this](ReplicaId id) { return (failed_replicas_ & to_mask(id)) != 0; };
  if (!ingress_ || (has_failed(ingress_->replica) && !has_failed(replica))) {
    enter_ingress(replica);
  } else {
    rebalancer_.on_link_up(replica);
  }
}

void IngressSelector::on_status(ReplicaId sender, const session::IngressStatus& status) {
  if (status.preferred_ingress.value >= context_.config->get_replica_count()) {
    ++context_.counters.rejected_frames;
    return;
  }
  storage_full_reporters_ &= ~to_mask(sender);
  storage_full_reporters_ |= status.is_storage_full ? to_mask(sender) : 0;
  rebalancer_.on_hint(sender, status.preferred_ingress);
}

void IngressSelector::reject_ingress(ReplicaId sender) {
  if (ingress_ && ingress_->replica == sender) {
    ingress_->is_rejected = true;
  }
}

void IngressSelector::redial_links() {
  const std::optional<Ingress> previous = std::exchange(ingress_, std::nullopt);
  change_state(Event::kIngressLeft);
  links_.retain_replicas(previous ? to_mask(previous->replica) : 0);
  links_.redial_replicas(UINT16_MAX);
  links_.request_link();
}

TimePoint IngressSelector::poll(TimePoint oldest_request_time) {
  const TimePoint now = context_.host.get_time();
  rebalancer_.set_idle(oldest_request_time == kNoDeadline);
  if (const std::optional<Duration> latency = timer_.update_requests(oldest_request_time, now)) {
    record_completion(*latency, now);
    early_move_count_ = oldest_request_time == kNoDeadline ? 0 : early_move_count_;
  }
  if (ingress_ && now >= timer_.get_check_time()) {
    check_ingress(*ingress_, oldest_request_time, now);
  } else if (ingress_ && now >= get_probe_time()) {
    probe_.send_requests(context_.host, links_);
  }
  if (ingress_ &&
      (ingress_->is_rejected || links_.find_link(ingress_->replica) != ingress_->link)) {
    context_.counters.rejected_ingresses += ingress_->is_rejected ? 1 : 0;
    leave_failed_ingress(ingress_->replica, now);
  } else if (ingress_ && now >= rebalancer_.get_rebalance_time()) {
    failed_replicas_ = 0;
    rebalancer_.rebalance_ingress(ingress_->replica, now);
  }
  const TimePoint link_time = links_.poll(now);
  if (!ingress_) {
    return link_time;
  }
  const TimePoint check_time = timer_.get_check_time();
  return std::min({link_time, check_time, get_probe_time(), rebalancer_.get_rebalance_time(),
                   congestion_.poll(ingress_->link, check_time, now)});
}

void IngressSelector::record_completion(Duration latency, TimePoint now) {
  change_state(Event::kRequestCompleted);
  if (ingress_) {
    ingress_->timeout_count = 0;
    if (latency < context_.config->tuning.ingress_timeout) {
      ingress_->postponed_check_count = 0;
    }
  }
  rebalancer_.record_completion(latency, now);
}

// The first timeout needs no probe, so a short stall causes no traffic.
TimePoint IngressSelector::get_probe_time() const {
  if ((state_ == State::kConnected && !timer_.is_raised()) ||
      timer_.get_check_time() == kNoDeadline) {
    return kNoDeadline;
  }
  const TimePoint time = get_probe_start_time();
  return probe_.get_start_time() < time ? time : kNoDeadline;
}

TimePoint IngressSelector::get_probe_start_time() const {
  return timer_.get_check_time() -
         timeouts::get_probe_lead_time(context_.config->tuning.ingress_timeout);
}

ReplicaMask IngressSelector::select_slow_replicas(Duration timeout) const {
  const bool is_current = probe_.get_start_time() >= get_probe_start_time();
  return is_current ? probe_.select_replicas(timeout / kMaxLatencyRatio) : 0;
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
  ingress.has_answered_probe |= (repliers & to_mask(ingress.replica)) != 0;
  const bool is_delay_explained = ingress.has_answered_probe && replicas_.is_quorum(slow_replicas);
  // A correct replica is fast, or the ingress is silent while others reply.
  const bool is_ingress_suspect =
      ingress.has_answered_probe ? replicas_.is_quorum(repliers & ~slow_replicas) : repliers != 0;
  // The next replicas can be silent too, whereas a quorum includes a correct one.
  const ReplicaMask preferred_replicas =
      !ingress.has_answered_probe && replicas_.is_quorum(repliers) ? repliers : 0;
  // This many replicas may lie or be cut off. With f = 0, a quorum is one, which may be cut off.
  const uint32_t max_fault_count =
      context_.config->get_replica_count() - replicas_.get_quorum_size();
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
    // The next probe needs more replies for either quorum. Without any reply, all linked replicas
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
  const uint32_t replica_count = context_.config->get_replica_count();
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
  if (state_ == State::kConnected) {
    rebalancer_.record_failure(replica, now);
  }
  change_state(Event::kIngressFailed);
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
    change_state(Event::kIngressLeft);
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
  change_state(Event::kIngressEntered);
  rebalancer_.on_ingress_change(is_hinted);
  restart_timers(now, /*keeps_deadline=*/is_hinted);
}

void IngressSelector::restart_timers(TimePoint now, bool keeps_deadline) {
  if (!keeps_deadline) {
    timer_.restart_timer(now);
  }
  rebalancer_.postpone_rebalancing(now);
}

Error IngressSelector::describe_timeout() const {
  if (is_storage_full()) {
    return {ErrorCode::kNoSpace,
            "the disks of the memory nodes are full; free space or set a retention rule"};
  }
  Error error{ErrorCode::kTimeout,
              fmt::format("timed out with {} of {} replicas connected; run `fenceline status`",
                          links_.count_links(), context_.config->get_replica_count())};
  if (const std::optional<Error> cause = links_.get_connection_error()) {
    error.message += fmt::format(" (last connection error: {})", cause->message);
  }
  return error;
}

}  // namespace fenceline::client
