#include "gateway/stream_table.h"

#include "base/check.h"
#include "config/cluster_config.h"
#include "gateway/messages.h"
#include "gateway/soupbintcp.h"

namespace fenceline::gateway {
namespace {

constexpr StreamId kDropCopyId = make_stream_id(/*client_id=*/0, StreamKind::kDropCopy);

}  // namespace

StreamTable::StreamTable(MessageRule rule, const IndexUpdate& summary)
    : rule_(std::move(rule)), state_(summary.state), is_restarted_(summary.is_restarted) {
  for (const StreamUpdate& stream : summary.streams) {
    streams_[stream.id].end_number = stream.end_number;
  }
}

void StreamTable::add_slot(const DeliveredOrder& order) {
  FENCELINE_CHECK(order.slot == state_.next_slot);
  ++state_.next_slot;
  if (rule_.is_drop_copy()) {
    return add_copied_slot(order);
  }
  if (order.is_permanent_number) {
    add_answer(order);
  }
  if (is_engine_message(order)) {
    const uint32_t recipient_id = order.message->recipient_id;
    add_message(streams_[make_stream_id(recipient_id, StreamKind::kMessages)],
                order.message->payload);
    add_message(streams_[make_stream_id(recipient_id, StreamKind::kCombined)], kEngineMessageHeader,
                order.message->payload);
  }
}

bool StreamTable::is_engine_message(const DeliveredOrder& order) const {
  return order.message && order.slot >= rule_.first_slot &&
         rule_.engine_ids.contains(order.client_id) &&
         order.message->recipient_id < config::kMaxClientCount;
}

void StreamTable::add_copied_slot(const DeliveredOrder& order) {
  trailing_event_batch_ = 0;
  if (is_engine_message(order) && rule_.copied_client_ids.contains(order.message->recipient_id)) {
    add_message(streams_[kDropCopyId], view_message(DropCopyHeader(order)), order.message->payload);
  } else if (!order.is_void && rule_.copied_client_ids.contains(order.client_id)) {
    add_message(streams_[kDropCopyId], view_message(DropCopyHeader(order)), order.payload);
  }
}

void StreamTable::add_session_event(const SessionEvent& event, uint64_t batch_number) {
  // Retention can remove the events just before a retained slot, so those are never part of it.
  const bool precedes_stream = rule_.first_slot > 1 && event.next_slot <= rule_.first_slot;
  if (!precedes_stream && rule_.copied_client_ids.contains(event.client_id)) {
    state_.last_event_batch = trailing_event_batch_ = batch_number;
    add_message(streams_[kDropCopyId], view_message(DropCopyHeader(event)),
                event.cause ? to_string(*event.cause) : "opened");
  }
}

// A restart delivers the events after the last slot again, unless their batch is counted.
void StreamTable::update_batch_count(uint64_t delivered_batch_count) {
  state_.delivered_batch_count = std::max(delivered_batch_count, trailing_event_batch_);
}

void StreamTable::add_answer(const DeliveredOrder& order) {
  const uint64_t number = order.message ? order.message->order_number : order.order_number;
  // A client chooses its numbers, and the file's integers are signed.
  if (number >= INT64_MAX) {
    return;
  }
  Stream& answers = streams_[make_stream_id(order.client_id, StreamKind::kAnswers)];
  if (number < answers.end_number) {
    // A version 1 history marks the start of a series only by numbers that do not ascend.
    answers = {.restart_slot = order.slot};
  }
  if (answers.end_number == 1 && state_.first_slot > 1) {
    // The earlier orders can precede the index, so they are not known to be refused.
    answers.end_number = number;
  }
  if (number > answers.end_number) {
    start_chunk(answers, number);
  }
  add_packet(answers, view_message(AcceptedMessage(order.slot)));
  if (order.slot >= rule_.first_slot && !rule_.engine_ids.empty()) {
    add_packet(streams_[make_stream_id(order.client_id, StreamKind::kCombined)],
               view_message(NumberedAcceptedMessage(order.slot, number)));
  }
}

void StreamTable::start_chunk(Stream& stream, uint64_t first_packet_number) {
  stream.chunks.push_back({stream.end_number, first_packet_number, first_packet_number});
  stream.last_position = {};
  unstored_bytes_ += sizeof(Chunk);
}

void StreamTable::add_message(Stream& stream, std::string_view header, std::string_view body) {
  add_packet(stream, header, body);
  std::string& positions = stream.chunks.back().positions;
  const size_t offset = positions.size();
  const LogPosition position = state_.get_end_position();
  append_position(positions, std::exchange(stream.last_position, position), position);
  unstored_bytes_ += positions.size() - offset;
}

void StreamTable::add_packet(Stream& stream, std::string_view header, std::string_view body) {
  if (stream.chunks.empty() || stream.chunks.back().packets.size() >= kChunkBytes) {
    start_chunk(stream, stream.end_number);
  }
  Chunk& chunk = stream.chunks.back();
  const size_t offset = chunk.packets.size();
  append_packet(chunk.packets, PacketType::kSequencedData, header, body);
  const std::string_view packet = std::string_view(chunk.packets).substr(offset);
  unstored_bytes_ += packet.size();
  stream.end_number = ++chunk.end_number;
  std::erase_if(stream.readers, [&](const std::weak_ptr<StreamReader>& weak_reader) {
    const std::shared_ptr<StreamReader> reader = weak_reader.lock();
    return !reader ||
           !(reader->get_next_number() + 1 == chunk.end_number ? reader->add_packets(packet, 1)
                                                               : reader->add_chunk(chunk));
  });
}

IndexUpdate StreamTable::take_update() {
  IndexUpdate update{state_, std::exchange(is_restarted_, false)};
  for (auto& [id, stream] : streams_) {
    if (!stream.chunks.empty()) {
      update.streams.push_back({id, stream.end_number, std::exchange(stream.restart_slot, 0),
                                std::exchange(stream.chunks, {})});
    }
  }
  // The file then changes each page of its index once.
  std::ranges::sort(update.streams, {}, &StreamUpdate::id);
  unstored_bytes_ = 0;
  return update;
}

bool StreamTable::attach_reader(const std::shared_ptr<StreamReader>& reader) {
  Stream& stream = streams_[reader->get_stream_id()];
  const uint64_t number = reader->get_next_number();
  if (number < (stream.chunks.empty() ? stream.end_number : stream.chunks.front().first_number) ||
      number > stream.end_number) {
    return false;
  }
  if (reader->add_chunks(stream.chunks)) {
    std::erase_if(stream.readers, [](const auto& other) { return other.expired(); });
    stream.readers.push_back(reader);
  }
  return true;
}

void StreamTable::fail_readers(const Error& error) {
  for (auto& [id, stream] : streams_) {
    for (const std::weak_ptr<StreamReader>& weak_reader : std::exchange(stream.readers, {})) {
      if (const std::shared_ptr<StreamReader> reader = weak_reader.lock()) {
        reader->set_error(error);
      }
    }
  }
}

uint64_t StreamTable::get_end_number(StreamId id) const {
  const auto stream = streams_.find(id);
  return stream == streams_.end() ? 1 : stream->second.end_number;
}

}  // namespace fenceline::gateway
