#include "recorded_member.h"

#include <fmt/format.h>

namespace fenceline::black_box {

RecordedMember::RecordedMember(Recording& recording, Poller& poller, uint32_t client_id,
                               const Passwords& passwords, bool should_fail_over)
    : LoadClient(recording, client_id),
      should_fail_over_(should_fail_over),
      login_{.username = fmt::format("C{:05}", client_id)},
      connection_(poller, login_,
                  {std::bind_front(&RecordedMember::handle_acceptance, this),
                   std::bind_front(&RecordedMember::handle_answer, this),
                   std::bind_front(&RecordedMember::handle_loss, this)}) {
  login_.password = passwords.at(login_.username);
  log_in(0);
}

void RecordedMember::submit_order(std::string_view payload) {
  if (!is_ready()) {
    return record_event(EventKind::kSkipped);
  }
  if (next_number_ - unanswered_number_ >= kMaxPendingOrders) {
    return record_event(EventKind::kHeld);
  }
  record_submission(next_number_++, payload);
  connection_.send_packet('U', payload);
}

void RecordedMember::reconnect_links() {
  ++gateway_index_;
  log_in(0);
}

void RecordedMember::restart_client() {
  record_stop();
  connection_.reset_connection();
  state_ = State::kDisconnected;
}

void RecordedMember::close_session() {
  state_ = State::kLoggingOut;
  connection_.send_packet('O');
}

void RecordedMember::update_state() {
  connection_.update_timers();
  if (state_ == State::kDisconnected && !is_awaiting_close()) {
    log_in(0);
  }
}

bool RecordedMember::is_idle() const {
  return recording_.has_history_changed || (is_ready() && unanswered_number_ == next_number_);
}

void RecordedMember::log_in(int64_t sequence_number) {
  const std::vector<std::string>& addresses = recording_.options.order_ports;
  state_ = State::kLoggingIn;
  is_replay_login_ = sequence_number != 0;
  login_.sequence_number = sequence_number;
  record_connection();
  connection_.log_in(addresses[gateway_index_ % addresses.size()]);
}

void RecordedMember::handle_acceptance() {
  if (!is_replay_login_) {
    first_number_ = next_number_ = login_.sequence_number;
    if (unanswered_number_ != 0 && unanswered_number_ < first_number_) {
      return log_in(unanswered_number_);
    }
    unanswered_number_ = first_number_;
  }
  state_ = State::kTrading;
  record_event(EventKind::kReady, first_number_ - 1);
  if (is_replay_login_) {
    record_event(EventKind::kHistoryRequested);
  }
}

void RecordedMember::handle_answer(int64_t order_number, std::string_view message) {
  if (order_number != unanswered_number_++ || message.size() != 9 || message[0] != 'A') {
    fmt::print(stderr, "member {}: unexpected message {} in place of answer {}\n", client_id_,
               order_number, unanswered_number_ - 1);
    return record_event(EventKind::kUnexpectedError);
  }
  const int64_t slot = read_integer(message, 1, 8);
  if (order_number >= first_number_) {
    return record_commit(order_number, slot);
  }
  record_event(EventKind::kHistoryEntry, order_number, slot);
  if (unanswered_number_ == first_number_) {
    record_event(EventKind::kHistoryReceived);
  }
}

void RecordedMember::handle_loss(const std::string& cause) {
  if (!cause.empty() && state_ != State::kLoggingOut) {
    fmt::print(stderr, "member {}: {}\n", client_id_, cause);
  }
  if (cause.starts_with("the session expired")) {
    record_event(EventKind::kLeaseLost);
  } else if (cause.find("the operator has suspended") != std::string::npos) {
    record_event(EventKind::kSuspended);
  } else if (state_ == State::kLoggingOut || !should_fail_over_) {
    record_stop();
  }
  state_ = State::kDisconnected;
  ++gateway_index_;
}

}  // namespace fenceline::black_box
