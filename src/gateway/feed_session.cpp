#include "gateway/feed_session.h"

#include "gateway/messages.h"

namespace fenceline::gateway {

FeedSession::FeedSession(const SessionContext& context) : Session(context) {
  // This subscriber delivers nothing. It only finds the end of the log.
  if (connect_subscriber(UINT64_MAX, kCurrentGeneration)) {
    subscriber_->catch_up([this](uint64_t last_slot) { start_stream(last_slot + 1); });
  }
}

bool FeedSession::connect_subscriber(uint64_t from_slot, uint64_t generation) {
  Result<Subscriber> subscriber =
      Subscriber::connect(context_.poller, context_.cluster,
                          {.from_slot = from_slot,
                           .on_order = [this](const DeliveredOrder& order) { queue_order(order); },
                           .on_error = [this](const Error& error) { set_error(error); },
                           .generation = generation});
  if (!subscriber) {
    set_error(subscriber.error());
    return false;
  }
  subscriber_ = std::make_unique<Subscriber>(std::move(*subscriber));
  return true;
}

void FeedSession::start_stream(uint64_t end_slot) {
  const uint64_t requested_slot = context_.requested_sequence_number;
  const uint64_t current_generation = subscriber_->get_generation().value_or(0);
  if (context_.requested_generation > current_generation) {
    return set_public_error({ErrorCode::kNotFound, "the requested session is not of this feed"});
  }
  const uint64_t generation =
      requested_slot == 0 ? current_generation : context_.requested_generation.value_or(0);
  // In another generation, a slot beyond the end is abandoned, which the subscriber reports.
  const uint64_t from_slot = generation == current_generation
                                 ? select_first_number(requested_slot, end_slot)
                                 : requested_slot;
  if (connect_subscriber(from_slot, generation)) {
    subscriber_->pause_delivery();
    first_slot_ = from_slot;
  }
}

void FeedSession::update_state() {
  const std::optional<uint64_t> generation =
      subscriber_ ? subscriber_->get_generation() : std::nullopt;
  if (!first_slot_ || !generation) {
    return;
  }
  if (const std::optional<StreamStart>& start = get_start(); !start) {
    set_start({*first_slot_, *generation});
  } else if (generation != start->generation && !get_error()) {
    set_error(make_new_generation_error());
  }
}

void FeedSession::queue_order(const DeliveredOrder& order) {
  update_state();
  if (get_error()) {
    return;
  }
  context_.socket.queue_packet(PacketType::kSequencedData, view_message(SlotHeader(order)),
                               order.payload);
  context_.schedule_update();
  if (context_.socket.is_output_full()) {
    subscriber_->pause_delivery();
    is_paused_ = true;
  }
}

void FeedSession::produce_messages() {
  if (is_paused_ && !context_.socket.is_output_full()) {
    is_paused_ = false;
    subscriber_->resume_delivery();
  }
}

}  // namespace fenceline::gateway
