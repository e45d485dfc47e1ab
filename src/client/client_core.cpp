#include "client/client_core.h"

#include "base/error.h"
#include "base/overloaded.h"
#include "client/session/session_errors.h"

namespace fenceline::client {
namespace {

// References to `part` stay valid, and refer to the new object.
template <typename Part, typename... Arguments>
void reconstruct_part(Part& part, Arguments&&... arguments) {
  std::destroy_at(&part);
  std::construct_at(&part, std::forward<Arguments>(arguments)...);
}

}  // namespace

ClientCore::ClientCore(wire::Host& host, const config::ClusterConfig& config, ClientId id,
                       const crypto::PrivateKey& key, ClientOptions options,
                       StreamSecretLoader load_stream_secret, LeaseBinding lease_binding,
                       config::ReplacedKeys* replaced_keys, config::LatestConfig* latest_config,
                       SharedKeyAttestation* shared_attestation)
    : options_(std::move(options)),
      context_{.host = host,
               .config = &config,
               .id = id,
               .key = key,
               .load_stream_secret = std::move(load_stream_secret),
               .replaced_keys = replaced_keys,
               .latest_config = latest_config},
      replicas_(context_),
      links_(context_, replicas_),
      verifier_(context_, replicas_, shared_attestation),
      selector_(context_, replicas_, links_, options_.has_standby_connections),
      read_router_(context_, replicas_, links_, selector_),
      session_queries_(context_, replicas_, selector_, selector_, session::QueryClass::kSession),
      read_queries_(context_, replicas_, selector_,
                    options_.is_read_only ? static_cast<QueryRoute&>(selector_) : read_router_,
                    session::QueryClass::kRead),
      queries_(options_.is_read_only ? read_queries_ : session_queries_),
      reads_(context_, selector_, read_queries_, orders_, options_),
      shared_attestation_(shared_attestation) {
  if (latest_config != nullptr) {
    // Another process of this directory can have seen the promotion.
    latest_config->record_membership(config::get_generation_membership(context_.min_generation));
  }
  options_.has_permanent_order_numbers |= options_.first_order_number.has_value();
  options_.should_resume |= options_.has_permanent_order_numbers;
  if (const auto stream_secret = key.compute_shared_secret(config.stream_key)) {
    context_.stream_secret = *stream_secret;
  } else {
    close_error_ = {ErrorCode::kInvalidArgument,
                    "stream_key is not a valid Ed25519 public key; restore cluster.toml"};
  }
  if (!options_.is_read_only) {
    lease_binding.request_poll = [this, request_poll = std::move(lease_binding.request_poll)] {
      request_full_poll();
      request_poll();
    };
    SessionObserver& observer = *this;
    session_.emplace(context_, options_, replicas_, links_, selector_, session_queries_, orders_,
                     observer, std::move(lease_binding));
  }
}

Result<uint64_t> ClientCore::submit_content(const OrderContent& order,
                                            std::optional<Duration> timeout) {
  if (close_error_) {
    return tl::make_unexpected(*close_error_);
  }
  if (options_.is_read_only) {
    return make_error(ErrorCode::kInvalidArgument, "submit needs a client without is_read_only");
  }
  if (is_close_requested_) {
    return tl::make_unexpected(make_session_closed_error());
  }
  if (options_.should_resume && !options_.first_order_number && !is_ready()) {
    return make_error(ErrorCode::kUnavailable,
                      "the next order number is not yet known; wait for on_ready");
  }
  return orders_.add_order(order, context_.get_call_time(), timeout.value_or(options_.timeout));
}

void ClientCore::close_session() {
  request_full_poll();
  is_close_requested_ = true;
  if (!session_) {
    close_error_ = make_session_closed_error();
  } else if (is_ready()) {
    session_->request_close(close_cause_, uncertain_order_number_);
  }
}

void ClientCore::abort_session(SessionCloseCause cause) {
  if (!is_close_requested_) {
    close_cause_ = cause;
  }
  is_aborted_ = true;
  close_session();
}

Result<> ClientCore::set_last_order_number(uint64_t order_number) {
  if (!uncertain_order_number_ || order_number > *uncertain_order_number_ ||
      options_.first_order_number || !orders_.is_next_number(*uncertain_order_number_ + 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "order_number {} must replace a bound from on_ready that is at least as "
                      "high, before the first submit and without first_order_number",
                      order_number);
  }
  request_full_poll();
  uncertain_order_number_.reset();
  orders_.set_last_committed_number(order_number, context_.host.get_time());
  return {};
}

void ClientCore::reconnect() {
  request_full_poll();
  if (!close_error_) {
    selector_.redial_links();
  }
}

void ClientCore::move_to_site(const config::ClusterConfig& config) {
  context_.host.write_log(wire::LogLevel::kInfo,
                          fmt::format("moving to site {}, which was promoted", config.site));
  if (session_) {
    session_->leave_site();
  }
  for (ReplicaId replica; replica.value < context_.config->get_replica_count(); ++replica.value) {
    context_.host.disconnect(to_principal(replica));
  }
  context_.config = &config;
  reconstruct_part(replicas_, context_);
  reconstruct_part(links_, context_, replicas_);
  reconstruct_part(verifier_, context_, replicas_, shared_attestation_);
  reconstruct_part(selector_, context_, replicas_, links_, options_.has_standby_connections);
  reconstruct_part(read_router_, context_, replicas_, links_, selector_);
  if (round_duration_ != nullptr) {
    track_round_duration(*round_duration_);
  }
  read_queries_.leave_site();
  if (session_) {
    session_queries_.leave_site();
  }
}

void ClientCore::on_link_up(wire::LinkId link, Principal peer, bool /*is_outgoing*/) {
  request_full_poll();
  verifier_.on_link_up(link, {peer.index});
  links_.on_link_up(link, {peer.index});
  selector_.on_link_up({peer.index});
  read_router_.on_link_up({peer.index});
  if (LeaseMember* lease = get_lease()) {
    lease->on_link_up({peer.index});
  }
}

void ClientCore::on_link_down(wire::LinkId link) {
  request_full_poll();
  if (links_.on_link_down(link)) {
    selector_.get_rebalancer().schedule_rebalancing();
  }
}

void ClientCore::on_connect_failed(Principal peer, const Error& error) {
  request_full_poll();
  links_.on_connect_failed({peer.index}, error);
  if (LeaseMember* lease = get_lease()) {
    lease->on_connect_failed({peer.index}, error);
  }
}

void ClientCore::on_unexpected_key(Principal peer, const wire::CertifiedKey& key) {
  request_full_poll();
  links_.redial_replicas(replicas_.apply_presented_key(peer, key));
}

void ClientCore::on_frame(wire::LinkId link, ByteView frame) {
  const std::optional<ReplicaId> replica = links_.record_frame(link);
  if (!replica || close_error_) {
    return;
  }
  const ReplicaId sender = *replica;
  const auto message =
      wire::decode_message<session::ReplicaMessage>(frame, context_.host.get_link_format(link));
  if (!message) {
    ++context_.counters.rejected_frames;
    return;
  }
  const auto* reply = std::get_if<session::QueryReply>(&*message);
  const bool is_acknowledgment = std::holds_alternative<session::Acknowledgment>(*message);
  if (!is_acknowledgment) {
    request_full_poll();
  }
  if (reply != nullptr || is_acknowledgment) {
    const LinkVerifier::HoldResult result = verifier_.hold_frame(sender, frame);
    if (reply != nullptr && result == LinkVerifier::HoldResult::kDropped) {
      (reply->request_id >= kFirstReadRequestId ? read_queries_ : session_queries_)
          .record_dropped_reply(sender, reply->request_id);
    }
    if (result != LinkVerifier::HoldResult::kLinkVerified) {
      return;
    }
  }
  std::visit(
      Overloaded{
          [&](const session::Acknowledgment& body) {
            selector_.get_timer().record_reply(sender);
            if (session_) {
              session_->on_acknowledgment(sender, body);
            }
          },
          [&](const session::QueryReply& body) {
            if (body.request_id == kProbeRequestId) {
              selector_.get_rebalancer().on_probe_reply(sender, body);
            } else {
              handle_query_reply(sender, link, body);
            }
          },
          [&](const session::SessionEndHint& body) {
            if (session_) {
              session_->on_end_hint(sender, body);
            }
          },
          [&](const session::LimitHint& body) {
            if (session_) {
              session_->on_limit_hint(sender, body);
            }
          },
          [&](const session::StreamKeyHint& body) {
            if (session_) {
              session_->on_key_hint(sender, body);
            }
          },
          [&](const session::IngressStatus& body) {
            selector_.on_status(sender, body);
            queries_.on_generation_hint(sender, body.generation);
          },
          [&](const session::DelayReply& body) { selector_.on_delay_reply(sender, body); },
          [&](const session::LeaseTimeReply& body) {
            if (LeaseMember* lease = get_lease()) {
              lease->on_reply(sender, body);
            }
          },
          [&](const session::LogTimeConfirmation& body) {
            if (LeaseMember* lease = get_lease()) {
              lease->on_confirmation(sender, body);
            }
          },
          [&](const session::DepositionHint& body) {
            selector_.get_rebalancer().on_leader_change(sender, body.leader);
          },
          [&](const session::ShutdownNotice& /*body*/) { on_link_down(link); },
          [&](const config::KeyAttestationReply& body) { handle_attestations(sender, link, body); },
          // It is meant for the PromotionWatcher of a client at an earlier site.
          [](const config::PromotionNotice& /*body*/) {},
          [&](const config::ReplicaMoves& body) {
            links_.redial_replicas(replicas_.apply_moves(body));
          },
          [&](const session::NodeReplacements& body) {
            links_.redial_replicas(replicas_.apply_replacements(body));
          }},
      *message);
}

void ClientCore::handle_attestations(ReplicaId sender, wire::LinkId link,
                                     const config::KeyAttestationReply& reply) {
  const std::optional<std::vector<Bytes>> held_frames = verifier_.verify_link(sender, reply);
  if (!held_frames) {
    ++context_.counters.rejected_frames;
    on_link_down(link);
    return;
  }
  for (const Bytes& frame : *held_frames) {
    on_frame(link, frame);
  }
}

void ClientCore::handle_query_reply(ReplicaId sender, wire::LinkId link,
                                    const session::QueryReply& reply) {
  if (session_ && reply.request_id >= kFirstReadRequestId) {
    read_queries_.on_reply(sender, link, reply);
    return;
  }
  // Some reads succeed in an outage, so an answer cannot show that another request is merely late.
  if (!queries_.has_older_request(reply.request_id) &&
      !(session_ && session_->is_awaiting_acknowledgment())) {
    selector_.get_timer().record_reply(sender);
  }
  queries_.on_reply(sender, link, reply);
}

std::optional<Error> ClientCore::find_limit_error() const {
  const config::RateLimit* limit = session_ && session_->is_taking_entries()
                                       ? orders_.find_delaying_limit(context_.host.get_time())
                                       : nullptr;
  return limit != nullptr ? std::optional(make_limit_timeout_error(context_.id, *limit))
                          : std::nullopt;
}

std::optional<Error> ClientCore::get_connection_error() const {
  std::optional<Error> error = links_.get_connection_error();
  if (error && error->code == ErrorCode::kUnauthorized) {
    return error;
  }
  if (selector_.is_storage_full()) {
    return selector_.describe_timeout();
  }
  const std::optional<Error> limit_error = find_limit_error();
  return limit_error ? limit_error : error;
}

TimePoint ClientCore::get_oldest_request_time() const {
  return std::min(queries_.get_oldest_request_time(), session_ && state_ != State::kReadOnly
                                                          ? session_->get_oldest_request_time()
                                                          : kNoDeadline);
}

TimePoint ClientCore::poll() {
  const TimePoint now = context_.host.get_time();
  if (now < std::min(full_poll_time_, orders_.get_expiry_time()) && session_ &&
      session_->is_taking_entries() && !orders_.has_repeated_orders()) {
    if (const std::optional<TimePoint> deadline = poll_orders(*session_)) {
      return *deadline;
    }
  }
  return poll_all_parts(now);
}

[[gnu::always_inline]] inline std::optional<TimePoint> ClientCore::poll_orders(Session& session) {
  const TimePoint selector_time = selector_.poll(session.get_oldest_request_time());
  if (selector_.has_route_change()) {
    return std::nullopt;
  }
  const TimePoint session_time = session.poll();
  if (!session.is_taking_entries()) {
    return std::nullopt;
  }
  return std::min({full_poll_time_, selector_time, session_time, orders_.get_expiry_time()});
}

TimePoint ClientCore::poll_all_parts(TimePoint now) {
  // A callback in this poll can request the next.
  full_poll_time_ = kNoDeadline;
  if (!close_error_) {
    close_error_ = context_.log.generation_error;
  }
  if (context_.latest_config != nullptr && !close_error_) {
    if (const config::ClusterConfig& latest = context_.latest_config->get_config();
        !context_.config->has_membership(latest.get_membership_number())) {
      move_to_site(latest);
    }
  }
  KeyRefusals& refusals = links_.get_key_refusals();
  if (context_.log.generation) {
    refusals.confirm_registration(now);
  }
  if (const std::optional<KeyRefusals::Proof>& proof = refusals.get_proof();
      proof && !close_error_) {
    if (refusals.is_key_revoked()) {
      // No correct replica will report the end of the session, or the outcome of an order.
      close_error_ = proof->error;
    } else {
      reads_.fail_reads_through(proof->time, proof->error);
    }
  }
  if (!close_error_ && delivered_orders_) {
    if (const Result<> result = orders_.skip_repeated_orders(*delivered_orders_, now); !result) {
      close_error_ = result.error();
    }
  }
  if (close_error_) {
    enter_closed_state(*close_error_);
    return reads_.poll(std::nullopt);
  }
  if (now >= orders_.get_expiry_time()) {
    orders_.expire_orders(now, find_limit_error().value_or(selector_.describe_timeout()));
  }
  TimePoint read_time = kNoDeadline;
  if (!reads_.is_idle()) {
    read_time = reads_.poll(session_ && state_ != State::kStarting
                                ? std::optional(session_->make_last_entry_query())
                                : std::nullopt);
  }

  const TimePoint lease_time = get_lease() != nullptr ? get_lease()->poll() : kNoDeadline;
  const TimePoint oldest_request_time = get_oldest_request_time();
  const TimePoint move_time = get_move_time();
  selector_.get_timer().set_move_time(move_time);
  const TimePoint selector_time = selector_.poll(oldest_request_time);
  const bool has_new_ingress = selector_.take_ingress_change();
  if (selector_.take_exclusion_change() || has_new_ingress) {
    queries_.restart_queries();
    if (session_ && has_new_ingress) {
      session_->move_session("the client has changed its ingress");
    } else if (session_) {
      session_->request_retransmission();
    }
  }
  if (const std::optional<wire::LinkId> link = selector_.take_hedge_link()) {
    session_queries_.hedge_queries(*link);
  }
  const TimePoint query_time = queries_.poll();
  if (is_aborted_) {
    orders_.refuse_unsealed_orders(
        {ErrorCode::kUnavailable,
         "abort_session ended the session before the order was delivered"});
  }
  const TimePoint session_time = session_ ? session_->poll() : kNoDeadline;
  if (session_) {
    read_time = std::min(read_time, poll_routed_reads());
  }
  const bool has_only_orders = is_ready() && !is_close_requested_ && reads_.is_idle() &&
                               session_queries_.is_idle() && read_queries_.is_idle() && session_ &&
                               session_->is_taking_entries();
  full_poll_time_ =
      has_only_orders ? std::min({full_poll_time_, read_time, lease_time}) : TimePoint::min();
  // A request that has just begun needs its timer, and a callback can have repeated an order.
  if (get_oldest_request_time() < oldest_request_time || get_move_time() != move_time ||
      (delivered_orders_ && orders_.has_repeated_orders())) {
    return now;
  }
  return std::min(
      {read_time, lease_time, selector_time, query_time, session_time, orders_.get_expiry_time()});
}

TimePoint ClientCore::poll_routed_reads() {
  const TimePoint oldest_read_time = read_queries_.get_oldest_request_time();
  const TimePoint now = context_.host.get_time();
  if (now >= read_router_.get_timer().get_deadline()) {
    reads_.reset_window();
  }
  const TimePoint router_time = read_router_.poll(oldest_read_time);
  const bool has_new_ingress = read_router_.take_ingress_change();
  if (read_router_.take_exclusion_change() || has_new_ingress) {
    read_queries_.restart_queries();
  }
  const TimePoint query_time = read_queries_.poll();
  // A read that has just got its grant needs its timer.
  const bool has_new_read = read_queries_.get_oldest_request_time() < oldest_read_time;
  return std::min({router_time, has_new_read ? now : query_time, links_.poll(now)});
}

void ClientCore::on_session_opened() {
  if (options_.should_resume && session_) {
    reads_.read_series(session_queries_, session_->make_last_entry_query(),
                       OrderHistoryCursor::kLastOrderOnly, Duration::max(),
                       [this](const auto& cursor) { finish_resumption(cursor); });
  } else {
    enter_ready_state();
  }
}

void ClientCore::on_session_ended(const Error& cause) {
  // After the other causes, the replicas refuse the key or lack the history.
  const bool is_readable = cause.code == ErrorCode::kUnavailable ||
                           cause.code == ErrorCode::kTimeout || cause.code == ErrorCode::kSuspended;
  if (!options_.can_read_after_close || !is_ready() || !is_readable) {
    enter_closed_state(cause);
    return;
  }
  state_ = State::kReadOnly;
  orders_.abandon_orders(cause);
  session_queries_.fail_queries(cause);
  if (const auto on_closed = std::exchange(options_.on_closed, nullptr)) {
    on_closed(cause);
  }
}

void ClientCore::finish_resumption(const Result<const OrderHistoryCursor*>& cursor) {
  if (!cursor) {
    enter_closed_state({cursor.error().code, "cannot resume: " + cursor.error().message});
    return;
  }
  const uint64_t order_number = (*cursor)->get_last_order_number();
  if (const std::optional<Error>& error = (*cursor)->get_error()) {
    if (!options_.can_skip_order_numbers) {
      enter_closed_state(
          {error->code, fmt::format("cannot resume: {}; to continue without the last delivered "
                                    "order, set can_skip_order_numbers",
                                    error->message)});
      return;
    }
    ++context_.counters.bounded_resumptions;
    uncertain_order_number_ = order_number;
  }
  orders_.set_last_committed_number(order_number, context_.host.get_time());
  const uint64_t first_number = options_.first_order_number.value_or(order_number + 1);
  if (first_number > order_number + 1) {
    enter_closed_state(make_number_gap_error(context_.id, first_number, order_number));
    return;
  }
  if (first_number <= order_number) {
    load_delivered_orders(first_number, order_number);
  }
  enter_ready_state();
}

void ClientCore::load_delivered_orders(uint64_t first_order_number, uint64_t last_order_number) {
  const auto orders = std::make_shared<DeliveredOrders>(
      first_order_number, context_.host.generate_random<crypto::Secret>());
  const auto on_cursor = [=, this](const Result<const OrderHistoryCursor*>& cursor) {
    if (const std::optional<Error> error = cursor ? (*cursor)->get_error() : cursor.error();
        !error) {
      delivered_orders_ = orders;
    } else if (state_ == State::kReady) {
      enter_closed_state(
          make_unreadable_orders_error(first_order_number, last_order_number, *error));
    }
  };
  // This read can be long, so it must not share the replicas' queues with other clients' openings.
  FENCELINE_CHECK(session_.has_value());
  reads_.read_series(
      read_queries_, session_->make_last_entry_query(), first_order_number, Duration::max(),
      on_cursor,
      [this, orders](const session::EntryRecord& record, const OrderDecryptor& plaintext) {
        orders->add_entry(record, plaintext);
        loaded_order_count_ += record.order_count;
      });
}

void ClientCore::enter_ready_state() {
  state_ = State::kReady;
  // The close entry states the last delivered order, which was not known until now.
  if (is_close_requested_) {
    close_session();
  }
  if (options_.on_ready) {
    options_.on_ready(orders_.get_last_committed_number());
  }
}

void ClientCore::enter_closed_state(const Error& error) {
  request_full_poll();
  if (std::exchange(state_, State::kClosed) == State::kClosed) {
    return;
  }
  close_error_ = error;
  if (session_) {
    session_->release_lease();
  }
  links_.set_read_replicas(0);
  links_.retain_replicas(0);
  orders_.abandon_orders(error);
  reads_.fail_reads(error);
  session_queries_.fail_queries(error);
  read_queries_.fail_queries(error);
  if (options_.on_closed) {
    options_.on_closed(error);
  }
}

void ClientCore::collect_metrics(Metrics& metrics) const {
  const ClientCounters& counters = context_.counters;
  metrics.add_gauge("pending_orders", orders_.get_pending_count());
  metrics.add_gauge("replica_links", links_.count_links());
  metrics.add_counter("rate_limited_orders_total", orders_.get_delayed_count());
  metrics.add_counter("opened_sessions_total", counters.opened_sessions);
  metrics.add_counter("session_number_conflicts_total", counters.session_number_conflicts);
  metrics.add_counter("bounded_resumptions_total", counters.bounded_resumptions);
  metrics.add_counter("session_moves_total", counters.session_moves);
  metrics.add_counter("lease_renewals_total", counters.lease_renewals);
  metrics.add_counter("ingress_timeouts_total", counters.ingress_timeouts);
  metrics.add_counter("rejected_ingresses_total", counters.rejected_ingresses);
  metrics.add_counter("slow_ingresses_total", counters.slow_ingresses);
  metrics.add_counter("read_ingress_changes_total", counters.read_ingress_changes);
  metrics.add_counter("followed_hints_total", counters.followed_hints);
  metrics.add_counter("silent_links_total", counters.silent_links);
  metrics.add_counter("retransmissions_total", counters.retransmissions);
  metrics.add_counter("attested_entries_total", counters.attested_entries);
  metrics.add_counter("altered_digests_total", counters.altered_digests);
  metrics.add_counter("invalid_macs_total", counters.invalid_macs);
  metrics.add_counter("rejected_frames_total", counters.rejected_frames);
  metrics.add_counter("answered_queries_total", counters.answered_queries);
}

}  // namespace fenceline::client
