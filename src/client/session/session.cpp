#include "client/session/session.h"

#include <fmt/format.h>

#include "client/session/session_nonce.h"
#include "session/lease_table.h"
#include "session/session_crypto.h"
#include "session/status_nonce.h"

namespace fenceline::client {
namespace {

using session::EntryKind;

// A move sends the whole window again.
constexpr size_t kCongestedWindowBytes = 16 * kKiB;

Error make_lost_evidence_error() {
  return {ErrorCode::kOutOfRetention,
          "the retention rule removed entries before they were acknowledged; look up the unknown "
          "orders in a backup, and connect again"};
}

Error make_superseded_error(ClientId client) {
  return {ErrorCode::kUnavailable,
          fmt::format("another process opened a session as client {}; give each process its own "
                      "client identifier",
                      client.value)};
}

// Even if `latency` includes an outage, a lost entry is resent before the ingress timeout.
Duration limit_latency(const ClientContext& context, Duration latency) {
  return std::min(latency, context.config.tuning.ingress_timeout / 4);
}

}  // namespace

Error make_session_closed_error() {
  return {ErrorCode::kUnavailable, "close_session ended the session; connect again"};
}

Session::Session(ClientContext& context, const ReplicaSet& replicas, ReplicaLinks& links,
                 IngressSelector& selector, QueryChannel& queries, OrderQueue& orders,
                 SessionObserver& observer, session::Numbering numbering,
                 LeaseBinding lease_binding, std::optional<TimePoint> start_time,
                 std::optional<TimePoint> max_start_time)
    : context_(context),
      replicas_(replicas),
      links_(links),
      selector_(selector),
      queries_(queries),
      orders_(orders),
      observer_(observer),
      move_start_time_(context.host.get_time()),
      numbering_(numbering),
      start_time_(context.host, start_time),
      lease_binding_(std::move(lease_binding)) {
  const TimePoint min_time = start_time_.get_local_time();
  local_start_ = {
      min_time, std::clamp(max_start_time.value_or(min_time), min_time, context.host.get_time()),
      context.local_openings != nullptr ? context.local_openings->assign_client_number() : 0};
  query_status();
}

// ---- Opening and ending ----

void Session::on_end_hint(ReplicaId sender, const session::SessionEndHint& hint) {
  if (!issuer_ || hint.session < number_ || end_cause_) {
    return;
  }
  // A query that starts after a correct replica's hint confirms it, so only the first hint of each
  // replica holds back orders.
  if ((end_hint_senders_ & session::to_mask(sender)) == 0) {
    end_hint_senders_ |= session::to_mask(sender);
    ++unchecked_hint_count_;
    query_status();
  } else if (selector_.is_ingress(sender)) {
    query_status();
  }
}

void Session::query_status() {
  if (std::exchange(is_querying_status_, true)) {
    return;
  }
  const auto on_status = [this, hint_count = unchecked_hint_count_,
                          query_time = context_.host.get_time()](const auto& status) {
    is_querying_status_ = false;
    if (!status) {
      return;
    }
    unchecked_hint_count_ -= hint_count;
    const auto [min_time, max_time] = queries_.get_stated_times();
    start_time_.record_status(query_time, min_time, max_time);
    clock_bound_.record_status(context_.host, query_time, max_time);
    handle_status(*status);
    if (unchecked_hint_count_ > 0 && !end_cause_) {
      query_status();
    }
  };
  session::StatusQuery query = queries_.make_status_query();
  if (is_open_) {
    session::add_open_session_mark(query);
  }
  queries_.start_query<session::ClientStatus>(query, kNoDeadline, on_status);
}

void Session::handle_status(const session::ClientStatus& status) {
  const bool is_own_session =
      issuer_ && status.latest_session == number_ && status.session_nonce == nonce_;
  if (status.is_key_revoked) {
    end_session({ErrorCode::kUnauthorized,
                 fmt::format("the key of client {} is revoked; ask the operator for a new one",
                             context_.id.value)});
  } else if (status.latest_session < number_ || (is_own_session && status.is_session_open)) {
    return;
  } else if (!is_open_ && !is_own_session && start_time_.needs_another_status(status)) {
    query_status();
  } else if ((!issuer_ || (!is_open_ && status.latest_session == number_)) &&
             !should_yield_to(status)) {
    context_.counters.session_number_conflicts += issuer_ ? 1 : 0;
    open_session(status.latest_session + 1);
  } else if (is_own_session && status.is_lease_expired) {
    end_session(
        {ErrorCode::kTimeout,
         fmt::format("the lease of client {} expired: its Poller was not polled or could not "
                     "reach the cluster for {} s; connect again",
                     context_.id.value, session::kLeaseDuration / std::chrono::seconds(1))});
  } else if (!is_open_ && !should_yield_to(status)) {
    resolve_opening(status);
  } else {
    end_session(make_superseded_error(context_.id));
  }
}

void Session::resolve_opening(const session::ClientStatus& status) {
  is_querying_status_ = true;
  const auto on_record = [this, status](const auto& record) {
    is_querying_status_ = false;
    if (!record || record->binding.session_nonce == nonce_) {
      end_session(make_superseded_error(context_.id));
      return;
    }
    number_ = status.latest_session;
    // These hints concern the lost number. The next opening draws its own.
    unchecked_hint_count_ = 0;
    handle_status(status);
  };
  queries_.start_query<session::EntryRecord>(session::EntryQuery{number_, 0}, kNoDeadline,
                                             on_record);
}

bool Session::should_yield_to(const session::ClientStatus& status) const {
  if (context_.local_openings != nullptr) {
    if (const auto start = context_.local_openings->find_start(status.session_nonce)) {
      return start->can_follow(local_start_);
    }
  }
  // With `issuer_`, the session is known to be new, and a client that does not resume may have
  // queued orders.
  return start_time_.is_successor(status, issuer_ && numbering_ == session::Numbering::kRestart);
}

void Session::open_session(uint64_t number) {
  number_ = number;
  nonce_ = make_session_nonce(start_time_.get_time(local_start_.max_time - local_start_.min_time),
                              context_.host.generate_random<session::Nonce>());
  if (context_.local_openings != nullptr) {
    context_.local_openings->record_opening(nonce_, local_start_);
  }
  end_hint_senders_ = 0;
  leave_lease();
  const uint64_t generation = context_.log.generation.value_or(0);
  if (lease_binding_.lease) {
    lease_ =
        std::make_unique<LeaseMember>(lease_binding_, context_, replicas_, links_,
                                      session::SessionIdentity{context_.id, nonce_}, generation);
  }
  issuer_.emplace(context_.config, context_.key, context_.id, number_, nonce_, numbering_,
                  context_.host.generate_random<crypto::Secret>(),
                  lease_ ? std::optional(lease_->get_key()) : std::nullopt, generation);
  move_.reset();
  first_fresh_move_number_ = 0;
  move_session();
}

void Session::leave_lease() {
  if (lease_) {
    lease_->record_close();
    lease_.reset();
  }
}

void Session::end_session(const Error& cause) {
  end_cause_ = cause;
  leave_lease();
  move_.reset();
  resolve_entries(/*fence_sequence=*/UINT64_MAX);
}

void Session::request_close(std::optional<uint64_t> uncertain_order_number) {
  is_close_requested_ = true;
  uncertain_order_number_ = uncertain_order_number;
}

// ---- Moves ----

void Session::move_session() {
  const std::optional<Ingress>& ingress = selector_.get_ingress();
  if (!issuer_ || !ingress || end_cause_) {
    return;
  }
  // An opening would wait in a bundle until the disks have space, and could then supersede a live
  // session long after this client has given up.
  if (!is_open_ && !move_ && selector_.is_storage_full()) {
    return;
  }
  const TimePoint now = context_.host.get_time();
  const session::SessionMove payload = issuer_->issue_move(ingress->replica);
  Move move{.number = payload.number,
            .digest = session::compute_move_digest(context_.config.id, context_.id, number_, nonce_,
                                                   payload.number),
            .send_time = now};
  session::append_entry(
      move.encoded_entry,
      {.kind = EntryKind::kMove, .client = context_.id, .payload = wire::encode(payload)});
  send_entries(move.number, 0, move.encoded_entry);
  move_ = std::move(move);
  move_start_time_ = std::min(move_start_time_, now);
  retransmission_timer_.start_timer(context_, now, latency_);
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
  queries_.start_query<session::Attestations>(
      session::AttestationQuery{number_, first_sequence,
                                static_cast<uint32_t>(end_sequence - first_sequence)},
      kNoDeadline, [this](const auto& attestations) { handle_attestations(attestations); });
}

void Session::handle_attestations(const Result<session::Attestations>& attestations) {
  if (!attestations) {
    observer_.on_session_ended(make_lost_evidence_error());
    return;
  }
  for (const session::Attestation& attestation : attestations->values) {
    PendingEntry* entry = log_ ? log_->find_entry(attestation.sequence) : nullptr;
    if (entry != nullptr && entry->digest == attestation.digest) {
      ++context_.counters.attested_entries;
      entry->confirmation = Confirmation{attestation.last_slot};
    }
  }
  is_resolving_ = false;
  commit_confirmed_entries();
  finish_resolution();
}

void Session::finish_resolution() {
  log_.reset();
  orders_.unseal_orders();
  if (end_cause_) {
    observer_.on_session_ended(*end_cause_);
  } else if (move_ && move_->attestation) {
    const crypto::Secret session_secret = session::derive_session_secret(
        context_.stream_secret, context_.config.id, context_.id, number_, nonce_);
    log_move_number_ = move_->number;
    last_confirmed_sequence_ = move_->attestation->sequence;
    log_.emplace(context_, *move_->attestation,
                 session::derive_order_secret(session_secret, log_move_number_));
    move_.reset();
    move_start_time_ = kNoDeadline;
    if (std::exchange(is_open_, true)) {
      ++context_.counters.session_moves;
    } else {
      ++context_.counters.opened_sessions;
      observer_.on_session_opened();
    }
  }
}

// ---- Acknowledgments ----

void Session::on_acknowledgment(ReplicaId sender, const session::Acknowledgment& acknowledgment) {
  const TimePoint now = context_.host.get_time();
  if (log_ && acknowledgment.move_number == log_move_number_) {
    PendingEntry* entry = log_->find_entry(acknowledgment.sequence);
    if (entry == nullptr || entry->confirmation ||
        !verify_acknowledgment(sender, acknowledgment, entry->digest)) {
      return;
    }
    entry->confirmation = Confirmation{acknowledgment.last_slot, acknowledgment.path};
    time_proof_ = {entry->append_time, acknowledgment.timestamp};
    if (now - entry->append_time < context_.config.tuning.ingress_timeout) {
      window_bytes_ = std::min(window_bytes_ + entry->size, kMaxPendingBytes);
    }
    if (!move_ && acknowledgment.sequence == log_->get_first_sequence()) {
      latency_ =
          limit_latency(context_, retransmission_timer_.measure_latency(entry->append_time, now));
      retransmission_timer_.start_timer(context_, now, latency_);
    }
    commit_confirmed_entries();
  } else if (issuer_ && move_ && acknowledgment.move_number == move_->number &&
             !move_->attestation && verify_acknowledgment(sender, acknowledgment, move_->digest)) {
    move_->attestation = {acknowledgment.sequence, acknowledgment.last_slot, move_->digest};
    time_proof_ = {move_->send_time, acknowledgment.timestamp};
    latency_ =
        limit_latency(context_, retransmission_timer_.measure_latency(move_->send_time, now));
    issuer_->confirm_move();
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
  const session::MacInput input = session::make_mac_input(
      {acknowledgment.sequence, acknowledgment.last_slot,
       session::compute_move_digest(context_.config.id, context_.id, number_, nonce_,
                                    acknowledgment.move_number)},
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
    // An order that waits for the interval must still meet the timeout.
    submission_interval_ =
        std::min<Duration>(std::chrono::microseconds(acknowledgment.submission_interval_us),
                           selector_.get_timer().get_timeout() / 2);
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
      selector_.record_latency(orders_.get_acceptance_time(index), now);
    }
    const uint64_t first_slot = last_slot - order_count + 1;
    context_.log.last_confirmed_slots = {first_slot, last_slot};
    orders_.commit_run(order_count, first_slot, path);
    if (kind == EntryKind::kCloseSession) {
      leave_lease();
      end_cause_ = make_session_closed_error();
      finish_resolution();
    }
  }
}

// ---- Submissions ----

TimePoint Session::poll() {
  const std::optional<Ingress>& ingress = selector_.get_ingress();
  if (!ingress || end_cause_) {
    return kNoDeadline;
  }
  if (!is_open_ && !move_) {
    move_session();
  }
  const TimePoint now = context_.host.get_time();
  if (selector_.take_congestion()) {
    window_bytes_ = kCongestedWindowBytes;
  }
  const TimePoint append_time = log_ && !move_ ? append_entries(*log_, now) : kNoDeadline;
  if (!is_awaiting_acknowledgment()) {
    return append_time;
  }
  if (retransmission_timer_.take_expiry(context_, now)) {
    retransmit_entries(*ingress);
  }
  return std::min(append_time, retransmission_timer_.get_deadline());
}

TimePoint Session::append_entries(SessionLog& log, TimePoint now) {
  // The close entry states the last delivered order, which is certain only once none is pending.
  const bool should_close =
      is_close_requested_ && orders_.get_pending_count() == 0 && !log.has_close_entry();
  if (should_close) {
    close_time_ = std::min(close_time_, now);
  }
  // Orders that stay unsealed while the disks are full, or while the session may have ended, end as
  // refused instead of unknown.
  if ((!orders_.has_unsealed_orders() && !should_close) || selector_.is_storage_full() ||
      unchecked_hint_count_ > 0) {
    return kNoDeadline;
  }
  const TimePoint max_acceptance_time =
      context_.config.max_byzantine_replicas > 0
          ? time_proof_.get_expiry_time(clock_bound_, context_.host)
          : kNoDeadline;
  if (should_close ? close_time_ > max_acceptance_time
                   : !orders_.has_unsealed_orders(max_acceptance_time)) {
    // The acknowledgment of a pending entry, or else of a move, renews `time_proof_`.
    if (!has_pending_entries()) {
      move_session();
    }
    return kNoDeadline;
  }
  // The interval makes orders share entries, so a full entry would wait in vain.
  // An order that expired in it would cost a signature, which lengthens the interval.
  const TimePoint send_time =
      std::min(last_submission_time_ + submission_interval_, orders_.get_seal_deadline());
  if (now < send_time && !orders_.has_full_run()) {
    return send_time;
  }
  if (log.get_entry_count() == 0) {
    retransmission_timer_.start_timer(context_, now, latency_);
  }
  uint64_t sequence = log.get_end_sequence();
  // A run can need two entries. With a window of gaps from each client, learners would check
  // signatures for seconds.
  while (orders_.has_unsealed_orders(max_acceptance_time) &&
         log.get_entry_count() + 2 <= kMaxPendingEntries && log.get_byte_count() < window_bytes_ &&
         !(orders_.needs_gap() && log.has_statement())) {
    if (const std::optional<uint64_t> bound = orders_.take_gap_bound()) {
      log.append_statement(EntryKind::kOrderNumberGap, bound);
    }
    log.append_orders(orders_.take_run(max_acceptance_time));
  }
  if (should_close) {
    const std::optional<uint64_t> order_number = orders_.get_last_committed_number();
    log.append_statement(EntryKind::kCloseSession,
                         order_number == uncertain_order_number_ ? std::nullopt : order_number);
  }
  while (sequence < log.get_end_sequence()) {
    const EntryRun run = log.get_run(sequence);
    send_entries(log_move_number_, std::exchange(sequence, run.end_sequence), run.bytes);
    last_submission_time_ = now;
  }
  return kNoDeadline;
}

void Session::retransmit_entries(const Ingress& ingress) {
  const wire::LinkId link = ingress.link;
  // Frames that have not left the host are not lost.
  if (context_.host.get_backlog_bytes(link) >= session::kMaxEntryRunBytes ||
      context_.host.get_send_progress(link).unsent_bytes > 0) {
    return;
  }
  ++context_.counters.retransmissions;
  if (move_) {
    context_.host.send(link, make_submission(ingress, move_->number, 0, move_->encoded_entry));
  } else if (log_) {
    const uint64_t sequence = log_->get_first_sequence();
    context_.host.send(
        link, make_submission(ingress, log_move_number_, sequence, log_->get_run(sequence).bytes));
  }
}

void Session::send_entries(uint32_t move_number, uint64_t first_sequence, ByteView entries) {
  if (const std::optional<Ingress>& ingress = selector_.get_ingress()) {
    context_.host.send_unreliably(ingress->link,
                                  make_submission(*ingress, move_number, first_sequence, entries));
  }
}

session::Submission Session::make_submission(const Ingress& ingress, uint32_t move_number,
                                             uint64_t first_sequence, ByteView entries) const {
  return {.path = wire::CausalPath{}.add_message(),
          .excluded_replicas = ingress.excluded_replicas,
          .session = number_,
          .move_number = move_number,
          .first_sequence = first_sequence,
          .entries = entries};
}

}  // namespace fenceline::client
