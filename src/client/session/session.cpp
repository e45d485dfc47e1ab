#include "client/session/session.h"

#include "client/session/session_errors.h"
#include "session/session_crypto.h"

namespace fenceline::client {
namespace {

using session::EntryKind;
using session::Numbering;

Numbering select_numbering(const ClientOptions& options) {
  if (options.has_permanent_order_numbers) {
    return Numbering::kPermanent;
  }
  return options.should_resume ? Numbering::kContinue : Numbering::kRestart;
}

}  // namespace

Session::Session(ClientContext& context, const ClientOptions& options, const ReplicaSet& replicas,
                 ReplicaLinks& links, IngressSelector& selector, QueryChannel& queries,
                 OrderQueue& orders, SessionObserver& observer, LeaseBinding lease_binding)
    : context_(context),
      replicas_(replicas),
      links_(links),
      selector_(selector),
      queries_(queries),
      orders_(orders),
      observer_(observer),
      state_(context),
      move_start_time_(context.host.get_time()),
      sender_(context, selector, orders, state_, monitor_,
              lease_binding.lease ? &lease_binding.lease->get_time_proof() : nullptr),
      monitor_(context, options, selector, queries, orders, state_, *this),
      numbering_(select_numbering(options)),
      lease_binding_(std::move(lease_binding)) {}

TimePoint Session::poll() {
  if (!selector_.get_ingress() || state_.has_ended() ||
      (!is_taking_entries() && monitor_.is_changing_site())) {
    return kNoDeadline;
  }
  if (state_.get_phase() == SessionPhase::kOpening && !move_) {
    move_session("the opening is unsent");
  }
  if (selector_.take_congestion()) {
    sender_.record_congestion();
  }
  const EntrySender::AppendResult result =
      log_ && !move_ ? sender_.append_entries(*log_) : EntrySender::AppendResult{};
  if (result.needs_time_proof && !has_pending_entries()) {
    move_session("the proof of the log's time has expired");
  }
  if (!is_awaiting_acknowledgment()) {
    return result.next_attempt_time;
  }
  if (sender_.take_due_retransmission()) {
    if (move_) {
      sender_.resend_entries(move_->number, 0, move_->encoded_entry);
    } else if (log_) {
      const uint64_t sequence = log_->get_first_sequence();
      sender_.resend_entries(log_->get_move_number(), sequence, log_->get_run(sequence).bytes);
    }
  }
  return std::min(result.next_attempt_time, sender_.get_retransmission_time());
}

void Session::open_session(uint64_t number, const session::Nonce& nonce) {
  state_.start_opening(number, nonce);
  leave_lease();
  const uint64_t generation = context_.log.generation.value_or(0);
  if (LeaseBinding binding = lease_binding_; binding.lease) {
    binding.lease = binding.lease->get_site_lease(context_.config->get_membership_number());
    lease_ =
        std::make_unique<LeaseMember>(std::move(binding), context_, replicas_, links_,
                                      session::SessionIdentity{context_.id, nonce}, generation);
  }
  issuer_.emplace(*context_.config, context_.key, context_.id, number, nonce, numbering_,
                  context_.host.generate_random<crypto::Secret>(),
                  lease_ ? std::optional(lease_->get_key()) : std::nullopt, generation,
                  monitor_.get_resumption_time());
  move_.reset();
  first_fresh_move_number_ = 0;
  move_session("the opening is unsent");
}

void Session::end_session(const Error& cause) {
  leave_lease();
  enter_ending_phase(cause);
  resolve_entries(/*fence_sequence=*/UINT64_MAX);
}

void Session::set_limit(const config::RateLimit& limit) {
  orders_.set_limit(limit, context_.host.get_time());
  // The ingress could hold the pending entries for longer than the timeout. A move recalls them.
  if (!limit.is_unlimited() && has_pending_entries() && !move_) {
    move_session("the rate limit has changed");
  }
}

void Session::leave_site() {
  leave_lease();
  if (state_.has_ended()) {
    return;
  }
  if (state_.is_open()) {
    state_.set_phase(SessionPhase::kMoving, "the standby site was promoted");
  }
  move_.reset();
  move_start_time_ = std::min(move_start_time_, context_.host.get_time());
  monitor_.leave_site();
}

void Session::resolve_closed_session() { resolve_entries(/*fence_sequence=*/UINT64_MAX); }

void Session::on_stream_key_change() {
  // Without an ingress no move is issued, and the pending one must not complete under the new key.
  move_.reset();
  move_session("the stream key was rotated");
}

void Session::enter_ending_phase(const Error& cause) {
  state_.set_phase(SessionPhase::kEnding, cause.message);
  end_cause_ = cause;
  move_.reset();
}

void Session::report_end() {
  state_.set_phase(SessionPhase::kEnded, "no entry remains to resolve");
  observer_.on_session_ended(end_cause_);
}

void Session::leave_lease() {
  if (lease_) {
    lease_->record_close();
    lease_.reset();
  }
}

crypto::Digest Session::compute_move_digest(uint32_t move_number) const {
  return session::compute_move_digest(context_.config->id, context_.id, state_.get_number(),
                                      state_.get_nonce(), move_number, context_.stream_key_number);
}

void Session::move_session(std::string_view cause) {
  const std::optional<Ingress>& ingress = selector_.get_ingress();
  if (!issuer_ || !ingress || state_.has_ended() || monitor_.is_changing_site()) {
    return;
  }
  if (state_.is_open()) {
    state_.set_phase(SessionPhase::kMoving, cause);
  } else if (!move_ && selector_.is_storage_full()) {
    // An opening would wait in a bundle until the disks have space, and could then supersede a live
    // session long after this client has given up.
    return;
  }
  const TimePoint now = context_.host.get_time();
  const session::SessionMove payload =
      issuer_->issue_move(ingress->replica, context_.stream_key_number);
  move_ = std::make_unique<Move>(Move{
      .number = payload.number, .digest = compute_move_digest(payload.number), .send_time = now});
  session::append_entry(
      move_->encoded_entry,
      {.kind = EntryKind::kMove, .client = context_.id, .payload = wire::encode(payload)});
  sender_.send_move(move_->number, move_->encoded_entry);
  move_start_time_ = std::min(move_start_time_, now);
}

void Session::resolve_entries(uint64_t fence_sequence) {
  // An earlier fence gives the same outcomes.
  if (is_resolving_) {
    return;
  }
  const uint64_t first_sequence = log_ ? log_->get_first_sequence() : 0;
  const uint64_t end_sequence = log_ ? std::min(fence_sequence, log_->get_end_sequence()) : 0;
  if (end_sequence <= first_sequence) {
    finish_resolution();
    return;
  }
  is_resolving_ = true;
  query_attestations({state_.get_number(), first_sequence,
                      static_cast<uint32_t>(end_sequence - first_sequence),
                      /*should_omit_digests=*/true});
}

void Session::query_attestations(const session::AttestationQuery& query) {
  queries_.start_query<session::Attestations>(
      query, kNoDeadline, std::bind_front(&Session::handle_attestations, this, query));
}

void Session::handle_attestations(session::AttestationQuery query,
                                  const Result<session::Attestations>& attestations) {
  if (state_.get_phase() == SessionPhase::kEnded) {
    return;
  }
  if (!attestations) {
    enter_ending_phase(make_lost_evidence_error());
    report_end();
    return;
  }
  // An entry with this client's digest implies that all earlier ones were applied unchanged.
  bool is_unchanged = false;
  for (auto attestation = attestations->values.rbegin(); attestation != attestations->values.rend();
       ++attestation) {
    PendingEntry* entry = log_ ? log_->find_entry(attestation->sequence) : nullptr;
    if (entry == nullptr) {
      continue;
    }
    if (!is_unchanged && attestation->digest == crypto::Digest{} &&
        std::exchange(query.should_omit_digests, false)) {
      // An ingress has altered one of these entries.
      query_attestations(query);
      return;
    }
    is_unchanged = is_unchanged || entry->digest == attestation->digest;
    if (is_unchanged) {
      ++context_.counters.attested_entries;
      entry->confirmation = Confirmation{attestation->last_slot};
    }
  }
  is_resolving_ = false;
  commit_confirmed_entries();
  finish_resolution();
}

void Session::finish_resolution() {
  log_.reset();
  orders_.unseal_orders();
  orders_.discard_allowance();
  if (state_.get_phase() == SessionPhase::kEnding) {
    report_end();
  } else if (move_ && move_->attestation) {
    finish_move(move_->number, *move_->attestation);
  } else if (state_.is_open() && monitor_.can_continue_session()) {
    if (sender_.is_close_requested() && orders_.get_pending_count() == 0) {
      end_session(make_session_closed_error());
    } else {
      numbering_ = Numbering::kContinue;
      monitor_.continue_session();
    }
  }
}

void Session::finish_move(uint32_t move_number, session::Attestation attestation) {
  const crypto::Secret session_secret =
      session::derive_session_secret(context_.stream_secret, context_.config->id, context_.id,
                                     state_.get_number(), state_.get_nonce());
  last_confirmed_sequence_ = attestation.sequence;
  log_.emplace(context_, move_number, attestation,
               session::derive_order_secret(session_secret, move_number));
  move_.reset();
  move_start_time_ = kNoDeadline;
  const bool was_open = std::exchange(last_confirmed_session_, state_.get_number()) != 0;
  state_.set_phase(SessionPhase::kOpen, "the move is acknowledged");
  if (was_open) {
    ++context_.counters.session_moves;
  } else {
    ++context_.counters.opened_sessions;
    observer_.on_session_opened();
  }
}

void Session::on_acknowledgment(ReplicaId sender, const session::Acknowledgment& acknowledgment) {
  if (log_ && acknowledgment.move_number == log_->get_move_number()) {
    PendingEntry* entry = log_->find_entry(acknowledgment.sequence);
    if (entry == nullptr || entry->confirmation ||
        !verify_acknowledgment(sender, acknowledgment, entry->digest)) {
      return;
    }
    entry->confirmation = Confirmation{acknowledgment.last_slot, acknowledgment.path};
    sender_.record_entry_acknowledgment(
        *entry, acknowledgment.timestamp,
        /*is_oldest=*/!move_ && acknowledgment.sequence == log_->get_first_sequence());
    commit_confirmed_entries();
  } else if (issuer_ && move_ && acknowledgment.move_number == move_->number &&
             !move_->attestation && verify_acknowledgment(sender, acknowledgment, move_->digest)) {
    move_->attestation = {acknowledgment.sequence, acknowledgment.last_slot, move_->digest};
    sender_.record_move_acknowledgment(move_->send_time, acknowledgment.timestamp);
    issuer_->confirm_move();
    if (lease_) {
      lease_->record_opening();
    }
    first_fresh_move_number_ = move_->number + 1;
    context_.log.record_assigned_slot(acknowledgment.last_slot);
    resolve_entries(acknowledgment.sequence);
  } else {
    handle_late_acknowledgment(acknowledgment);
  }
}

void Session::handle_late_acknowledgment(const session::Acknowledgment& acknowledgment) {
  if (!move_ || acknowledgment.move_number < first_fresh_move_number_ ||
      acknowledgment.move_number >= move_->number) {
    return;
  }
  const session::MacInput input =
      session::make_mac_input({acknowledgment.sequence, acknowledgment.last_slot,
                               compute_move_digest(acknowledgment.move_number)},
                              acknowledgment.timestamp);
  if (replicas_.is_quorum(
          replicas_.verify_macs(input, acknowledgment.replicas, acknowledgment.macs))) {
    first_fresh_move_number_ = move_->number;
    selector_.get_timer().record_late_commit();
  }
}

bool Session::verify_acknowledgment(ReplicaId sender, const session::Acknowledgment& acknowledgment,
                                    const crypto::Digest& digest) {
  if (acknowledgment.digest_tag != session::get_digest_tag(digest)) {
    ++context_.counters.altered_digests;
    // A pending move already repairs the session.
    if (!move_) {
      selector_.reject_ingress(sender);
    }
    return false;
  }
  const session::MacInput input = session::make_mac_input(
      {acknowledgment.sequence, acknowledgment.last_slot, digest}, acknowledgment.timestamp);
  const session::ReplicaMask valid_replicas =
      selector_.verify_macs(sender, input, acknowledgment.replicas, acknowledgment.macs);
  if (!replicas_.is_quorum(valid_replicas)) {
    return false;
  }
  selector_.get_timer().record_commit();
  if (selector_.is_ingress(sender)) {
    sender_.set_submission_interval(
        std::chrono::microseconds(acknowledgment.submission_interval_us));
  }
  return true;
}

void Session::commit_confirmed_entries() {
  const TimePoint now = context_.host.get_time();
  while (log_) {
    const PendingEntry* entry = log_->find_entry(log_->get_first_sequence());
    if (entry == nullptr || !entry->confirmation) {
      return;
    }
    const auto [last_slot, path] = *entry->confirmation;
    const EntryKind kind = entry->kind;
    const size_t order_count = entry->order_count;
    last_confirmed_sequence_ = log_->get_first_sequence();
    log_->remove_oldest_entry();
    context_.log.record_assigned_slot(last_slot);
    for (size_t index = 0; index < order_count; ++index) {
      selector_.get_rebalancer().record_latency(orders_.get_request_time(index), now);
    }
    const uint64_t first_slot = last_slot - order_count + 1;
    context_.log.last_confirmed_slots = {first_slot, last_slot};
    orders_.commit_run(order_count, first_slot, path, now);
    if (kind == EntryKind::kCloseWithCause) {
      leave_lease();
      enter_ending_phase(make_session_closed_error());
      finish_resolution();
    }
  }
}

}  // namespace fenceline::client
