#include "gateway/connection.h"

#include <fmt/core.h>

#include "gateway/session_name.h"

namespace fenceline::gateway {
namespace {

// The specification requires a packet every second.
constexpr std::chrono::milliseconds kHeartbeatInterval(900);
constexpr std::chrono::seconds kPeerTimeout(30);

}  // namespace

Connection::Connection(Service& service, FileDescriptor socket)
    : service_(service),
      socket_(service.poller, std::move(socket)),
      deadline_(std::chrono::steady_clock::now() + kPeerTimeout) {}

bool Connection::process_events(TimePoint now) {
  if (session_) {
    session_->update_state();
  }
  if (state_ == State::kAwaitingLogin) {
    receive_login();
  }
  if (state_ == State::kOpening) {
    continue_opening();
  }
  if (state_ == State::kOpen || state_ == State::kDraining) {
    session_->produce_messages();
    if (!socket_.has_output() && now - socket_.get_last_send_time() >= kHeartbeatInterval) {
      socket_.queue_packet(PacketType::kServerHeartbeat);
    }
  }
  if (state_ == State::kOpen) {
    receive_messages();
  }
  if (state_ == State::kDraining) {
    continue_draining();
  }
  socket_.flush_output(now);
  if (state_ != State::kClosing && (socket_.has_failed() || has_timed_out(now))) {
    begin_closing();
  }
  return state_ != State::kClosing || continue_closing(now);
}

void Connection::receive_login() {
  std::optional<Packet> packet = socket_.peek_packet();
  while (packet &&
         (packet->type == PacketType::kClientHeartbeat || packet->type == PacketType::kDebug)) {
    socket_.consume_packet(*packet);
    packet = socket_.peek_packet();
  }
  if (!packet) {
    if (socket_.has_input_ended()) {
      begin_closing();
    }
    return;
  }
  socket_.consume_packet(*packet);
  if (packet->type != PacketType::kLoginRequest) {
    return reject_login(kNotAuthorized, "the first packet must be a Login Request");
  }
  const Result<LoginRequest> request = parse_login_request(packet->payload);
  if (!request) {
    return reject_login(kNotAuthorized, request.error().message);
  }
  const Login* login = authenticate_login(service_.logins, *request);
  if (login == nullptr) {
    return reject_login(kNotAuthorized, "wrong username or password for this port");
  }
  const std::optional<uint64_t> generation =
      parse_session_name(service_.cluster_id, request->session_name);
  if (!request->session_name.empty() && !generation) {
    return reject_login(kSessionNotAvailable,
                        "request session names from Login Accepted only, or a blank one");
  }
  session_context_.emplace(SessionContext{service_.poller, service_.cluster, socket_, *login,
                                          request->sequence_number, generation});
  if (service_.pending_logins) {
    pending_login_ = service_.pending_logins->add_login(login->client_id);
  }
  state_ = State::kOpening;
}

void Connection::continue_opening() {
  if (socket_.has_peer_closed()) {
    begin_closing();
  } else if (pending_login_ && service_.pending_logins->is_superseded(*pending_login_)) {
    reject_login(kSessionNotAvailable, "a newer login of this account was accepted");
  } else if (pending_login_ && !service_.pending_logins->is_newest(*pending_login_)) {
    session_.reset();
  } else {
    if (!session_) {
      session_ = service_.create_session(*session_context_);
    }
    accept_login();
  }
}

void Connection::accept_login() {
  if (const std::optional<Error>& error = session_->get_error()) {
    reject_login(error->code == ErrorCode::kUnauthorized ? kNotAuthorized : kSessionNotAvailable,
                 error->message);
  } else if (const std::optional<uint64_t> sequence_number =
                 session_->get_first_sequence_number()) {
    socket_.queue_packet(
        PacketType::kLoginAccepted,
        format_login_accepted(format_session_name(service_.cluster_id, session_->get_generation()),
                              *sequence_number));
    if (pending_login_) {
      service_.pending_logins->accept_login(*pending_login_);
    }
    state_ = State::kOpen;
  }
}

void Connection::receive_messages() {
  while (!session_->get_error()) {
    const std::optional<Packet> packet = socket_.peek_packet();
    if (!packet && !socket_.has_input_ended()) {
      return;
    }
    if (!packet || packet->type == PacketType::kLogoutRequest) {
      break;
    }
    if (packet->type == PacketType::kUnsequencedData) {
      if (!session_->receive_message(packet->payload) && !session_->get_error()) {
        return;
      }
    } else if (packet->type != PacketType::kClientHeartbeat && packet->type != PacketType::kDebug) {
      socket_.queue_packet(PacketType::kDebug, fmt::format("unexpected packet type 0x{:02x}",
                                                           static_cast<uint8_t>(packet->type)));
      break;
    }
    socket_.consume_packet(*packet);
  }
  state_ = State::kDraining;
}

void Connection::continue_draining() {
  discard_input();
  if (!session_->is_drained()) {
    return;
  }
  if (const std::optional<Error>& error = session_->get_error()) {
    socket_.queue_packet(PacketType::kDebug, error->message);
  }
  begin_closing();
}

void Connection::reject_login(std::string_view reason_code, std::string_view cause) {
  socket_.queue_packet(PacketType::kLoginRejected, reason_code);
  socket_.queue_packet(PacketType::kDebug, cause);
  begin_closing();
}

void Connection::begin_closing() {
  if (pending_login_) {
    service_.pending_logins->remove_login(*pending_login_);
  }
  if (session_) {
    session_->begin_close();
  }
  state_ = State::kClosing;
  deadline_ = std::chrono::steady_clock::now() + kPeerTimeout;
}

void Connection::discard_input() {
  while (const std::optional<Packet> packet = socket_.peek_packet()) {
    socket_.consume_packet(*packet);
  }
}

bool Connection::continue_closing(TimePoint now) {
  discard_input();
  if (session_ && session_->is_closed()) {
    session_.reset();
  }
  if (!socket_.has_output()) {
    socket_.shut_down_output();
  }
  const bool is_socket_closed =
      socket_.has_failed() || (!socket_.has_output() && socket_.has_input_ended());
  return (session_ || !is_socket_closed) && now < deadline_;
}

bool Connection::has_timed_out(TimePoint now) const {
  return now >= (state_ == State::kAwaitingLogin ? deadline_
                                                 : socket_.get_last_receive_time() + kPeerTimeout);
}

}  // namespace fenceline::gateway
