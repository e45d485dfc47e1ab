#include "client/session.h"

#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

// The client stops sending while the leader's link has this much queued.
constexpr size_t kMaxBacklogBytes = 64 * kKiB;

// An escalation carries a full run once the oldest entry is this old. Otherwise a leader could
// ration a deep pipeline by sequencing just one entry beyond each escalation.
constexpr Duration kFullEscalationAge = std::chrono::seconds(2);

static_assert(Session::kMaxPendingEntries < sequencer::kMaxAttestationCount);

}  // namespace

Session::Session(ClientContext& context, ReplicaSet& replicas, LeaderMonitor& monitor,
                 uint64_t number, std::optional<uint64_t> signed_through_term)
    : context_(context),
      replicas_(replicas),
      monitor_(monitor),
      pacer_(context.config.tuning.escalation_timeout),
      admission_(replicas.get_admission()),
      log_(context, number, signed_through_term) {}

void Session::on_link_up(wire::LinkId link) {
  if (requested_end_ > log_.get_first_sequence()) {
    context_.host.send(link, make_attestation_request());
  }
}

void Session::on_message(ReplicaId sender, const sequencer::Acknowledgment& acknowledgment) {
  if (acknowledgment.entry.session != get_number()) {
    return;
  }
  const uint64_t sequence = acknowledgment.entry.sequence;
  PendingEntry* entry = log_.find_entry(sequence);
  sequencer::ReplicaMask invalid_replicas = 0;
  if (entry != nullptr && !entry->confirmation) {
    const sequencer::ReplicaMask valid_replicas =
        replicas_.verify_macs(acknowledgment, entry->digest);
    invalid_replicas = acknowledgment.replicas & ~valid_replicas;
    if (replicas_.is_quorum(valid_replicas)) {
      entry->confirmation = Confirmation{acknowledgment.entry, acknowledgment.path};
      replicas_.raise_term(acknowledgment.term);
    }
  }
  // Valid MACs count whoever relays them, but a follower must not be able to discredit the leader.
  if (!is_leader(sender)) {
    return;
  }
  monitor_.record_acknowledgment(acknowledgment.entry, invalid_replicas);
  if (entry == nullptr) {
    return;
  }
  entry->is_relayed = true;
  const PendingEntry* previous_entry = log_.find_entry(sequence - 1);
  if (!entry->confirmation && sequence >= requested_end_) {
    // The later entries were sent without the new exclusions, so their MACs will fail too.
    request_attestations(log_.get_end_sequence());
  } else if (previous_entry != nullptr && !previous_entry->confirmation) {
    require_attestations(sequence);
  }
}

void Session::on_message(ReplicaId sender, const sequencer::AlreadyDecided& notice) {
  if (notice.session == get_number() && is_leader(sender) && log_.get_entry_count() > 0) {
    require_attestations(
        std::clamp(notice.next_sequence, log_.get_first_sequence() + 1, log_.get_end_sequence()));
  }
}

void Session::on_message(ReplicaId sender, const sequencer::DirectAttestation& message) {
  const sequencer::Attestation& attestation = message.attestation;
  const uint64_t sequence = attestation.entry.sequence;
  PendingEntry* entry = log_.find_entry(sequence);
  if (attestation.entry.session != get_number() || entry == nullptr || entry->confirmation ||
      !replicas_.is_quorum(attestation_votes_[sequence].add_vote(sender, attestation))) {
    return;
  }
  replicas_.raise_term(attestation.term);
  if (attestation.digest == entry->digest) {
    entry->confirmation = Confirmation{attestation.entry, message.path};
    monitor_.record_direct_confirmation(attestation, entry->is_relayed);
    // The entry was decided before its escalation arrived, so later ones may be decided too.
    if (sequence < escalated_end_ && message.path.message_delays == 0) {
      require_attestations(log_.get_end_sequence());
    }
  } else {
    record_failure({sequence, attestation.term});
  }
}

