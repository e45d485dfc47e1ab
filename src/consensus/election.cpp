#include "consensus/election.h"

#include <bit>

#include <fmt/core.h>

#include "consensus/health_metrics.h"
#include "consensus/replica_protocol.h"

namespace fenceline::consensus {
namespace {

// Whether a memory majority answers, but fewer nodes have entered this replica's term. That lasts
// if the requests of a witness quorum meet only at nodes which the other replicas do not reach.
bool is_term_pending(const ReplicaContext& context) {
  const learner::NodeSet entered = context.remote.select_nodes([&](const learner::NodeView& node) {
    return node.is_active() && node.get_table().epoch.term == context.remote.get_epoch().term;
  });
  return context.remote.has_active_majority() &&
         entered.count() < context.get_quorums().memory_majority;
}

}  // namespace

std::optional<uint64_t> Election::poll_term() {
  const uint64_t term = context_.remote.get_epoch().term;
  if (term_ ? *term_ == term : !context_.remote.has_active_majority()) {
    return std::nullopt;
  }
  if (term_) {
    count_leader_change(term);
    record_deposition(term);
    replication_monitor_.on_term_change();
  }
  term_ = term;
  term_start_time_ = context_.host.get_time();
  candidacy_ping_id_ = context_.remote.start_ping(ByteView{});
  pinged_nodes_ = context_.remote.select_nodes(&learner::NodeView::is_active);
  suspicions_.reset();
  // With a standing vote, the transfer's first requests can start an earlier term.
  if (transfer_term_ <= term) {
    transfer_term_.reset();
  }
  has_leader_resigned_ = false;
  first_decided_count_.reset();
  exclusion_time_.reset();
  disconnect_time_.reset();
  // A term that this replica had meant to skip is not waited out. Suspecting every unreachable
  // leader at once would let two replicas that cannot reach each other depose each other for ever.
  if (requested_term_ > term && !context_.links.get_available_replicas()[get_leader().value]) {
    disconnect_time_ = context_.host.get_time();
  }
  detector_.on_term_change();
  return term;
}

TimePoint Election::poll() {
  if (!term_) {
    return kNoDeadline;
  }
  const TimePoint now = context_.host.get_time();
  const bool is_pending = is_term_pending(context_);
  if (is_pending) {
    // No leader can open the term yet, and a timeout would take this replica further ahead.
    detector_.restart_timeout();
    // The replicas in the earlier term may still decide, but without this one.
    if (now >= repeat_time_) {
      context_.starvation.record_report();
      context_.links.send_to_all(StarvationReport{});
    }
  }
  const TimePoint deadline = detector_.poll();
  poll_candidacy();
  update_suspicions();
  update_request();
  if (is_pending) {
    repeat_time_ = std::min(repeat_time_, now + context_.timeouts.get_echo_timeout() / 4);
  }
  return std::min(deadline, repeat_time_);
}

void Election::update_request() {
  if (!term_) {
    return;
  }
  const uint64_t term = choose_term();
  const TimePoint now = context_.host.get_time();
  if (requested_term_ != term || now >= repeat_time_) {
    repeat_time_ = term > *term_ ? now + kRequestRepeatInterval : kNoDeadline;
    withdrawal_count_ += requested_term_ > term ? 1 : 0;
    requested_term_ = term;
    context_.remote.set_standing_request(memory::TermRequest{term});
  }
}

void Election::record_resignation() {
  has_leader_resigned_ |= term_ && context_.links.has_resigned(context_.config.get_leader(*term_));
}

void Election::on_replica_disconnected(ReplicaId replica) {
  if (replica == get_leader()) {
    disconnect_time_ = context_.host.get_time();
  }
}

bool Election::request_transfer(uint64_t term) {
  if (!term_ || term <= *term_ || term - *term_ > context_.config.get_replica_count()) {
    return false;
  }
  transfer_term_ = term;
  return true;
}

void Election::collect_metrics(Metrics& metrics) const {
  collect_health_metrics(context_, detector_.get_last_decision_time(), metrics);
  metrics.add_gauge("leader_timeout_microseconds",
                    context_.timeouts.get_leader_timeout() / std::chrono::microseconds(1));
  for (size_t cause = 0; cause < kSuspicionNames.size(); ++cause) {
    metrics.add_counter("leader_changes_total", leader_change_counts_[cause],
                        {"cause", std::string(kSuspicionNames[cause])});
  }
  metrics.add_counter("leader_changes_total", joined_term_count_, {"cause", "joined"});
  metrics.add_counter("withdrawn_term_requests_total", withdrawal_count_);
  metrics.add_counter("discarded_timeouts_total", detector_.get_discarded_timeout_count());
  metrics.add_counter("lies_detected_total", equivocation_count_, {"kind", "equivocation"});
  metrics.add_counter("lies_detected_total", stale_term_count_, {"kind", "stale_term"});
}

void Election::count_leader_change(uint64_t term) {
  // The resignation and the new term can arrive between two calls of update_suspicions.
  record_resignation();
  if (has_leader_resigned_) {
    set_suspicion(Suspicion::kTransfer, true);
    set_suspicion(Suspicion::kDisconnected, false);
  }
  const size_t cause = std::countr_zero(suspicions_.to_ulong());
  ++(suspicions_.any() ? leader_change_counts_[cause] : joined_term_count_);
  context_.host.write_log(
      wire::LogLevel::kInfo,
      fmt::format("entering term {} led by {}, cause: {}", term,
                  to_string(to_principal(get_leader())),
                  suspicions_.any() ? kSuspicionNames[cause] : std::string_view("joined")));
}

void Election::record_deposition(uint64_t next_term) {
  // Its own suspicion is no criterion: the term can end before this replica votes, and replicas
  // that skip different leaders get the lowest of their terms.
  const ReplicaId leader = context_.config.get_leader(*term_);
  if (!transfer_term_ && context_.links.get_available_replicas()[leader.value]) {
    deposed_replicas_.push_back(leader);
  }
  std::erase(deposed_replicas_, context_.config.get_leader(next_term));
  if (deposed_replicas_.size() > context_.config.max_byzantine_replicas) {
    deposed_replicas_.erase(deposed_replicas_.begin());
  }
}

void Election::poll_candidacy() {
  if (!candidacy_ping_id_) {
    return;
  }
  const learner::NodeSet active = context_.remote.select_nodes(&learner::NodeView::is_active);
  if ((active & ~std::exchange(pinged_nodes_, active)).any()) {
    context_.remote.start_ping(ByteView{});
  }
  if (context_.remote.count_ping_replies(*candidacy_ping_id_) >=
      context_.get_quorums().memory_majority) {
    candidacy_ping_id_.reset();
    context_.links.send_candidacy(*term_);
  }
}

void Election::update_suspicions() {
  if (disconnect_time_) {
    // Decisions that were in flight when the leader died do not show that it is alive.
    const TimePoint drained_time = *disconnect_time_ + context_.timeouts.get_leader_timeout() / 2;
    if (context_.links.get_link(get_leader()) ||
        detector_.get_last_decision_time() > drained_time) {
      disconnect_time_.reset();
    }
  }
  set_suspicion(Suspicion::kDisconnected, disconnect_time_.has_value());
  set_suspicion(Suspicion::kTimeout, detector_.has_timed_out());
  const bool are_learners_excluded = replication_monitor_.poll_suspicion();
  set_suspicion(Suspicion::kExclusion, poll_exclusion() || are_learners_excluded);
  set_suspicion(Suspicion::kTransfer, transfer_term_ || context_.links.has_resigned(get_leader()));
  if (!suspicions_[static_cast<size_t>(Suspicion::kEquivocation)] && has_equivocation()) {
    ++equivocation_count_;
    set_suspicion(Suspicion::kEquivocation, true);
  }
  if (!suspicions_[static_cast<size_t>(Suspicion::kStaleTerm)] && poll_stale_term()) {
    ++stale_term_count_;
    set_suspicion(Suspicion::kStaleTerm, true);
  }
}

bool Election::has_equivocation() const {
  const broadcast::RegionCopy* longest = nullptr;
  for (const learner::NodeView& node : context_.remote.get_views()) {
    const learner::LogView* log = node.find_log(context_.remote.get_epoch());
    if (log == nullptr) {
      continue;
    }
    if (longest != nullptr && longest->conflicts_with(log->copy)) {
      return true;
    }
    if (longest == nullptr || longest->get_length() < log->copy.get_length()) {
      longest = &log->copy;
    }
  }
  return false;
}

// The layer above attributes a batch to the leader of the term that it names, so a leader that
// names an earlier term would escape the checks there.
bool Election::poll_stale_term() {
  if (const learner::Position& decided = context_.get_decided();
      !first_decided_count_ && decided.prefix.epoch.term == term_) {
    first_decided_count_ = decided.batch_count;
  }
  return first_decided_count_ && learner_.get_delivered_count() > *first_decided_count_ &&
         learner_.get_delivered_term() < term_;
}

// A leader that commits but never raises the round would keep a restarted node faulty for ever.
bool Election::poll_exclusion() {
  const learner::NodeSet excluded =
      context_.remote.select_nodes([&](const learner::NodeView& node) {
        return node.is_active() && node.get_table().needs_epoch_above(context_.remote.get_epoch());
      });
  if (excluded.none()) {
    exclusion_time_.reset();
    return false;
  }
  exclusion_time_ = exclusion_time_.value_or(context_.host.get_time());
  return detector_.get_last_decision_time() > *exclusion_time_ + kReadmissionTimeout;
}

learner::NodeSet Election::select_successors() const {
  if (context_.config.max_byzantine_replicas == 0) {
    // One request ends a term, so it must come from a replica that could serve in the next.
    if (!context_.remote.has_active_majority()) {
      return {};
    }
    // Any other successor may be as unreachable for this replica's bundles as the leader is.
    if (suspicions_[static_cast<size_t>(Suspicion::kCensorship)] &&
        !context_.links.has_resigned(context_.self)) {
      return learner::NodeSet().set(context_.self.value);
    }
  }
  learner::NodeSet successors = context_.links.get_available_replicas();
  // In a young term, the candidacies of correct replicas may still be in transit.
  if (const learner::NodeSet candidates = context_.links.get_candidates(*term_);
      candidates.count() >= context_.get_quorums().witness &&
      context_.host.get_time() >= term_start_time_ + context_.timeouts.get_leader_timeout() / 2) {
    successors = candidates;
  }
  learner::NodeSet preferred = learner::NodeSet(successors).reset(get_leader().value);
  for (const ReplicaId replica : deposed_replicas_) {
    preferred.reset(replica.value);
  }
  return preferred.any() ? preferred : successors;
}

uint64_t Election::choose_term() const {
  if (transfer_term_) {
    return *transfer_term_;
  }
  if (suspicions_.any()) {
    const learner::NodeSet successors = select_successors();
    for (uint32_t step = 1; step <= context_.config.get_replica_count(); ++step) {
      if (successors[context_.config.get_leader(*term_ + step).value]) {
        return *term_ + step;
      }
    }
  }
  return *term_;
}

}  // namespace fenceline::consensus
