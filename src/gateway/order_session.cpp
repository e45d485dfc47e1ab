#include "gateway/order_session.h"

#include "gateway/messages.h"

namespace fenceline::gateway {
namespace {

// SoupBinTCP has no "unknown" answer, so an order waits out any outage.
constexpr std::chrono::hours kOrderTimeout(24 * 365);

}  // namespace

OrderSession::OrderSession(const SessionContext& context)
    : socket_(context.socket),
      client_(Client::connect(
          context.poller, context.cluster, context.login.client_id,
          {.on_ready =
               [this, context](uint64_t last_order_number) {
                 if (check_generation(context.requested_generation)) {
                   start_replay(context.requested_sequence_number, last_order_number);
                 }
               },
           .on_outcome = [this](const OrderOutcome& outcome) { record_outcome(outcome); },
           .on_closed = [this](const Error& error) { error_ = error; },
           // A replay from a skipped number fails, so none is answered as accepted.
           .can_skip_order_numbers = true,
           .timeout = kOrderTimeout,
           .has_permanent_order_numbers = true})) {
  if (!client_) {
    error_ = client_.error();
  }
}

bool OrderSession::check_generation(std::optional<uint64_t> requested_generation) {
  generation_ = client_->get_generation().value_or(0);
  if (requested_generation.value_or(generation_) != generation_) {
    error_ = Error{ErrorCode::kHistoryChanged,
                   "the requested session has ended, and its last orders may be lost; log in with "
                   "a blank session and replay the answers"};
  }
  return !error_;
}

void OrderSession::start_replay(uint64_t requested_sequence_number, uint64_t last_order_number) {
  if (requested_sequence_number == 0 || requested_sequence_number > last_order_number) {
    first_sequence_number_ = next_sequence_number_ = last_order_number + 1;
    return;
  }
  first_sequence_number_ = next_sequence_number_ = requested_sequence_number;
  is_reading_history_ = true;
  client_->read_order_history(requested_sequence_number,
                              [this](const Result<std::vector<OrderRange>>& ranges) {
                                is_reading_history_ = false;
                                if (ranges) {
                                  unanswered_ranges_.assign(ranges->begin(), ranges->end());
                                } else {
                                  error_ = ranges.error();
                                }
                              });
}

void OrderSession::record_outcome(const OrderOutcome& outcome) {
  if (outcome.status == OrderStatus::kCommitted) {
    unanswered_ranges_.push_back({outcome.order_number, outcome.slot, 1});
  } else {
    error_ = *outcome.error;
  }
}

bool OrderSession::receive_message(std::string_view payload) {
  if (is_reading_history_ || !unanswered_ranges_.empty()) {
    return false;
  }
  const Result<uint64_t> order_number = client_->submit(payload);
  if (!order_number && order_number.error().code != ErrorCode::kBackPressure) {
    error_ = order_number.error();
  }
  return order_number.has_value();
}

void OrderSession::produce_messages() {
  while (!unanswered_ranges_.empty() && !socket_.is_output_full()) {
    OrderRange& range = unanswered_ranges_.front();
    if (next_sequence_number_++ < range.first_order_number) {
      socket_.queue_packet(PacketType::kSequencedData, kRefusedMessage);
      continue;
    }
    socket_.queue_packet(PacketType::kSequencedData,
                         view_message(AcceptedMessage(range.first_slot++)));
    if (--range.order_count == 0) {
      unanswered_ranges_.pop_front();
    }
  }
}

void OrderSession::begin_close() {
  if (!is_closed()) {
    client_->close_session();
  }
}

bool OrderSession::is_drained() const {
  return !client_ ||
         (!is_reading_history_ && unanswered_ranges_.empty() && client_->get_pending_count() == 0);
}

}  // namespace fenceline::gateway
