#include "gateway/feed_session.h"

#include "gateway/messages.h"

namespace fenceline::gateway {

FeedSession::FeedSession(const SessionContext& context) : context_(context) {
  if (context.requested_sequence_number != 0) {
    start_stream(context.requested_sequence_number, context.requested_generation.value_or(0));
  } else if (connect_subscriber(UINT64_MAX, kCurrentGeneration)) {
    // This subscriber delivers nothing. It only finds the end of the log.
    subscriber_->catch_up([this](uint64_t last_slot) {
      start_stream(last_slot + 1, subscriber_->get_generation().value_or(0));
    });
  }
}

bool FeedSession::connect_subscriber(uint64_t from_slot, uint64_t generation) {
  Result<Subscriber> subscriber =
      Subscriber::connect(context_.poller, context_.cluster,
                          {.from_slot = from_slot,
                           .on_order = [this](const DeliveredOrder& order) { queue_order(order); },
                           .on_error = [this](const Error& error) { error_ = error; },
                           .generation = generation});
  if (!subscriber) {
    error_ = subscriber.error();
    return false;
  }
  subscriber_ = std::move(*subscriber);
  return true;
}

void FeedSession::start_stream(uint64_t from_slot, uint64_t generation) {
  if (connect_subscriber(from_slot, generation)) {
    subscriber_->pause_delivery();
    first_slot_ = from_slot;
  }
}

// The client can learn a new session name only from Login Accepted.
void FeedSession::update_state() {
  const std::optional<uint64_t> generation =
      first_slot_ && subscriber_ ? subscriber_->get_generation() : std::nullopt;
  if (generation && !first_sequence_number_) {
    first_sequence_number_ = first_slot_;
    generation_ = *generation;
  } else if (generation && generation != generation_ && !error_) {
    error_ = Error{ErrorCode::kHistoryChanged,
                   "a new history generation has started; log in again with this session name and "
                   "the next sequence number"};
  }
}

void FeedSession::queue_order(const DeliveredOrder& order) {
  update_state();
  if (error_) {
    return;
  }
  context_.socket.queue_packet(PacketType::kSequencedData, view_message(SlotHeader(order)),
                               order.payload);
  if (context_.socket.is_output_full()) {
    subscriber_->pause_delivery();
    is_paused_ = true;
  }
}

bool FeedSession::receive_message(std::string_view /*payload*/) {
  error_ =
      Error{ErrorCode::kInvalidArgument, "this is the feed port; send orders to the order port"};
  return false;
}

void FeedSession::produce_messages() {
  if (is_paused_ && !context_.socket.is_output_full()) {
    is_paused_ = false;
    subscriber_->resume_delivery();
  }
}

}  // namespace fenceline::gateway
