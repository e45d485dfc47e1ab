#include "engine/engine_state.h"

#include <bit>

#include "base/error.h"
#include "config/cluster_config.h"
#include "fenceline/client_types.h"

namespace fenceline::engine {

Result<> EngineState::load_snapshot(const Snapshot& snapshot) {
  FENCELINE_RETURN_IF_ERROR(application_.load_state(snapshot.state));
  const SnapshotHeader& header = snapshot.header;
  last_slot_ = snapshot.position.next_slot - 1;
  previewed_slot_ = 0;
  trailing_event_count_ = header.trailing_event_count;
  timers_ = {};
  for (const Timer& timer : header.timers) {
    timers_.set_timer(timer);
  }
  outbox_ = Outbox(options_.client_id ? header.published_count : 0);
  publisher_ = header.publisher;
  if (options_.client_id) {
    for (const StoredMessage& message : header.unpublished_messages) {
      outbox_.push_message({message.recipient_id, message.payload});
    }
  }
  return {};
}

SnapshotHeader EngineState::make_header() const {
  SnapshotHeader header{.client_id = options_.client_id,
                        .trailing_event_count = trailing_event_count_,
                        .timers = timers_.list_timers(),
                        .publisher = publisher_,
                        .published_count = outbox_.get_published_count()};
  for (uint64_t index = header.published_count; index < outbox_.get_end_index(); ++index) {
    const Message message = outbox_.get_message(index);
    header.unpublished_messages.push_back({message.recipient_id, std::string(message.payload)});
  }
  return header;
}

Result<> EngineState::apply_order(const DeliveredOrder& order) {
  fire_timers(order.timestamp_ns);
  if (order.client_id == options_.client_id && order.message) {
    FENCELINE_RETURN_IF_ERROR(record_publication(order, *order.message));
  } else if (order.client_id == options_.client_id && !order.is_void) {
    // A copy without a client cannot tell it from other orders, so all copies apply it.
    log_anomaly(foreign_order_count_,
                fmt::format("slot {} is an order of client {}, which only the engine may use; stop "
                            "the program that has its key",
                            order.slot, order.client_id));
  }
  last_slot_ = order.slot;
  trailing_event_count_ = 0;
  if (!order.is_void) {
    event_time_ns_ = order.timestamp_ns;
    application_.apply_order(order, *this);
  }
  return {};
}

void EngineState::apply_session_event(const SessionEvent& event) {
  fire_timers(event.timestamp_ns);
  preview_session_event(event);
  ++trailing_event_count_;
  event_time_ns_ = event.timestamp_ns;
  application_.apply_session_event(event, *this);
}

Result<> EngineState::preview_order(const DeliveredOrder& order) {
  if (order.client_id == options_.client_id && order.message) {
    FENCELINE_RETURN_IF_ERROR(record_publication(order, *order.message));
  }
  previewed_slot_ = order.slot;
  return {};
}

void EngineState::preview_session_event(const SessionEvent& event) {
  if (event.client_id == options_.client_id) {
    publisher_.is_session_open = event.kind == SessionEventKind::kOpened;
  }
}

bool EngineState::fire_timers(int64_t time_ns) {
  const uint64_t event_count = trailing_event_count_;
  while (const std::optional<Timer> timer = timers_.take_due_timer(time_ns)) {
    ++trailing_event_count_;
    event_time_ns_ = timer->deadline_ns;
    application_.apply_timer({timer->id, timer->deadline_ns}, *this);
  }
  return trailing_event_count_ > event_count;
}

std::string EngineState::compute_digest() const {
  return compute_state_digest(timers_.list_timers(), application_.save_state());
}

Result<> EngineState::send_message(uint32_t recipient_id, std::string_view payload) {
  if (payload.empty() || payload.size() > kMaxOrderBytes ||
      recipient_id >= config::kMaxClientCount) {
    // Stopping here would stop every copy at the same order, after each restart.
    auto failure = make_error(
        ErrorCode::kInvalidArgument,
        "dropped a message of {} bytes to client {} at slot {}: a message has 1 to {} bytes, and a "
        "client identifier is below {}",
        payload.size(), recipient_id, last_slot_, kMaxOrderBytes, config::kMaxClientCount);
    log_anomaly(invalid_message_count_, failure.value().message);
    return failure;
  }
  if (options_.client_id) {
    outbox_.push_message({recipient_id, payload});
  }
  return {};
}

void EngineState::set_timer(uint64_t timer_id, int64_t deadline_ns) {
  timers_.set_timer({std::max(deadline_ns, event_time_ns_), timer_id});
}

void EngineState::log_anomaly(uint64_t& count, std::string_view text) {
  if (std::has_single_bit(++count)) {
    options_.on_log(fmt::format("{} ({} so far)", text, count));
  }
}

Result<> EngineState::record_publication(const DeliveredOrder& order,
                                         const AddressedMessage& message) {
  publisher_.last_order_number =
      order.is_permanent_number ? std::optional(message.order_number) : std::nullopt;
  if (order.slot <= previewed_slot_) {
    return {};
  }
  const uint64_t index = outbox_.get_published_count();
  if (!outbox_.is_empty() &&
      outbox_.get_message(index) == Message{message.recipient_id, message.payload}) {
    outbox_.pop_message();
  } else if (order.slot <= options_.divergence_end_slot) {
    options_.on_log(
        fmt::format("ignoring slot {}, a message to client {} that is not this copy's message {}",
                    order.slot, message.recipient_id, index + 1));
  } else {
    return make_error(
        ErrorCode::kInvalidArgument,
        "slot {} of client {} is not this copy's message {}: another program uses "
        "that client, or the copies of the application compute different results. If this copy is "
        "the correct one, stop the faulty one and set divergence_end_slot; see \"If the copies "
        "disagree\" in docs/guides/engine.md",
        order.slot, order.client_id, index + 1);
  }
  return {};
}

}  // namespace fenceline::engine
