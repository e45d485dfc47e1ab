#include "client/client_core.h"

#include "base/error.h"
#include "base/overloaded.h"
#include "client/deadline.h"

namespace fenceline::client {
namespace {

using sequencer::EntryKind;

Error make_session_closed_error() {
  return {ErrorCode::kUnavailable, "close_session ended the session; connect again"};
}

Error make_resumption_error(const Error& cause) {
  Error error{cause.code, "cannot resume: " + cause.message};
  if (cause.code == ErrorCode::kOutOfRetention) {
    error.message += "; to continue without the last delivered order, set can_skip_order_numbers";
  }
  return error;
}

}  // namespace

ClientCore::ClientCore(wire::Host& host, const config::ClusterConfig& config, ClientId id,
                       const crypto::PrivateKey& key, ClientOptions options)
    : options_(std::move(options)),
      context_{host, config, id, key},
      replicas_(context_, options_.has_standby_connections),
      monitor_(context_, replicas_),
      orders_(options_),
      reads_(context_, replicas_, options_),
      sessionless_barrier_(context_, replicas_, reads_.get_barriers(),
                           /*has_session=*/!options_.is_read_only) {
  if (const auto stream_secret = key.compute_shared_secret(config.stream_key)) {
    context_.stream_secret = *stream_secret;
  } else {
    close_error_ = {ErrorCode::kInvalidArgument,
                    "stream_key is not a valid Ed25519 public key; restore cluster.toml"};
  }
  if (!options_.is_read_only) {
    // If an earlier process has used the number, the replicas name the latest one.
    open_session(1);
  }
}

void ClientCore::open_session(uint64_t number, std::optional<uint64_t> signed_through_term) {
  session_ = std::make_unique<Session>(context_, replicas_, monitor_, number, signed_through_term);
}

Result<uint64_t> ClientCore::submit(std::string_view payload, std::optional<Duration> timeout) {
  if (close_error_) {
    return tl::make_unexpected(*close_error_);
  }
  if (options_.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument, "submit needs a client without is_read_only");
  }
  if (is_close_requested_) {
    return tl::make_unexpected(make_session_closed_error());
  }
  if (options_.should_resume && !is_ready()) {
    return make_error(ErrorCode::kUnavailable,
                      "the next order number is not yet known; wait for on_ready");
  }
  return orders_.add_order(
      payload, compute_deadline(context_.host.get_time(), timeout.value_or(options_.timeout)));
}

void ClientCore::close_session() {
  is_close_requested_ = true;
  if (!session_) {
    close_error_ = make_session_closed_error();
  }
}

void ClientCore::on_link_up(wire::LinkId link, Principal peer, bool /*is_outgoing*/) {
  const ReplicaId replica{peer.index};
  replicas_.on_link_up(link, replica);
  monitor_.on_link_up(link);
  if (session_) {
    session_->on_link_up(link);
  }
  sessionless_barrier_.on_link_up(link);
  reads_.get_record_reader().on_link_up(replica);
}

void ClientCore::on_link_down(wire::LinkId link) { replicas_.on_link_down(link); }

void ClientCore::on_connect_failed(Principal peer, const Error& error) {
  replicas_.on_connect_failed(peer, error);
}

void ClientCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  replicas_.on_unexpected_key(peer, key);
}

