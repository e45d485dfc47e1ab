#include "gateway/connection.h"

#include <fmt/core.h>

#include "gateway/answer_session.h"
#include "gateway/feed_session.h"
#include "gateway/index_set.h"
#include "gateway/message_session.h"
#include "gateway/poller_thread.h"

namespace fenceline::gateway {
namespace {

using Clock = std::chrono::steady_clock;
using enum SessionCloseCause;

// The specification requires a packet every second.
constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(950) - 2 * kTickInterval;
// With tolerated faults, no session takes longer to open.
constexpr std::chrono::seconds kOpeningTimeout(5);
// An older login shows that the replicas are saturated, if it waits for them, so it admits fewer
// others. If it waits for anything else, such as an index that lags, it keeps none in the queue.
constexpr std::chrono::seconds kSlowOpeningAge(1);
constexpr size_t kSlowOpeningWeight = 4;
// How long after a logout or a shutdown the orders that preceded it can still be sent.
constexpr std::chrono::seconds kDrainTimeout(1);
// After this time without a commit, the cluster counts as the cause of a backlog.
constexpr std::chrono::seconds kMaxCommitInterval(2);
// A member whose orders commit quickly needs no more read-ahead, which would only lengthen its
// queue.
constexpr std::chrono::seconds kReadAheadDelay(2);
// With a full input, the only sign of life is the member's receive window, which opens in large
// steps.
constexpr std::chrono::milliseconds kMinWindowTimeout(30'000);

}  // namespace

Connection::Connection(WorkerContext& worker, AuthenticatedSocket socket,
                       const std::function<void()>& schedule_update,
                       std::function<void()> post_update)
    : worker_(worker),
      socket_(worker.poller, std::move(socket.socket), [this] { handle_socket_event(); }),
      peer_address_(std::move(socket.peer_address)),
      port_(socket.port),
      request_(std::move(socket.request)),
      session_names_(worker.service.cluster_id, socket.login.stream,
                     socket.login.drop_copy.value_or(worker.service.message_rule)),
      context_{worker.poller,
               worker.service.cluster,
               worker.service.source,
               worker.service.indexes != nullptr ? &worker.service.indexes->get_index(socket.login)
                                                 : nullptr,
               *worker.service.feed,
               worker.latency_monitor,
               socket_,
               std::move(socket.login),
               request_.sequence_number,
               session_names_.parse_name(request_.session_name),
               schedule_update,
               std::move(post_update)},
      pending_login_(socket.pending_login),
      account_counters_(std::move(socket.account_counters)),
      deadline_(Clock::now() + kOpeningTimeout) {
  update_opening_weight(start_time_);
  if (!request_.session_name.empty() && !context_.requested_generation) {
    reject_login(kProtocolError, "request session names from Login Accepted only, or a blank one");
  } else if (socket.is_peer_unconfirmed) {
    reject_login(kDisconnected,
                 "the login was delayed, and its connection is silent; log in again");
  }
  // A consumer that saves no session name must not continue in another history. Only its own orders
  // extend StreamKind::kAnswers, so there the number in Login Accepted shows a loss.
  if (request_.session_name.empty() && request_.sequence_number > 1 &&
      context_.login.stream != StreamKind::kAnswers) {
    context_.requested_generation = kUnknownGeneration;
  }
}

void Connection::handle_socket_event() {
  if (state_ == State::kOpen && !socket_.has_failed()) {
    if (socket_.has_new_input() && port_ == PortKind::kOrder) {
      worker_.latency_monitor.record_read(socket_.get_arrival_time());
    }
    receive_messages();
  }
  if (state_ != State::kOpen || !socket_.is_idle()) {
    context_.schedule_update();
  }
}

bool Connection::process_events(TimePoint now) {
  if (session_) {
    session_->update_state();
  }
  continue_shutdown(now);
  if (state_ == State::kOpening) {
    continue_opening(now);
  }
  if (state_ == State::kOpen || state_ == State::kDraining) {
    session_->produce_messages();
    if (!socket_.has_output() && now - socket_.get_last_send_time() >= kHeartbeatInterval) {
      socket_.queue_packet(PacketType::kServerHeartbeat);
    }
  }
  if (state_ == State::kOpen && !socket_.has_failed()) {
    receive_messages();
  }
  if (state_ == State::kDraining) {
    continue_draining(now);
  }
  if (state_ != State::kClosing) {
    socket_.flush_output(now);
    check_peer(now);
  }
  update_opening_weight(now);
  if (state_ != State::kClosing) {
    return true;
  }
  if (session_ && session_->is_closed()) {
    session_.reset();
    continue_shutdown(now);
  }
  return socket_.continue_closing(now) || session_;
}

void Connection::shut_down() {
  shutdown_state_ = ShutdownState::kQueued;
  continue_shutdown(Clock::now());
}

void Connection::continue_shutdown(TimePoint now) {
  if (shutdown_state_ == ShutdownState::kHandingOver && (!session_ || session_->is_closed())) {
    shutdown_state_ = ShutdownState::kDone;
    worker_.handover_window.finish_handover(now);
    ++worker_.counters.handovers;
  }
  if (shutdown_state_ != ShutdownState::kQueued) {
    return;
  }
  const bool has_open_session = state_ != State::kOpening && session_ && !session_->is_closed();
  if (has_open_session && !worker_.handover_window.check_capacity(now)) {
    return;
  }
  shutdown_state_ = has_open_session ? ShutdownState::kDraining : ShutdownState::kDone;
  stop_taking_orders(kGatewayShutdown, "the gateway is shutting down");
  shutdown_deadline_ = now + HandoverWindow::kTimeout;
  if (session_) {
    session_->expedite_replay();
  }
  if (has_open_session && session_->is_drained()) {
    // At once, so that the following members see the window fill and keep trading.
    std::ignore = try_start_close(now);
  }
}

bool Connection::try_start_close(TimePoint now) {
  if (shutdown_state_ == ShutdownState::kDraining && close_cause_ == kGatewayShutdown &&
      !session_->is_closed()) {
    if (!worker_.handover_window.try_start_handover(now)) {
      return false;
    }
    shutdown_state_ = ShutdownState::kHandingOver;
  }
  return true;
}

void Connection::stop_taking_orders(SessionCloseCause cause, std::string_view text) {
  should_drop_unsent_orders_ = true;
  if (state_ == State::kOpening) {
    reject_login(cause, text);
  } else if (state_ == State::kOpen) {
    begin_draining(cause, text);
  }
}

void Connection::validate_login(const Logins& logins) {
  const Login* login = find_login(logins, port_, request_.username);
  if (login == nullptr || *login != context_.login) {
    stop_taking_orders(kLoginRemoved, "the operator has changed or removed this login");
    if (session_) {
      session_->abandon_replay();
    }
  }
}

void Connection::continue_opening(TimePoint now) {
  const EarlyInput early_input = socket_.read_early_input();
  if (early_input == EarlyInput::kOrder) {
    // Dropping only the order would shift the numbers of the member's later orders.
    reject_login(kProtocolError,
                 "an order preceded Login Accepted; log in again, and wait for Login Accepted");
  } else if (socket_.has_peer_closed()) {
    begin_closing(kDisconnected, "the member abandoned the login");
  } else if (pending_login_ && worker_.pending_logins.is_superseded(*pending_login_)) {
    reject_login(kDisconnected, "a newer login of this account was accepted");
  } else if (pending_login_ && !worker_.pending_logins.is_newest(*pending_login_)) {
    session_.reset();
    if (now >= deadline_) {
      reject_login(kDisconnected, "a newer login of this account is pending");
    }
  } else if (early_input == EarlyInput::kIncomplete) {
    if (now >= deadline_) {
      reject_login(kProtocolError, "an incomplete packet preceded Login Accepted");
    }
  } else if (!session_) {
    // An opening that times out can still commit and end the live connection, so each gets the
    // whole timeout.
    deadline_ = now + kOpeningTimeout;
    session_ = create_session();
    answer_login();
  } else {
    if (now >= deadline_ && !session_->get_start() && !session_->get_error()) {
      session_->fail_opening();
    }
    answer_login();
  }
}

size_t Connection::compute_opening_weight(TimePoint now) const {
  // A refused key waits for kOpeningTimeout however idle the replicas are.
  if (state_ != State::kOpening || port_ != PortKind::kOrder ||
      (session_ && session_->is_key_refused())) {
    return 0;
  }
  if (now < start_time_ + kSlowOpeningAge) {
    return 1;
  }
  return session_ && session_->is_connecting() ? kSlowOpeningWeight : 0;
}

void Connection::update_opening_weight(TimePoint now) {
  if (const size_t weight = compute_opening_weight(now); weight != opening_weight_) {
    worker_.opening_weight -= std::exchange(opening_weight_, weight);
    worker_.opening_weight += weight;
  }
}

std::unique_ptr<Session> Connection::create_session() const {
  if (!context_.login.stream) {
    return std::make_unique<FeedSession>(context_);
  }
  if (port_ == PortKind::kFeed) {
    auto session = std::make_unique<IndexedSession>(context_);
    session->open_stream();
    return session;
  }
  if (context_.login.stream == StreamKind::kAnswers) {
    return std::make_unique<AnswerSession>(context_);
  }
  return std::make_unique<MessageSession>(context_);
}

void Connection::answer_login() {
  if (const std::optional<SessionError>& error = session_->get_error()) {
    reject_login(
        kGatewayError, error->member_message,
        error->cause.code == ErrorCode::kUnauthorized ? kNotAuthorized : kSessionNotAvailable);
  } else if (const std::optional<StreamStart>& start = session_->get_start()) {
    socket_.send_acceptance(format_login_accepted(session_names_.format_name(start->generation),
                                                  start->sequence_number));
    if (pending_login_) {
      worker_.pending_logins.accept_login(*pending_login_);
    }
    state_ = State::kOpen;
    ++worker_.counters.accepted_logins;
    if (account_counters_) {
      ++account_counters_->logins;
    }
    write_log(LogLevel::kInfo,
              fmt::format("logged in at sequence number {}", start->sequence_number));
  }
}

void Connection::receive_messages() {
  while (!session_->get_error()) {
    const std::optional<Packet> packet = socket_.peek_packet();
    if (!packet && !socket_.has_input_ended()) {
      return;
    }
    if (!packet || packet->type == PacketType::kLogoutRequest) {
      should_drop_unsent_orders_ = true;
      return begin_draining(packet ? kClosedByClient : kDisconnected, {});
    }
    if (packet->type == PacketType::kUnsequencedData) {
      if (!session_->receive_message(packet->payload)) {
        const std::optional<SessionError>& error = session_->get_error();
        if (error) {
          const bool is_invalid = error->cause.code == ErrorCode::kInvalidArgument;
          begin_draining(is_invalid ? kProtocolError : kGatewayError, {});
        }
        return;
      }
      ++worker_.counters.orders;
      ++account_counters_->orders;
      account_counters_->order_bytes += packet->payload.size();
    } else if (!is_ignorable(packet->type)) {
      return begin_draining(kProtocolError, fmt::format("unexpected packet type 0x{:02x}",
                                                        static_cast<uint8_t>(packet->type)));
    }
    socket_.consume_packet(*packet);
  }
  begin_draining(kGatewayError, {});
}

void Connection::begin_draining(SessionCloseCause cause, std::string_view text) {
  state_ = State::kDraining;
  record_close_cause(cause);
  drain_text_ = text;
  deadline_ = Clock::now() + kDrainTimeout;
}

void Connection::continue_draining(TimePoint now) {
  discard_input();
  const bool is_drained = session_->is_drained();
  const bool has_drain_expired =
      now >= deadline_ && (should_drop_unsent_orders_ || !session_->has_pending_orders());
  if ((is_drained || has_drain_expired) && try_start_close(now)) {
    session_->begin_close(close_cause_.value_or(kGatewayError));
  }
  // A member that learned of the shutdown before the log has would supersede its own session.
  const bool is_handing_over = close_cause_ == kGatewayShutdown && !session_->is_closed() &&
                               !worker_.handover_window.has_expired(now);
  const bool has_replay_expired =
      now >= shutdown_deadline_ && session_->is_closed() && session_->is_reading_history();
  if (is_handing_over || (!is_drained && !has_replay_expired)) {
    return;
  }
  if (const std::optional<SessionError>& error = session_->get_error();
      error && drain_text_.empty()) {
    drain_text_ = error->member_message;
  }
  if (!drain_text_.empty()) {
    socket_.queue_packet(PacketType::kDebug, drain_text_);
  }
  begin_closing(close_cause_.value_or(kGatewayError),
                drain_text_.empty() ? "the member logged out or disconnected" : drain_text_);
}

void Connection::discard_input() {
  while (const std::optional<Packet> packet = socket_.peek_packet()) {
    if (packet->type == PacketType::kLogoutRequest) {
      should_drop_unsent_orders_ = true;
      record_close_cause(kClosedByClient);
    }
    socket_.consume_packet(*packet);
  }
  if (socket_.has_input_ended()) {
    should_drop_unsent_orders_ = true;
    record_close_cause(kDisconnected);
  }
}

// The first cause counts, except that a member's own departure outranks a shutdown.
void Connection::record_close_cause(SessionCloseCause cause) {
  if (close_cause_.value_or(kGatewayShutdown) == kGatewayShutdown) {
    close_cause_ = cause;
  }
}

void Connection::reject_login(SessionCloseCause cause, std::string_view text,
                              std::string_view reason_code) {
  socket_.queue_rejection(reason_code, text);
  ++worker_.counters.failed_logins;
  begin_closing(cause, text);
}

void Connection::check_peer(TimePoint now) {
  const std::chrono::milliseconds timeout =
      socket_.is_input_full() ? std::max(request_.heartbeat_timeout, kMinWindowTimeout)
                              : request_.heartbeat_timeout;
  // A member that has logged out or ended its stream is live while it takes output.
  const bool is_awaiting_answers =
      state_ == State::kDraining && should_drop_unsent_orders_ &&
      now - socket_.get_last_send_time() < std::max(timeout, kMinWindowTimeout);
  // The kernel takes the few answers to a rate-limited backlog for hours after a cut.
  const bool is_cut_off =
      socket_.is_input_full() &&
      socket_.is_unreachable_for(request_.heartbeat_timeout + kHeartbeatInterval);
  if (socket_.has_failed()) {
    // A reset can follow a Logout Request.
    discard_input();
    begin_closing(kDisconnected, socket_.get_tls_error().value_or("the connection failed"));
  } else if (state_ != State::kOpening && !is_awaiting_answers &&
             (is_cut_off || socket_.is_silent_since(now - timeout))) {
    close_silent_member(fmt::format("no packet arrived within the heartbeat timeout of {} ms",
                                    (is_cut_off ? request_.heartbeat_timeout : timeout).count()));
  } else if (socket_.has_output()) {
    // The member's receive window then shows whether it is live.
    backlog_timer_.reset();
  } else if (state_ == State::kOpen && socket_.is_input_full()) {
    check_backlog(now, timeout);
  }
}

void Connection::check_backlog(TimePoint now, std::chrono::milliseconds timeout) {
  const auto count_received_bytes = [this] { return socket_.count_received_bytes(); };
  // Whatever a member has sent before it hung fits this, and its silence then shows.
  if (read_ahead_timer_.record_full_input(now, kReadAheadDelay, count_received_bytes)) {
    read_ahead_timer_.reset();
    if (session_->extend_read_ahead(socket_.count_unconsumed_bytes() +
                                    BacklogTimer::kMaxSendBufferBytes)) {
      return backlog_timer_.reset();
    }
  }
  if (!is_cluster_committing(now)) {
    backlog_timer_.record_pause(now);
  } else if (backlog_timer_.record_full_input(now, timeout, count_received_bytes)) {
    close_silent_member(
        fmt::format("waiting orders have hidden all heartbeats for {} ms; keep fewer orders "
                    "unanswered, and stay within the account's rate limit",
                    timeout.count()));
  }
}

bool Connection::is_cluster_committing(TimePoint now) {
  if (const uint64_t count = session_->get_committed_count();
      std::exchange(committed_count_, count) != count) {
    commit_time_ = now;
  }
  const TimePoint batch_time =
      context_.index != nullptr ? context_.index->get_last_batch_time() : TimePoint::min();
  return now - kMaxCommitInterval < std::max(commit_time_, batch_time);
}

void Connection::close_silent_member(std::string_view text) {
  socket_.queue_packet(PacketType::kDebug, text);
  ++worker_.counters.heartbeat_timeouts;
  begin_closing(kHeartbeatTimeout, text);
}

void Connection::begin_closing(SessionCloseCause cause, std::string_view text) {
  record_close_cause(cause);
  if (pending_login_) {
    worker_.pending_logins.remove_login(*pending_login_);
  }
  const std::optional<SessionError> error = session_ ? session_->get_error() : std::nullopt;
  write_log(error ? LogLevel::kWarning : LogLevel::kInfo,
            fmt::format("{}: {}", state_ == State::kOpening ? "login failed" : "closed",
                        error ? error->cause.message : text));
  if (session_) {
    session_->begin_close(close_cause_.value_or(cause));
  }
  state_ = State::kClosing;
}

void Connection::write_log(LogLevel level, std::string_view message) const {
  worker_.service.write_log(
      level, fmt::format("{} from {}: {}", request_.username, peer_address_, message));
}

}  // namespace fenceline::gateway
