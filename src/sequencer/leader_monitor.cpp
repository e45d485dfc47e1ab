#include "sequencer/leader_monitor.h"

namespace fenceline::sequencer {
namespace {

using consensus::Suspicion;

// Registry changes and read barriers precede all orders at the leader, so load does not delay them.
constexpr Duration kSessionlessTimeout = std::chrono::milliseconds(600);

}  // namespace

LeaderMonitor::LeaderMonitor(const ReplicaContext& context, consensus::ReplicatedLog& log,
                             const RegistryRequests& registry_requests)
    : context_(context),
      log_(log),
      registry_requests_(registry_requests),
      censorship_(context, progress_clock_),
      complaints_(context.config.max_byzantine_replicas) {}

void LeaderMonitor::on_term_change(uint64_t term) {
  term_ = term;
  term_start_ = progress_clock_.get_time();
  progress_clock_.on_term_change();
  censorship_.on_term_change(term);
  read_barriers_.clear_barriers();
  timeout_complaints_ = {};
  complaints_.on_term_change();
  clock_monitor_.on_term_change();
  suspicions_.reset();
}

void LeaderMonitor::on_batch(uint64_t term, const std::optional<BatchHeader>& header) {
  if (term != term_ || !header || log_.is_catching_up()) {
    return;
  }
  const WallTime local_time = context_.host.get_wall_time();
  // After a restart, the last batches from before it are old although the leader's clock is right.
  if (progress_clock_.is_replay_allowed() && header->timestamp < local_time) {
    return;
  }
  if (clock_monitor_.check_timestamp(header->timestamp, local_time, context_.host.get_time())) {
    ++context_.counters.detected_clock_skew;
    context_.host.write_log(wire::LogLevel::kWarning,
                            "the leader's timestamps are far from this host's clock; check time "
                            "synchronization on both hosts");
  }
}

void LeaderMonitor::on_complaint(ClientId client, const Complaint& complaint) {
  ++context_.counters.received_complaints;
  const TimePoint now = context_.host.get_time();
  if (complaint.term != term_ ||
      (complaint.is_timeout && !timeout_complaints_.add_complaint(client, context_.state, now))) {
    return;
  }
  if (!complaints_.add_complaint(client, now, complaint.is_timeout)) {
    ++context_.counters.refused_rate_limit;
  }
}

void LeaderMonitor::on_read_barrier_retry(const ForwardedReadBarrier& barrier, bool should_time) {
  if (log_.get_leader() == context_.self) {
    return;
  }
  if (should_time) {
    read_barriers_.add_barrier(barrier);
  } else if (const std::optional<wire::LinkId> link = log_.get_replica_link(log_.get_leader())) {
    read_barriers_.forward_once(*link, barrier);
  }
}

void LeaderMonitor::on_restore(uint64_t batch_count) {
  // The state may have skipped a timed barrier.
  read_barriers_.clear_barriers();
  if (!std::exchange(has_restored_, true) && batch_count > 0) {
    progress_clock_.on_restart();
  }
}

bool LeaderMonitor::poll_overdue(Duration start) {
  start = std::max(start, term_start_);
  if (sessionless_timer_.start != start) {
    sessionless_timer_ = {.start = start};
  }
  return progress_clock_.poll_expiry(sessionless_timer_, kSessionlessTimeout) &&
         !log_.is_catching_up();
}

Duration LeaderMonitor::poll_registry_change() {
  const config::SignedRegistryChange* change = registry_requests_.find_next_change();
  if (change == nullptr) {
    awaited_change_ = {};
    return progress_clock_.get_time();
  }
  if (awaited_change_.number != change->statement.number) {
    awaited_change_ = {change->statement.number, progress_clock_.get_time()};
  }
  return awaited_change_.start;
}

TimePoint LeaderMonitor::poll() {
  const TimePoint now = context_.host.get_time();
  // Every decision restarts the leader timeout, so each counts here too, even one without a batch.
  if (const memory::LogPrefix& decided = log_.get_decided_prefix();
      counted_decision_.is_before(decided) && decided.epoch.term == term_) {
    counted_decision_ = decided;
    const Duration timeout = compute_forwarding_timeout(log_.get_base_leader_timeout());
    progress_clock_.record_decision(now, timeout / 3, log_.get_decided_batch_count(),
                                    log_.get_delivered_batch_count());
    censorship_.on_progress(timeout);
    log_.set_overloaded(censorship_.is_leader_overloaded());
  }
  TimePoint deadline = complaints_.poll(now);
  if (!censorship_.is_idle()) {
    deadline = std::min(deadline, censorship_.poll(log_.get_replica_link(log_.get_leader())));
  }
  const Duration barrier_start = read_barriers_.forward_barriers(
      log_.get_replica_link(log_.get_leader()), progress_clock_.get_time());
  const bool is_entry_overdue = poll_overdue(std::min(poll_registry_change(), barrier_start));
  const bool is_censoring = is_entry_overdue || censorship_.is_leader_censoring();
  bool has_changed = set_suspicion(Suspicion::kCensorship, is_censoring);
  context_.counters.detected_censorship += has_changed && is_censoring ? 1 : 0;
  has_changed |= set_suspicion(Suspicion::kComplaint, complaints_.has_accepted_complaint());
  has_changed |=
      set_suspicion(Suspicion::kBadSignature, context_.state.has_invalid_signature(term_));
  has_changed |= set_suspicion(Suspicion::kClockSkew, clock_monitor_.is_leader_skewed());
  // The log acts on suspicions in its next poll.
  return has_changed ? now : deadline;
}

bool LeaderMonitor::set_suspicion(Suspicion cause, bool is_suspected) {
  const auto index = static_cast<size_t>(cause);
  if (suspicions_[index] == is_suspected) {
    return false;
  }
  suspicions_[index] = is_suspected;
  if (is_suspected) {
    log_.suspect_leader(cause);
  } else {
    log_.clear_suspicion(cause);
  }
  return true;
}

}  // namespace fenceline::sequencer
