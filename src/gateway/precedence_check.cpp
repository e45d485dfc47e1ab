#include "gateway/precedence_check.h"

#include "base/error.h"
#include "gateway/stream_index.h"

namespace fenceline::gateway {
namespace {

using Clock = std::chrono::steady_clock;

// Logins within this time of each other are concurrent, and either may win.
constexpr std::chrono::milliseconds kConcurrencyWindow(250);
// An account with StreamKind::kAnswers must be able to log in while the index lags.
constexpr std::chrono::milliseconds kIndexTimeout(1500);

}  // namespace

bool PrecedenceCheck::can_open_session(const LatestSession& latest) {
  const uint32_t client_id = context_.login.client_id;
  const auto is_older = [&](const ObservedSessions& sessions) {
    return sessions.was_opened_before(client_id, latest.number, context_.connect_time);
  };
  if (latest.number == latest_.number || is_older(context_.queried_sessions) ||
      (context_.index != nullptr && is_older(context_.index->get_sessions()))) {
    return true;
  }
  context_.queried_sessions.record_session(client_id, latest.number);
  latest_ = latest;
  start_time_ = Clock::now();
  if (start_time_ > context_.connect_time + kConcurrencyWindow) {
    state_ = State::kAwaitingIndex;
    if (context_.index != nullptr) {
      context_.index->request_catch_up();
    }
  } else {
    probe_member();
  }
  context_.schedule_update();
  return !is_running();
}

void PrecedenceCheck::probe_member() {
  state_ = latest_.is_open ? State::kAwaitingMember : State::kIdle;
  if (latest_.is_open) {
    context_.socket.send_probe();
  }
}

Result<bool> PrecedenceCheck::continue_check() {
  if (state_ == State::kAwaitingIndex) {
    FENCELINE_RETURN_IF_ERROR(consult_index());
  }
  if (state_ == State::kAwaitingMember && context_.socket.is_peer_confirmed()) {
    state_ = State::kIdle;
  }
  return !is_running();
}

Result<> PrecedenceCheck::consult_index() {
  const TimePoint now = Clock::now();
  const StreamIndex* index = context_.index;
  const bool is_complete =
      index != nullptr && index->has_observed_interval(context_.connect_time, start_time_);
  // The kernel rounds the time of the member's next connection, which must follow `start_time_`.
  if (now < start_time_ + (is_complete || index == nullptr ? kTickInterval / 2 : kIndexTimeout)) {
    return {};
  }
  const auto observation = index != nullptr
                               ? index->get_sessions().find_session(context_.login.client_id)
                               : std::nullopt;
  if (is_complete && (!observation || observation->time < context_.connect_time)) {
    state_ = State::kIdle;
    return {};
  }
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  const bool is_dated_later =
      observation && observation->time >= context_.connect_time &&
      now - (unix_time - std::chrono::nanoseconds(observation->timestamp_ns)) >
          context_.connect_time;
  if (is_dated_later || context_.socket.get_input_size() > 0) {
    return make_error(ErrorCode::kUnavailable,
                      "this login was delayed, and a newer one may have replaced it; log in again");
  }
  probe_member();
  return {};
}

}  // namespace fenceline::gateway
