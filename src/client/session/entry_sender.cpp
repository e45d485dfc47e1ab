#include "client/session/entry_sender.h"

namespace fenceline::client {
namespace {

constexpr size_t kCongestedWindowBytes = 16 * kKiB;
// Orders that wait for the rate limit leave at most this often, so that they share entries.
constexpr Duration kMinPacingInterval = std::chrono::milliseconds(1);

SharedTimeProof::Scope get_proof_scope(const ClientContext& context) {
  return {context.latest_config, context.log.generation.value_or(0), context.stream_key_number};
}

}  // namespace

void EntrySender::request_close(SessionCloseCause cause,
                                std::optional<uint64_t> uncertain_order_number) {
  close_cause_ = cause;
  uncertain_order_number_ = uncertain_order_number;
}

EntrySender::AppendResult EntrySender::append_entries(SessionLog& log) {
  const TimePoint now = context_.host.get_time();
  // The close entry states the last delivered order, which is certain only once none is pending.
  const bool should_close =
      close_cause_ && orders_.get_pending_count() == 0 && !log.has_close_entry();
  if (should_close) {
    close_time_ = std::min(close_time_, now);
  }
  // Orders that stay unsealed while the disks are full, or while the session may have ended, end as
  // refused instead of unknown. No order may follow a repeated one whose payload differs.
  if ((!orders_.has_unsealed_orders() && !should_close) || selector_.is_storage_full() ||
      monitor_.has_unchecked_hint() || orders_.has_repeated_orders()) {
    return {};
  }
  if (now < pacing_time_ && !should_close) {
    return {.next_attempt_time = pacing_time_};
  }
  const TimePoint max_acceptance_time =
      update_time_proof(std::max(now, orders_.get_last_acceptance_time()));
  if (should_close ? close_time_ > max_acceptance_time
                   : !orders_.has_unsealed_orders(max_acceptance_time)) {
    if (shared_time_proof_ != nullptr && log.get_entry_count() == 0 &&
        !shared_time_proof_->request_proof(std::min(close_time_, orders_.get_request_time(0)),
                                           now)) {
      return {.next_attempt_time = now + SharedTimeProof::kCheckInterval};
    }
    return {.needs_time_proof = true};
  }
  // The interval makes orders share entries, so a full entry would wait in vain.
  // An order that expired in it would cost a signature, which lengthens the interval.
  const TimePoint send_time =
      std::min(last_submission_time_ + compute_interval(log), orders_.get_seal_deadline());
  if (now < send_time && !orders_.has_full_run()) {
    return {.next_attempt_time = send_time};
  }
  if (log.get_entry_count() == 0) {
    retransmission_timer_.start_timer(context_, now, latency_);
  }
  uint64_t sequence = log.get_end_sequence();
  const TimePoint next_attempt_time = append_orders(log, max_acceptance_time, now);
  if (should_close) {
    const std::optional<uint64_t> order_number = orders_.get_last_committed_number();
    log.append_close(close_cause_.value_or(SessionCloseCause::kClosedByClient),
                     order_number == uncertain_order_number_ ? std::nullopt : order_number);
  }
  while (sequence < log.get_end_sequence()) {
    const EntryRun run = log.get_run(sequence);
    send_entries(log.get_move_number(), std::exchange(sequence, run.end_sequence), run.bytes);
    last_submission_time_ = now;
  }
  return {.next_attempt_time = next_attempt_time};
}

TimePoint EntrySender::append_orders(SessionLog& log, TimePoint max_acceptance_time,
                                     TimePoint now) {
  // A run can need two entries. With a window of gaps from each client, learners would check
  // signatures for seconds.
  while (orders_.has_unsealed_orders(max_acceptance_time) &&
         log.get_entry_count() + 2 <= kMaxPendingEntries && log.get_byte_count() < window_bytes_ &&
         !(orders_.needs_gap() && log.has_statement())) {
    if (const TimePoint allowance_time = orders_.get_allowance_time(); allowance_time > now) {
      pacing_time_ = now + kMinPacingInterval;
      return std::max(allowance_time, pacing_time_);
    }
    if (const std::optional<uint64_t> bound = orders_.take_gap_bound()) {
      log.append_gap(*bound);
    }
    log.append_orders(orders_.take_run(max_acceptance_time, now));
  }
  return kNoDeadline;
}

void EntrySender::send_move(uint32_t move_number, ByteView encoded_move) {
  send_entries(move_number, 0, encoded_move);
  retransmission_timer_.start_timer(context_, context_.host.get_time(), latency_);
}

bool EntrySender::take_due_retransmission() {
  if (!retransmission_timer_.take_expiry(context_, context_.host.get_time())) {
    return false;
  }
  // Frames that have not left the host are not lost.
  const wire::LinkId link = get_ingress().link;
  return context_.host.get_backlog_bytes(link) < session::kMaxEntryRunBytes &&
         context_.host.get_send_progress(link).unsent_bytes == 0;
}

void EntrySender::resend_entries(uint32_t move_number, uint64_t first_sequence, ByteView entries) {
  ++context_.counters.retransmissions;
  context_.host.send(get_ingress().link, make_submission(move_number, first_sequence, entries));
}

void EntrySender::record_congestion() { window_bytes_ = kCongestedWindowBytes; }

void EntrySender::record_entry_acknowledgment(const PendingEntry& entry, WallTime timestamp,
                                              bool is_oldest) {
  const TimePoint now = context_.host.get_time();
  record_time_proof({entry.append_time, timestamp});
  if (now - entry.append_time < context_.config->tuning.ingress_timeout) {
    window_bytes_ = std::min(window_bytes_ + entry.size, kMaxPendingBytes);
  }
  if (is_oldest) {
    record_latency(entry.append_time);
    retransmission_timer_.start_timer(context_, now, latency_);
  }
}

void EntrySender::record_move_acknowledgment(TimePoint send_time, WallTime timestamp) {
  record_time_proof({send_time, timestamp});
  record_latency(send_time);
}

void EntrySender::set_submission_interval(Duration interval) {
  // An order that waits for the interval must still meet the timeout.
  submission_interval_ = std::min(interval, selector_.get_timer().get_timeout() / 2);
}

void EntrySender::send_entries(uint32_t move_number, uint64_t first_sequence, ByteView entries) {
  context_.host.send_unreliably(get_ingress().link,
                                make_submission(move_number, first_sequence, entries));
}

// The ingress's interval comes with acknowledgments, so it cannot end a backlog that holds them
// up. While the oldest entry is overdue, each interval is therefore thrice the previous one.
Duration EntrySender::compute_interval(SessionLog& log) const {
  const PendingEntry* oldest = log.find_entry(log.get_first_sequence());
  if (oldest == nullptr) {
    return submission_interval_;
  }
  const TimePoint due_time = oldest->append_time + 2 * latency_ + timeouts::kOverdueMargin;
  return std::max(submission_interval_,
                  std::min(2 * (last_submission_time_ - due_time), timeouts::kMaxOverdueInterval));
}

void EntrySender::record_time_proof(const LogTimeProof& proof) {
  time_proof_ = proof;
  if (shared_time_proof_ != nullptr) {
    shared_time_proof_->record_proof(get_proof_scope(context_), proof);
  }
}

TimePoint EntrySender::update_time_proof(TimePoint now) {
  if (now <= time_proof_.get_min_expiry_time()) {
    return kNoDeadline;
  }
  if (shared_time_proof_ != nullptr) {
    shared_time_proof_->update_proof(get_proof_scope(context_), time_proof_);
  }
  return time_proof_.get_expiry_time(monitor_.get_clock_bound(), context_.host);
}

void EntrySender::record_latency(TimePoint send_time) {
  latency_ = std::min(retransmission_timer_.measure_latency(send_time, context_.host.get_time()),
                      timeouts::get_max_entry_latency(context_.config->tuning.ingress_timeout));
}

const Ingress& EntrySender::get_ingress() const {
  const std::optional<Ingress>& ingress = selector_.get_ingress();
  FENCELINE_CHECK(ingress.has_value());
  return *ingress;
}

session::Submission EntrySender::make_submission(uint32_t move_number, uint64_t first_sequence,
                                                 ByteView entries) const {
  return {.path = wire::CausalPath{}.add_message(),
          .excluded_replicas = get_ingress().excluded_replicas,
          .session = state_.get_number(),
          .move_number = move_number,
          .first_sequence = first_sequence,
          .entries = entries};
}

}  // namespace fenceline::client
