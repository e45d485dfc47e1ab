#include "gateway/indexed_session.h"

#include "gateway/stream_index.h"

namespace fenceline::gateway {

void IndexedSession::open_stream(uint64_t min_end_number) {
  if (context_.index == nullptr) {
    return on_stream_error(
        {ErrorCode::kNotFound, "engine messages need --subscriber or keys/subscriber.key"});
  }
  reader_ = std::make_shared<StreamReader>(context_.login.client_id,
                                           context_.login.stream.value_or(StreamKind::kAnswers),
                                           context_.post_update);
  context_.index->open_reader(reader_, context_.requested_sequence_number, min_end_number);
}

void IndexedSession::update_state() {
  if (!reader_ || output_ || context_.socket.is_output_full()) {
    return;
  }
  StreamReader::Output output = reader_->take_output();
  if (!get_start()) {
    if (output.error) {
      return set_error(*output.error);
    }
    reader_start_ = output.start ? output.start : reader_start_;
    // Only its first packets show that the file can serve a replay.
    if (!reader_start_ || (reader_start_->has_replay && output.packets.empty()) ||
        !on_stream_start(*std::exchange(reader_start_, std::nullopt))) {
      return;
    }
  } else if (reader_->get_kind() != StreamKind::kAnswers && context_.index->is_overdue()) {
    // The member must not trade without its fills.
    close_stream();
    return set_public_error(
        {ErrorCode::kUnavailable,
         "this gateway's index lags and withholds messages; use another gateway"});
  }
  output_ = std::move(output);
}

bool IndexedSession::is_drained() const {
  return Session::is_drained() && (is_replay_complete_ || !reader_ || !get_start()->has_replay);
}

void IndexedSession::produce_messages() {
  if (!output_) {
    return;
  }
  // Only packets after the replay can be delayed below.
  is_replay_complete_ |= output_->end_number >= get_start()->end_number;
  if (const size_t size = count_sendable_bytes(output_->packets); size < output_->packets.size()) {
    const std::string packets = output_->packets.substr(0, size);
    context_.socket.queue_packets(packets);
    output_->packets.erase(0, size);
    is_output_delayed_ = true;
    return on_packets_queued(packets, output_->end_number);
  }
  if (std::exchange(is_output_delayed_, false)) {
    // update_state has ignored the reader's notification meanwhile.
    context_.post_update();
  }
  const StreamReader::Output output = std::move(*output_);
  output_.reset();
  if (output.is_suspended) {
    context_.index->resume_reader(reader_);
  }
  if (!output.packets.empty()) {
    context_.socket.queue_packets(output.packets);
    on_packets_queued(output.packets, output.end_number);
  }
  if (output.error && reader_) {
    close_stream();
    on_stream_error(*output.error);
  }
}

}  // namespace fenceline::gateway
