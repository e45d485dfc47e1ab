#include "client/subscriber/stream_decoder.h"

#include "base/error.h"
#include "base/overloaded.h"

namespace fenceline::client {
namespace {

std::string_view& get_payload(DeliveredOrder& order) {
  return order.message ? order.message->payload : order.payload;
}

}  // namespace

StreamDecoder::StreamDecoder(const config::ClusterConfig& config,
                             const crypto::PrivateKey& stream_key, const SubscriberOptions& options)
    : options_(options),
      state_(config),
      keys_(config.id, stream_key),
      next_slot_(std::max<uint64_t>(options.from_slot, 1)) {}

Result<> StreamDecoder::restore_checkpoint(ByteView checkpoint) {
  if (!state_.restore_checkpoint(checkpoint)) {
    return make_error(ErrorCode::kCorrupt,
                      "the checkpoint has an unknown format; use the cluster's library version");
  }
  if (state_.get_last_slot() >= next_slot_) {
    return make_error(ErrorCode::kOutOfRetention,
                      "slot {} is no longer stored; subscribe from a slot above {}", next_slot_,
                      state_.get_last_slot() + 1);
  }
  return {};
}

void StreamDecoder::continue_after(const StreamDecoder& previous) {
  last_event_batch_ = previous.last_event_batch_;
  batch_event_count_ = previous.batch_event_count_;
  repeated_event_count_ = batch_event_count_;
}

void StreamDecoder::deliver_buffered_events() {
  for (; !is_paused_ && !buffered_events_.empty(); buffered_events_.pop_front()) {
    std::visit(Overloaded{[&](BufferedOrder& buffered) {
                            get_payload(buffered.order) = buffered.payload;
                            deliver_order(buffered.order);
                          },
                          [&](const SessionEvent& event) { deliver_session_event(event); }},
               buffered_events_.front());
  }
}

void StreamDecoder::on_entry(const session::EntryRecord& record) {
  const uint64_t last_slot = record.get_last_slot();
  if (record.kind == session::EntryKind::kOrders && last_slot >= options_.from_slot) {
    emit_orders(record);
  } else if (record.is_opening() && last_slot + 1 >= options_.from_slot) {
    // Keeps the key agreement out of the latency of the session's first order.
    std::ignore = keys_.load_key(record);
    emit_session_event(record.client, record.entry.session, std::nullopt);
  }
}

void StreamDecoder::on_session_closed(ClientId client, uint64_t session,
                                      session::CloseCause cause) {
  if (state_.get_last_slot() + 1 >= options_.from_slot) {
    emit_session_event(client, session, cause);
  }
}

void StreamDecoder::emit_orders(const session::EntryRecord& record) {
  const crypto::AeadKey* key = keys_.load_key(record);
  const uint64_t first_slot = record.get_first_slot();
  const bool is_authentic = key != nullptr && decryptor_.decrypt_entry(*key, record);
  const bool is_permanent_number =
      is_authentic && !state_.get_clients()[record.client.value].suspended_series;
  for (uint64_t slot = std::max(first_slot, options_.from_slot); record.contains_slot(slot);
       ++slot) {
    DeliveredOrder order{.slot = slot,
                         .timestamp_ns = record.timestamp.time_since_epoch().count(),
                         .client_id = record.client.value,
                         .is_void = true,
                         .is_permanent_number = is_permanent_number};
    const size_t index = slot - first_slot;
    const uint64_t order_number = decryptor_.get_first_order_number() + index;
    if (!is_authentic) {
      ++void_slot_count_;
    } else if (const std::optional<ClientId> recipient = decryptor_.get_recipient(index)) {
      order.message = {recipient->value, order_number, decryptor_.get_payload(index)};
    } else {
      order.is_void = false;
      order.order_number = order_number;
      order.payload = decryptor_.get_payload(index);
    }
    if (is_blocked()) {
      buffered_events_.emplace_back(BufferedOrder{order, std::string(get_payload(order))});
    } else {
      deliver_order(order);
    }
  }
}

void StreamDecoder::emit_session_event(ClientId client, uint64_t session,
                                       std::optional<SessionCloseCause> cause) {
  if (!options_.on_session_event || batch_number_ < last_event_batch_ ||
      batch_number_ <= options_.delivered_batch_count) {
    return;
  }
  if (batch_number_ == last_event_batch_ && repeated_event_count_ > 0) {
    --repeated_event_count_;
    return;
  }
  const SessionEvent event{.kind = cause ? SessionEventKind::kClosed : SessionEventKind::kOpened,
                           .client_id = client.value,
                           .session_number = session,
                           .next_slot = state_.get_last_slot() + 1,
                           .timestamp_ns = state_.get_timestamp().time_since_epoch().count(),
                           .cause = cause};
  if (is_blocked()) {
    buffered_events_.emplace_back(event);
  } else {
    deliver_session_event(event);
  }
}

void StreamDecoder::deliver_session_event(const SessionEvent& event) {
  if (std::exchange(last_event_batch_, batch_number_) != batch_number_) {
    batch_event_count_ = 0;
    repeated_event_count_ = 0;
  }
  ++batch_event_count_;
  options_.on_session_event(event);
}

void StreamDecoder::deliver_order(const DeliveredOrder& order) {
  FENCELINE_CHECK(order.slot == next_slot_);
  ++next_slot_;
  batch_event_count_ = 0;
  if (options_.on_order) {
    options_.on_order(order);
  }
}

}  // namespace fenceline::client
