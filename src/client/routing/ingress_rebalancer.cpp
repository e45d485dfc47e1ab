#include "client/routing/ingress_rebalancer.h"

#include <bit>

#include <fmt/format.h>

#include "session/session_crypto.h"

namespace fenceline::client {

using session::ReplicaMask;
using session::to_mask;
using timeouts::kLatencyMargin;

void IngressRebalancer::set_state(State state, std::string_view cause) {
  if (state == state_ && state == State::kSettled) {
    return;
  }
  // A probe starts again if the candidate's link is replaced.
  FENCELINE_CHECK(state == State::kSettled ||
                  (state == State::kProbing
                       ? state_ == State::kDialingFaster || state_ == State::kProbing
                       : state_ == State::kSettled));
  constexpr std::array<std::string_view, 4> kActions{"drops", "dials", "dials", "probes"};
  state_ = state;
  context_.host.write_log(
      wire::LogLevel::kInfo,
      fmt::format("the client {} its candidate, replica {}: {}",
                  kActions.at(static_cast<size_t>(state)), candidate_.value, cause));
}

void IngressRebalancer::on_ingress_change(bool is_hinted) {
  is_hint_unverified_ = is_hinted;
  was_hinted_while_idle_ = is_hinted && is_idle_;
  sampler_.restart_window(context_.host.get_time());
  median_latency_ = {};
  set_state(State::kSettled, "the ingress has changed");
}

void IngressRebalancer::on_link_up(ReplicaId replica) {
  if (state_ != State::kSettled && candidate_ == replica) {
    try_candidate();
  }
}

void IngressRebalancer::on_hint(ReplicaId sender, ReplicaId preferred_ingress) {
  hints_[sender.value] = preferred_ingress;
  if (select_hinted_replica(context_.host.get_time())) {
    schedule_rebalancing();
  }
}

void IngressRebalancer::on_leader_change(ReplicaId sender, ReplicaId former_leader) {
  const TimePoint now = context_.host.get_time();
  // Avoiding `former_leader` keeps a liar from drawing the client away from it again and again.
  if (route_.is_ingress(former_leader) && sender != former_leader &&
      !avoidance_.is_avoided(sender, now)) {
    ++context_.counters.followed_hints;
    avoidance_.record_failure(former_leader, now);
    move_client_(sender, /*is_hinted=*/true);
  }
}

void IngressRebalancer::record_completion(Duration latency, TimePoint now) {
  // The standby's handshake must not compete with the first request.
  rebalance_time_ = min_latency_ == Duration::max() ? now : rebalance_time_;
  const bool was_distant = min_latency_ > kLatencyMargin;
  min_latency_ = std::min(min_latency_, latency);
  if (was_distant && select_hinted_replica(now)) {
    schedule_rebalancing();
  }
}

void IngressRebalancer::record_sample(TimePoint acceptance_time, TimePoint now) {
  // A request waits for one round before it is sent, and its reply for another.
  const Duration local_delay = round_duration_ != nullptr ? 2 * *round_duration_ : Duration::zero();
  const std::optional<Duration> median = sampler_.record_sample(
      acceptance_time, std::max(now - acceptance_time - local_delay, Duration::zero()), now);
  if (!median) {
    return;
  }
  median_latency_ = *median;
  is_hint_unverified_ = false;
  if (state_ == State::kSettled && select_faster_replica(now)) {
    rebalance_time_ = now;
  } else if (select_hinted_replica(now)) {
    schedule_rebalancing();
  }
}

void IngressRebalancer::schedule_rebalancing() {
  if (rebalance_time_ == kNoDeadline) {
    rebalance_time_ = context_.host.get_time() + context_.add_jitter(timeouts::kRebalanceDelay);
  }
}

void IngressRebalancer::postpone_rebalancing(TimePoint now) {
  rebalance_time_ = now + route_.get_timer().get_timeout() +
                    context_.draw_duration(timeouts::kMinPostponement, timeouts::kMaxPostponement);
}

void IngressRebalancer::rebalance_ingress(ReplicaId ingress, TimePoint now) {
  rebalance_time_ = kNoDeadline;
  if (state_ != State::kSettled) {
    avoidance_.record_failure(candidate_, now);
    set_state(State::kSettled, "it has timed out");
  }
  if (const std::optional<ReplicaId> faster = select_faster_replica(now)) {
    candidate_ = *faster;
    set_state(State::kDialingFaster, "the ingress is slow");
  } else if (const std::optional<ReplicaId> hinted = select_hinted_replica(now)) {
    candidate_ = *hinted;
    set_state(State::kDialingHinted, "the ingress recommends it");
    rebalance_time_ = now + timeouts::kHintedDial;
  }
  const auto standby = links_.find_replica([&](ReplicaId id) {
    return has_standby_link_ && id != ingress && links_.find_link(id) &&
           !avoidance_.has_failed(id, now);
  });
  links_.retain_replicas(to_mask(ingress) | to_mask(standby.value_or(ingress)) |
                         to_mask(state_ != State::kSettled ? candidate_ : ingress));
  if (state_ != State::kSettled) {
    schedule_rebalancing();
    try_candidate();
  } else if (has_standby_link_ && !standby) {
    links_.request_link();
  }
}

std::optional<ReplicaId> IngressRebalancer::select_faster_replica(TimePoint now) const {
  const std::optional<Ingress>& ingress = route_.get_ingress();
  const Duration target_latency = median_latency_ - kLatencyMargin;
  if (!ingress || target_latency <= Duration::zero()) {
    return std::nullopt;
  }
  ReplicaMask slow_replicas = to_mask(ingress->replica);
  ReplicaMask candidates = 0;
  for (uint32_t index = 0; index < context_.config->get_replica_count(); ++index) {
    if (avoidance_.get_latency({index}, now) >= target_latency) {
      slow_replicas |= to_mask({index});
    } else if (!route_.is_ingress({index}) && !avoidance_.has_failed({index}, now)) {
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

std::optional<ReplicaId> IngressRebalancer::select_hinted_replica(TimePoint now) const {
  const std::optional<Ingress>& ingress = route_.get_ingress();
  // A move delays orders by round trips, which costs a distant client more than any hint gains.
  const bool is_distant = min_latency_ > kLatencyMargin;
  if (!ingress || is_hint_unverified_ || (is_distant && !is_idle_ && !was_hinted_while_idle_)) {
    return std::nullopt;
  }
  const std::optional<ReplicaId> hint = hints_[ingress->replica.value];
  return hint && *hint != ingress->replica && !avoidance_.is_avoided(*hint, now) ? hint
                                                                                 : std::nullopt;
}

void IngressRebalancer::try_candidate() {
  const TimePoint now = context_.host.get_time();
  const IngressTimer& timer = route_.get_timer();
  const std::optional<wire::LinkId> link = links_.find_link(candidate_);
  if (!link) {
    links_.dial_replica(candidate_);
  } else if (state_ != State::kDialingHinted) {
    if (state_ != State::kProbing) {
      probe_ = {};
    }
    probe_.send_time = now;
    probe_.query = {context_.host.generate_random<session::Nonce>()};
    set_state(State::kProbing, "it is linked");
    context_.host.send(*link, session::QueryRequest{.request_id = kProbeRequestId,
                                                    .query = probe_.query,
                                                    .query_class = session::QueryClass::kSession});
  } else if (select_hinted_replica(now) == candidate_ &&
             timer.get_deadline() - now > timer.get_timeout() / 2) {
    ++context_.counters.followed_hints;
    move_client_(candidate_, /*is_hinted=*/true);
  } else {
    set_state(State::kSettled, "the hint is obsolete, or a request is about to time out");
  }
}

// A read waits for no interval, queue or disk, so under load it would beat every ingress. Each
// replica therefore states that difference, which also spares the client a handshake with it.
void IngressRebalancer::on_probe_reply(ReplicaId sender, const session::QueryReply& reply) {
  const std::optional<Ingress>& ingress = route_.get_ingress();
  const auto answer = wire::decode<session::Answer>(reply.answer);
  const auto* status = answer ? std::get_if<session::ClientStatus>(&*answer) : nullptr;
  if (!ingress || state_ != State::kProbing || candidate_ != sender || status == nullptr) {
    return;
  }
  const TimePoint now = context_.host.get_time();
  const ReplicaMask repliers = replicas_.verify_macs(
      session::compute_answer_digest(context_.id, wire::encode(session::Query(probe_.query)),
                                     reply.answer, 0),
      reply.replicas, reply.macs);
  const Duration margin = std::chrono::microseconds(status->latency_margin_us);
  for (const ReplicaId id : links_.get_order()) {
    if ((repliers & to_mask(id)) == 0 || id == ingress->replica) {
      continue;
    }
    if (id == sender) {
      probe_.latency_margin = std::max(margin, kLatencyMargin);
    } else if (margin + kLatencyMargin >= median_latency_ && !avoidance_.has_failed(id, now)) {
      avoidance_.record_latency(id, margin, now);
    }
  }
  probe_.repliers |= repliers;
  if (!replicas_.is_quorum(probe_.repliers) || (probe_.repliers & to_mask(sender)) == 0) {
    return;
  }
  const Duration latency = now - probe_.send_time + probe_.latency_margin - kLatencyMargin;
  if (latency + kLatencyMargin < median_latency_) {
    ++context_.counters.slow_ingresses;
    avoidance_.record_latency(ingress->replica, median_latency_, now);
    move_client_(sender, /*is_hinted=*/false);
  } else {
    avoidance_.record_latency(sender, latency, now);
    set_state(State::kSettled, "it is no faster than the ingress");
  }
}

}  // namespace fenceline::client