void ClientCore::on_frame(wire::LinkId link, ByteView frame) {
  const std::optional<ReplicaId> sender = replicas_.find_replica(link);
  if (!sender || close_error_) {
    return;
  }
  const auto message = wire::decode_message<sequencer::ReplicaMessage>(frame);
  if (!message) {
    ++context_.counters.rejected_frames;
    return;
  }
  monitor_.record_message(*sender);
  if (const auto* session_end = std::get_if<sequencer::SessionEnd>(&*message)) {
    latest_session_claims_[sender->value] = session_end->latest_session;
    revocation_reporters_ |= session_end->is_key_revoked ? sequencer::to_mask(*sender) : 0;
  }
  std::visit(
      Overloaded{
          [&](const sequencer::LeaderHint& body) { replicas_.on_leader_hint(*sender, body); },
          [&](const sequencer::NodeReplacements& body) { replicas_.on_node_replacements(body); },
          [&](const sequencer::ReadReply& body) {
            reads_.get_record_reader().on_reply(*sender, body);
          },
          [&](const sequencer::ReadBarrierReply& body) {
            sessionless_barrier_.on_reply(*sender, body);
          },
          [&](const auto& body) {
            if (session_) {
              session_->on_message(*sender, body);
              collect_session_results();
            }
          }},
      *message);
}

void ClientCore::collect_session_results() {
  while (const std::optional<ConfirmedEntry> entry = session_->take_confirmed_entry()) {
    handle_confirmed_entry(*entry);
  }
  if (const std::optional<SessionFailure> failure = session_->get_failure()) {
    handle_session_failure(*failure);
  } else if (session_->has_lost_evidence() && state_ == State::kOpening) {
    open_session(session_->get_number() + 1);
  } else if (session_->has_lost_evidence()) {
    enter_closed_state({ErrorCode::kOutOfRetention,
                        "the retention rule removed entries before they were acknowledged; look up "
                        "the unknown orders in a backup, and connect again"});
  }
}

TimePoint ClientCore::poll() {
  const TimePoint now = context_.host.get_time();
  if (close_error_) {
    enter_closed_state(*close_error_);
    return reads_.poll();
  }
  if (now >= orders_.get_expiry_time()) {
    orders_.expire_orders(now, replicas_.describe_timeout());
  }
  const TimePoint read_time = reads_.poll();
  const TimePoint barrier_time = sessionless_barrier_.poll();
  const TimePoint session_time = session_ ? poll_session() : kNoDeadline;
  return std::min({read_time, barrier_time, session_time, orders_.get_expiry_time(),
                   replicas_.poll(), monitor_.poll()});
}

TimePoint ClientCore::poll_session() {
  session_->send_entries();
  BarrierQueue& barriers = reads_.get_barriers();
  // The close entry states the last delivered order, which is certain only once none is pending.
  const bool should_close = is_close_requested_ && orders_.get_pending_count() == 0;
  const size_t max_run_bytes = session_->get_max_run_bytes();
  const auto has_full_run = [&] { return orders_.get_unsealed_bytes() >= max_run_bytes; };
  const auto needs_entry = [&] {
    return barriers.needs_entry() || orders_.has_unsealed_orders() || should_close;
  };
  // Orders that stay unsealed while the disks are full end as refused instead of unknown.
  while (needs_entry() && session_->can_append_entry(has_full_run()) &&
         !replicas_.is_storage_full()) {
    if (barriers.needs_entry()) {
      session_->append_barrier();
      barriers.seal_entry();
    }
    if (const uint32_t number_count = orders_.take_gap(); number_count > 0) {
      session_->append_gap(number_count);
    } else if (orders_.has_unsealed_orders()) {
      session_->append_orders(orders_.take_run(max_run_bytes));
    } else if (should_close) {
      const uint64_t order_number = orders_.get_last_committed_number();
      session_->append_close(order_number == uncertain_order_number_ ? 0 : order_number);
    }
    session_->send_entries();
  }
  const TimePoint pacing_time = session_->get_pacing_time(has_full_run());
  const bool is_paced = pacing_time > context_.host.get_time() && needs_entry();
  return std::min(session_->check_timeout(), is_paced ? pacing_time : kNoDeadline);
}