void Session::on_message(ReplicaId sender, const sequencer::SessionEnd& message) {
  if (message.session == get_number() &&
      replicas_.is_quorum(end_sequence_votes_.add_vote(sender, message.end_sequence))) {
    record_failure({message.end_sequence, std::nullopt});
    if (log_.find_entry(message.end_sequence - 1) != nullptr) {
      require_attestations(message.end_sequence);
    }
  }
}

void Session::on_message(ReplicaId sender, const sequencer::AttestationsExpired& message) {
  if (message.session == get_number() &&
      replicas_.is_quorum(expired_sequence_votes_.add_vote(sender, message.first_sequence))) {
    expired_sequence_ = message.first_sequence;
  }
}

void Session::record_failure(const SessionFailure& failure) {
  // A late answer to a request about the opening can name an entry that is confirmed by now.
  if (failure.sequence >= log_.get_first_sequence() &&
      (!failure_ || failure.sequence < failure_->sequence)) {
    failure_ = failure;
  }
}

void Session::send_entries() {
  if (admission_ != replicas_.get_admission()) {
    admission_ = replicas_.get_admission();
    context_.counters.resent_pipelines += sent_end_ > log_.get_first_sequence() ? 1 : 0;
    sent_end_ = 0;
    monitor_.record_leader_change();
    if (requested_end_ > log_.get_end_sequence()) {
      request_attestations(log_.get_end_sequence());
    }
  }
  sent_end_ = std::max(sent_end_, log_.get_first_sequence());
  while (sent_end_ < log_.get_end_sequence() && can_send_to_leader()) {
    const EntryRun run = log_.get_run(sent_end_, log_.get_end_sequence());
    context_.host.send(admission_->link,
                       sequencer::Submission{.path = wire::CausalPath{}.add_message(),
                                             .excluded_replicas = monitor_.get_excluded_replicas(),
                                             .entries = run.bytes});
    sent_end_ = run.end_sequence;
  }
}

bool Session::can_append_entry(bool has_full_run) {
  const size_t max_entry_count =
      log_.is_signed_in_term(replicas_.get_term()) ? kMaxPendingSignedEntries : kMaxPendingEntries;
  const bool is_open = log_.get_first_sequence() > 0 && !has_close_entry_ && !failure_;
  if (!is_open || log_.get_entry_count() >= max_entry_count || !replicas_.has_links()) {
    return false;
  }
  if (context_.host.get_time() < get_pacing_time(has_full_run)) {
    return false;
  }
  // While no leader takes entries, one entry starts the timeout and the rest wait until it expires.
  return can_send_to_leader() || log_.get_entry_count() == 0 ||
         context_.host.get_time() >= get_escalation_deadline();
}

TimePoint Session::get_pacing_time(bool has_full_run) {
  const TimePoint newest_time = log_.get_last_append_time();
  // The entries of one poll leave together.
  if (newest_time == context_.host.get_time()) {
    return {};
  }
  const PendingEntry* oldest = log_.find_entry(log_.get_first_sequence());
  const Duration age = oldest == nullptr ? Duration{} : newest_time - oldest->append_time;
  return newest_time + pacer_.get_interval(age, has_full_run);
}

void Session::append_close(uint64_t last_order_number) {
  log_.append_close(last_order_number);
  has_close_entry_ = true;
}

TimePoint Session::check_timeout() {
  if (context_.host.get_time() >= get_escalation_deadline()) {
    escalate_entries();
  }
  return get_escalation_deadline();
}

// The timeout runs on the age of the oldest entry and not on progress, which a leader could ration.
TimePoint Session::get_escalation_deadline() {
  const uint64_t sequence = log_.get_first_sequence();
  const PendingEntry* entry = log_.find_entry(sequence);
  if (entry == nullptr || !replicas_.has_links()) {
    return kNoDeadline;
  }
  const Duration timeout = monitor_.get_escalation_timeout();
  return std::max({entry->append_time + timeout,
                   escalation_time_ + (depends_on_escalation() ? timeout / 2 : timeout),
                   replicas_.get_term_start_time() + context_.config.tuning.escalation_timeout});
}

