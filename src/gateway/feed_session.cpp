#include "gateway/feed_session.h"

#include "gateway/messages.h"
#include "gateway/shared_feed.h"

namespace fenceline::gateway {

FeedSession::FeedSession(const SessionContext& context)
    : Session(context), reader_(std::make_shared<StreamReader>(context.post_update)) {
  context.feed.open_reader(reader_, context.requested_sequence_number);
}

void FeedSession::connect_subscriber(uint64_t generation) {
  reader_.reset();
  output_.reset();
  Result<Subscriber> subscriber =
      Subscriber::connect(context_.poller, context_.cluster,
                          {.from_slot = from_slot_,
                           .on_order = [this](const DeliveredOrder& order) { queue_order(order); },
                           .on_error = [this](const Error& error) { set_error(error); },
                           .generation = generation});
  if (!subscriber) {
    return set_error(subscriber.error());
  }
  subscriber_ = std::make_unique<Subscriber>(std::move(*subscriber));
  subscriber_->pause_delivery();
}

void FeedSession::start_stream(const StreamStart& shared_start) {
  const bool is_unknown = context_.requested_generation == kUnknownGeneration;
  const uint64_t generation = is_unknown ? 0 : context_.requested_generation.value_or(0);
  if (generation > shared_start.generation) {
    return set_public_error({ErrorCode::kNotFound, "the requested session is not of this feed"});
  }
  if (context_.requested_sequence_number == 0 || generation == shared_start.generation) {
    from_slot_ = shared_start.sequence_number;
    set_start(shared_start);
  } else {
    // In another generation, a slot beyond the end is abandoned, which the subscriber reports.
    from_slot_ = context_.requested_sequence_number;
    connect_subscriber(is_unknown ? kUnknownGeneration : generation);
  }
}

void FeedSession::update_state() {
  if (reader_ && !output_ && !context_.socket.is_output_full()) {
    const StreamReader::Output& output = output_.emplace(reader_->take_output());
    if (const std::optional<StreamStart> shared_start = output.start) {
      start_stream(*shared_start);
    } else if (output.error && !get_start()) {
      set_error(*output.error);
    } else if (!get_start()) {
      output_.reset();
    }
  }
  const std::optional<uint64_t> generation =
      subscriber_ ? subscriber_->get_generation() : std::nullopt;
  if (!generation) {
    return;
  }
  if (const std::optional<StreamStart>& start = get_start(); !start) {
    set_start({from_slot_, *generation});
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

void FeedSession::queue_shared_output() {
  const std::optional<StreamReader::Output> output = std::exchange(output_, std::nullopt);
  if (!output) {
    return;
  }
  context_.socket.queue_packets(output->packets);
  from_slot_ = std::max(from_slot_, output->end_number);
  if (output->error) {
    connect_subscriber(get_start()->generation);
  } else if (output->is_suspended) {
    context_.feed.resume_reader(reader_);
  }
}

void FeedSession::produce_messages() {
  queue_shared_output();
  if (subscriber_ && is_paused_ && !context_.socket.is_output_full()) {
    is_paused_ = false;
    subscriber_->resume_delivery();
  }
}

}  // namespace fenceline::gateway
