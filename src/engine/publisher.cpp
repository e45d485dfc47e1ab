#include "engine/publisher.h"

#include "base/error.h"

namespace fenceline::engine {
namespace {

constexpr std::string_view kSupersededCause = "another copy has taken over";
constexpr Duration kSuspensionRetryDelay = std::chrono::seconds(1);
constexpr std::chrono::seconds kOpeningLogDelay(5);

// Whether a later session can succeed after one has ended with `code`.
bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout ||
         code == ErrorCode::kHistoryChanged || code == ErrorCode::kOutOfRetention ||
         code == ErrorCode::kSuspended;
}

}  // namespace

Publisher::Publisher(EngineHost& host, const EngineOptions& options, const EngineState& state,
                     SubscriberPort& subscriber)
    : host_(host),
      options_(options),
      state_(state),
      subscriber_(subscriber),
      timer_(options.takeover_timeout) {}

void Publisher::record_session_event(const SessionEvent& event) {
  if (event.client_id == options_.client_id && event.kind == SessionEventKind::kOpened) {
    timer_.record_opening();
  }
}

Result<> Publisher::poll() {
  const Outbox& outbox = state_.get_outbox();
  timer_.record_observation(
      {subscriber_.get_applied_batch_count(), outbox.get_published_count(), !outbox.is_empty()},
      host_.get_time());
  FENCELINE_RETURN_IF_ERROR(check_client());
  if (is_closing_) {
    return {};
  }
  if (phase_ == Phase::kStandby && needs_publisher() && host_.get_time() >= next_opening_time_) {
    start_catch_up(Phase::kCatchingUp);
  } else if (phase_ == Phase::kCatchingUp && pending_catch_up_count_ == 0) {
    phase_ = Phase::kStandby;
    return needs_publisher() ? open_session() : Result<>();
  } else if (client_ && resumed_order_number_ && !is_publishing()) {
    resume_publishing(phase_ == Phase::kReadingOpening && pending_catch_up_count_ == 0);
  }
  if (is_publishing()) {
    submit_messages();
  }
  return {};
}

void Publisher::close_session() {
  is_closing_ = true;
  if (client_) {
    client_->close_session();
  }
}

bool Publisher::needs_publisher() const {
  return is_opening_requested_ || !state_.get_publisher().is_session_open || timer_.has_expired();
}

void Publisher::start_catch_up(Phase phase) {
  phase_ = phase;
  ++pending_catch_up_count_;
  subscriber_.catch_up([this](uint64_t /*last_slot*/) { --pending_catch_up_count_; });
}

Result<> Publisher::check_client() {
  if (!client_) {
    return {};
  }
  if (close_error_) {
    if (!is_transient(close_error_->code)) {
      return tl::make_unexpected(*close_error_);
    }
    if (close_error_->code == ErrorCode::kSuspended) {
      next_opening_time_ = host_.get_time() + kSuspensionRetryDelay;
    }
    // The client's text for a superseded session advises against sharing its identifier.
    const bool is_superseded = close_error_->code == ErrorCode::kUnavailable;
    enter_standby(is_closing_     ? "the engine stops"
                  : is_superseded ? kSupersededCause
                                  : close_error_->message);
  } else if (resumed_order_number_ && client_->get_generation() != subscriber_.get_generation()) {
    enter_standby("the session and the stream are in different history generations");
  } else if (!resumed_order_number_) {
    // A client that has had no session keeps dialing with a revoked key, and gets no on_closed.
    const std::optional<Error> error = client_->get_connection_error();
    if (error && error->code == ErrorCode::kUnauthorized) {
      return tl::make_unexpected(*error);
    }
    if (host_.get_time() >= opening_log_time_) {
      opening_log_time_ = kNoDeadline;
      options_.on_log(fmt::format("the session has not opened for {} s: {}",
                                  kOpeningLogDelay.count(),
                                  error ? error->message : "check `fenceline status`"));
    }
  }
  return {};
}

Result<> Publisher::open_session() {
  options_.on_log(std::exchange(is_opening_requested_, false) ? "opening this copy's session again"
                  : state_.get_publisher().is_session_open
                      ? fmt::format("taking over: no message was published for {} ms",
                                    timer_.get_timeout() / std::chrono::milliseconds(1))
                      : "taking over: no copy has a session");
  resumed_order_number_.reset();
  close_error_.reset();
  next_opening_time_ = host_.get_time() + options_.takeover_timeout;
  opening_log_time_ = host_.get_time() + kOpeningLogDelay;
  auto client = host_.connect_client(
      options_.client_id.value_or(0),
      {.on_ready = [this](uint64_t order_number) { resumed_order_number_ = order_number; },
       .on_closed = [this](const Error& error) { close_error_ = error; },
       // Retention can have removed the last message.
       .can_skip_order_numbers = true,
       // A message that timed out would leave a gap.
       .timeout = Duration::max(),
       .has_permanent_order_numbers = true,
       // It bounds a takeover, however often the timeout has doubled.
       .has_lease = true});
  FENCELINE_RETURN_IF_ERROR(client);
  client_ = *std::move(client);
  phase_ = Phase::kOpening;
  return {};
}

void Publisher::resume_publishing(bool has_passed_opening) {
  const std::optional<uint64_t> seen_number = state_.get_publisher().last_order_number;
  if (seen_number > resumed_order_number_) {
    enter_standby(kSupersededCause);
  } else if (has_passed_opening || seen_number == resumed_order_number_) {
    phase_ = Phase::kPublishing;
    next_index_ = state_.get_outbox().get_published_count();
    options_.on_log(fmt::format("publishing after message {}", next_index_));
  } else if (phase_ == Phase::kOpening) {
    start_catch_up(Phase::kReadingOpening);
  }
}

void Publisher::submit_messages() {
  const Outbox& outbox = state_.get_outbox();
  if (next_index_ < outbox.get_published_count()) {
    enter_standby(kSupersededCause);
    return;
  }
  for (; next_index_ < outbox.get_end_index(); ++next_index_) {
    const Message message = outbox.get_message(next_index_);
    // Back-pressure ends in a later round, and on_closed reports any other error.
    if (!client_->submit_message(message.recipient_id, message.payload)) {
      return;
    }
  }
}

void Publisher::enter_standby(std::string_view cause) {
  options_.on_log(fmt::format("stopped publishing: {}", cause));
  client_.reset();
  phase_ = Phase::kStandby;
}

}  // namespace fenceline::engine