// Under overload every client times out, so an escalation must add little load. The oldest entry is
// enough to expose a censor; more are needed only if the leader sequences nothing else.
void Session::escalate_entries() {
  const uint64_t first_sequence = log_.get_first_sequence();
  const Duration age = context_.host.get_time() - log_.find_entry(first_sequence)->append_time;
  const bool needs_full_run = depends_on_escalation() || age >= kFullEscalationAge;
  const EntryRun run =
      log_.get_run(first_sequence, needs_full_run ? log_.get_end_sequence()
                                                  : std::max(escalated_end_, first_sequence + 1));
  escalated_end_ = run.end_sequence;
  escalation_time_ = context_.host.get_time();
  monitor_.record_escalation();
  // A request that covers future entries spares them the timeout.
  request_attestations(monitor_.is_leader_withholding()
                           ? first_sequence + sequencer::kMaxAttestationCount
                           : std::clamp(requested_end_, run.end_sequence, log_.get_end_sequence()));
  if (run.bytes.size() <= sequencer::kMaxUnrequestedEscalationBytes) {
    send_escalation(run, kAllReplicas);
  } else {
    offer_recipients_ = kAllReplicas;
    replicas_.broadcast_message(sequencer::EscalationOffer{});
  }
}

void Session::on_message(ReplicaId sender, const sequencer::EscalationRequest& /*request*/) {
  const sequencer::ReplicaMask recipient = offer_recipients_ & sequencer::to_mask(sender);
  offer_recipients_ &= ~recipient;
  if (recipient != 0 && log_.get_first_sequence() < escalated_end_) {
    send_escalation(log_.get_run(log_.get_first_sequence(), escalated_end_), recipient);
  }
}

void Session::send_escalation(const EntryRun& run, sequencer::ReplicaMask recipients) {
  const crypto::Signature signature =
      sequencer::sign_escalation(context_.key, context_.config.id, run.bytes);
  replicas_.broadcast_message(sequencer::Escalation{run.bytes, signature}, recipients);
}

void Session::require_attestations(uint64_t end_sequence) {
  if (end_sequence > requested_end_) {
    request_attestations(end_sequence);
  }
}

void Session::request_attestations(uint64_t end_sequence) {
  requested_end_ = end_sequence;
  replicas_.broadcast_message(make_attestation_request());
}

sequencer::AttestationRequest Session::make_attestation_request() const {
  return {.session = get_number(),
          .first_sequence = log_.get_first_sequence(),
          .count = static_cast<uint32_t>(requested_end_ - log_.get_first_sequence()),
          .opening_nonce = log_.get_unconfirmed_nonce()};
}

std::optional<ConfirmedEntry> Session::take_confirmed_entry() {
  const uint64_t sequence = log_.get_first_sequence();
  const PendingEntry* entry = log_.find_entry(sequence);
  if (entry == nullptr || !entry->confirmation) {
    return std::nullopt;
  }
  pacer_.record_confirmation(entry->size, entry->append_time, context_.host.get_time());
  const ConfirmedEntry confirmed{entry->kind, entry->order_count, *entry->confirmation};
  log_.remove_oldest_entry();
  attestation_votes_.erase(sequence);
  return confirmed;
}

std::optional<SessionFailure> Session::get_failure() const {
  return failure_ && failure_->sequence == log_.get_first_sequence() ? failure_ : std::nullopt;
}

bool Session::is_leader(ReplicaId replica) const {
  return admission_ && context_.config.get_leader(admission_->term) == replica;
}

bool Session::can_send_to_leader() const {
  return admission_ && context_.host.get_backlog_bytes(admission_->link) < kMaxBacklogBytes;
}

}  // namespace fenceline::client
