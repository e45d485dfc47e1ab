#include "client/subscriber/stream_decoder.h"

#include "base/error.h"
#include "base/overloaded.h"
#include "base/prefetch.h"
#include "learner/formats.h"
#include "learner/register_queue.h"

namespace fenceline::client {
namespace {

// A shorter replay is not worth starting threads.
constexpr size_t kMinParallelBytes = 64 * kKiB;

std::string_view& get_payload(DeliveredOrder& order) {
  return order.message ? order.message->payload : order.payload;
}

}  // namespace

StreamDecoder::StreamDecoder(const config::ClusterConfig& config, config::StreamKeyRing keys,
                             const SubscriberOptions& options, WorkerPoolFactory create_pool)
    : config_(config),
      options_(options),
      create_pool_(std::move(create_pool)),
      state_(config),
      keys_(config, std::move(keys)),
      next_slot_(std::max<uint64_t>(options.from_slot, 1)) {
  state_.disable_outcomes();
}

Result<> StreamDecoder::restore_checkpoint(ByteView checkpoint) {
  parallel_decoder_.reset();
  FENCELINE_RETURN_IF_ERROR(learner::read_active_format(checkpoint));
  if (!state_.restore_checkpoint(checkpoint)) {
    return make_error(
        ErrorCode::kCorrupt,
        "the checkpoint is malformed, or cluster.toml is outdated; copy the current one");
  }
  if (state_.get_last_slot() >= next_slot_) {
    return make_error(ErrorCode::kOutOfRetention,
                      "slot {} is no longer stored; subscribe from a slot above {}", next_slot_,
                      state_.get_last_slot() + 1);
  }
  return {};
}

// Each opening raises a client's session number, and each reported close ends that session.
uint64_t StreamDecoder::compute_session_digest() const {
  std::vector<uint64_t> event_counts;
  for (const session::ClientState& client : state_.get_clients()) {
    event_counts.push_back(2 * client.last_entry.session - (client.is_session_open ? 1 : 0));
  }
  for (const session::HandoverTable::Handover& handover : state_.get_handovers().handovers) {
    if (handover.deferred_cause && handover.client.value < event_counts.size()) {
      --event_counts[handover.client.value];
    }
  }
  // The registration of a client is no event.
  while (!event_counts.empty() && event_counts.back() == 0) {
    event_counts.pop_back();
  }
  const crypto::Digest digest = crypto::compute_digest(wire::encode(event_counts));
  uint64_t prefix = 0;
  for (const uint8_t byte : std::span(digest).first<sizeof(prefix)>()) {
    prefix = prefix << 8 | byte;
  }
  return prefix;
}

void StreamDecoder::continue_after(uint64_t last_event_batch, uint64_t batch_event_count) {
  last_event_batch_ = last_event_batch;
  batch_event_count_ = batch_event_count;
  repeated_event_count_ = batch_event_count_;
}

void StreamDecoder::apply_batch(const learner::DecidedBatch& batch) {
  batch_number_ = batch.number;
  select_hints(batch);
  state_.apply_batch(batch.term, batch.payload, *this);
}

Result<> StreamDecoder::validate_stream() const {
  if (unreadable_entry_) {
    return make_error(
        ErrorCode::kUnauthorized,
        "slot {} is encrypted for stream key {}, which this key file does not unlock; "
        "read as a subscriber that `fenceline admin list-subscribers` shows",
        unreadable_entry_->first_slot, unreadable_entry_->stream_key_number);
  }
  return state_.validate_format();
}

void StreamDecoder::select_hints(const learner::DecidedBatch& batch) {
  if (!parallel_decoder_ && create_pool_ && batch.buffered_batches != nullptr &&
      batch.buffered_batches->get_size_from(batch.number) >= kMinParallelBytes &&
      state_.is_format_supported()) {
    if (std::unique_ptr<WorkerPool> pool = create_pool_()) {
      parallel_decoder_ =
          std::make_unique<ParallelDecoder>(config_, state_, batch.number, keys_, std::move(pool));
    }
  }
  if (parallel_decoder_ && !parallel_decoder_->select_batch(batch)) {
    if (parallel_decoder_->has_timed_out()) {
      create_pool_ = nullptr;
    }
    parallel_decoder_.reset();
  }
  state_.set_hints(parallel_decoder_.get());
}

void StreamDecoder::on_upcoming_entry(ClientId client) {
  prefetch_object(state_.get_clients()[client.value].suspended_series);
  if (!parallel_decoder_) {
    keys_.prefetch_key(client);
  }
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
  if (unreadable_entry_) {
    return;
  }
  if (record.kind == session::EntryKind::kOrders && last_slot >= options_.from_slot) {
    emit_orders(record);
  } else if (record.is_opening() && last_slot + 1 >= options_.from_slot) {
    // Keeps the key agreement out of the latency of the session's first order.
    if (!parallel_decoder_) {
      std::ignore = keys_.load_key(state_, record);
    }
    emit_session_event(record.client, record.entry.session, std::nullopt);
  }
}

void StreamDecoder::on_session_closed(ClientId client, uint64_t session,
                                      session::CloseCause cause) {
  if (!unreadable_entry_ && state_.get_last_slot() + 1 >= options_.from_slot) {
    emit_session_event(client, session, cause);
  }
}

bool StreamDecoder::decrypt_entry(const session::EntryRecord& record) {
  if (const std::optional<ByteView> plaintext =
          parallel_decoder_ ? parallel_decoder_->find_plaintext(record) : std::nullopt) {
    return decryptor_.parse_plaintext(*plaintext, record);
  }
  const crypto::AeadKey* key = keys_.load_key(state_, record);
  return key != nullptr && decryptor_.decrypt_entry(*key, record);
}

void StreamDecoder::emit_orders(const session::EntryRecord& record) {
  const uint64_t first_slot = record.get_first_slot();
  const bool is_authentic = decrypt_entry(record);
  if (!is_authentic && !keys_.has_stream_key(state_, record.binding.stream_key_number)) {
    unreadable_entry_ = {first_slot, record.binding.stream_key_number};
    return;
  }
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