void ClientCore::handle_confirmed_entry(const ConfirmedEntry& entry) {
  const sequencer::EntryReference& reference = entry.confirmation.reference;
  reads_.record_assigned_slot(reference.last_slot);
  if (entry.kind == EntryKind::kOrders) {
    orders_.commit_run(entry.order_count, reference.last_slot - entry.order_count + 1,
                       entry.confirmation.path);
  } else if (entry.kind == EntryKind::kBarrier) {
    reads_.get_barriers().confirm_entry(reference);
  } else if (entry.kind == EntryKind::kCloseSession) {
    enter_closed_state(make_session_closed_error());
  } else if (entry.kind == EntryKind::kOpenSession) {
    ++context_.counters.opened_sessions;
    if (state_ == State::kOpening) {
      handle_first_opening(reference);
    }
  }
}

void ClientCore::handle_first_opening(const sequencer::EntryReference& opening) {
  if (!options_.should_resume) {
    enter_ready_state();
    return;
  }
  state_ = State::kResuming;
  reads_.read_last_order_number(
      opening, options_.can_skip_order_numbers, [this](const Result<uint64_t>& order_number) {
        if (order_number) {
          orders_.set_last_committed_number(*order_number);
          uncertain_order_number_ = options_.can_skip_order_numbers ? *order_number : 0;
          enter_ready_state();
        } else {
          enter_closed_state(make_resumption_error(order_number.error()));
        }
      });
}

void ClientCore::handle_session_failure(const SessionFailure& failure) {
  orders_.unseal_orders();
  const uint64_t number = session_->get_number();
  if (replicas_.is_quorum(revocation_reporters_)) {
    enter_closed_state(
        {ErrorCode::kUnauthorized,
         fmt::format("the key of client {} is revoked; ask the operator for a new one",
                     context_.id.value)});
  } else if (state_ == State::kOpening) {
    ++context_.counters.session_number_conflicts;
    const uint64_t latest_number = replicas_.select_credible_maximum(latest_session_claims_);
    open_session(std::max(number, latest_number) + 1);
  } else if (failure.conflict_term && failure.sequence > 0) {
    ++context_.counters.tampered_sessions;
    monitor_.send_complaint(*failure.conflict_term);
    reads_.get_barriers().unseal_entries();
    // The very next number cannot supersede a process that has taken over in the meantime.
    open_session(number + 1, failure.conflict_term);
  } else {
    enter_closed_state({ErrorCode::kUnavailable,
                        fmt::format("another process opened a session as client {}; give each "
                                    "process its own client identifier",
                                    context_.id.value)});
  }
}

void ClientCore::enter_ready_state() {
  state_ = State::kReady;
  if (options_.on_ready) {
    options_.on_ready(orders_.get_last_committed_number());
  }
}

void ClientCore::enter_closed_state(const Error& error) {
  if (std::exchange(state_, State::kClosed) == State::kClosed) {
    return;
  }
  close_error_ = error;
  replicas_.disconnect_replicas();
  orders_.abandon_orders(error);
  reads_.fail_reads(error);
  if (options_.on_closed) {
    options_.on_closed(error);
  }
}

void ClientCore::collect_metrics(Metrics& metrics) const {
  const ClientCounters& counters = context_.counters;
  metrics.add_gauge("term", replicas_.get_term());
  metrics.add_gauge("pending_orders", orders_.get_pending_count());
  metrics.add_counter("opened_sessions_total", counters.opened_sessions);
  metrics.add_counter("tampered_sessions_total", counters.tampered_sessions);
  metrics.add_counter("session_number_conflicts_total", counters.session_number_conflicts);
  metrics.add_counter("bounded_resumptions_total", counters.bounded_resumptions);
  metrics.add_counter("resent_pipelines_total", counters.resent_pipelines);
  metrics.add_counter("escalations_total", counters.escalations);
  metrics.add_counter("direct_confirmations_total", counters.direct_confirmations);
  metrics.add_counter("invalid_macs_total", counters.invalid_macs);
  metrics.add_counter("complaints_total", counters.complaints);
  metrics.add_counter("rejected_frames_total", counters.rejected_frames);
}

}  // namespace fenceline::client
