#include "gateway/order_session.h"

#include "base/check.h"

namespace fenceline::gateway {
namespace {

// SoupBinTCP has no "unknown" answer, so an order waits out any outage.
constexpr std::chrono::hours kOrderTimeout(24 * 365);

}  // namespace

void OrderSession::open_session() {
  connect_client({.on_ready = [this](uint64_t last_order_number) { on_ready(last_order_number); },
                  .on_outcome = [this](const OrderOutcome& outcome) { handle_outcome(outcome); },
                  // A replay never answers a skipped number as accepted.
                  .can_skip_order_numbers = true,
                  .has_permanent_order_numbers = true,
                  .has_lease = true,
                  // A replay from the replicas can outlast the session.
                  .can_read_after_close = true});
}

void OrderSession::connect_client(ClientOptions options) {
  options.timeout = kOrderTimeout;
  options.should_share_links = true;
  options.on_closed = [this](const Error& error) { handle_close(error); };
  Result<Client> client = Client::connect(context_.poller, context_.cluster,
                                          context_.login.client_id, std::move(options));
  if (!client) {
    return set_error(client.error());
  }
  client_ = std::move(*client);
}

void OrderSession::handle_outcome(const OrderOutcome& outcome) {
  if (outcome.status == OrderStatus::kCommitted) {
    on_committed(outcome);
    context_.schedule_update();
  } else {
    set_error(*outcome.error);
  }
}

void OrderSession::handle_close(const Error& error) {
  // The requested close is no error. An order that it drops reports its own.
  if (is_close_requested_ && error.code == ErrorCode::kUnavailable) {
    context_.schedule_update();
  } else {
    set_error(error);
  }
}

bool OrderSession::receive_message(std::string_view payload) {
  const Result<uint64_t> order_number = client_->submit(payload);
  if (!order_number && order_number.error().code != ErrorCode::kBackPressure) {
    set_public_error(order_number.error());
  }
  return order_number.has_value();
}

void OrderSession::begin_close(SessionCloseCause cause) {
  if (!is_closed() && !std::exchange(is_close_requested_, true)) {
    FENCELINE_CHECK(client_->abort_session(cause).has_value());
  }
}

void OrderSession::fail_opening() {
  const std::optional<Error> error = client_ ? client_->get_connection_error() : std::nullopt;
  if (error && error->code == ErrorCode::kUnauthorized) {
    set_error(*error);
  } else {
    IndexedSession::fail_opening();
  }
}

}  // namespace fenceline::gateway
