#include "gateway/stream_reader.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "gateway/messages.h"
#include "gateway/soupbintcp.h"

namespace fenceline::gateway {

Error make_missing_message_error(uint64_t sequence_number) {
  return {ErrorCode::kOutOfRetention,
          fmt::format("message {} is no longer stored; request a later sequence number",
                      sequence_number)};
}

Error make_new_generation_error() {
  return {ErrorCode::kHistoryChanged, "a new history generation has started; log in again"};
}

template <typename Update>
void StreamReader::update_output(Update update) {
  std::unique_lock lock(mutex_);
  update();
  file_deadline_.reset();
  if (!std::exchange(is_notified_, true)) {
    lock.unlock();
    notify_consumer_();
  }
}

StreamReader::Output StreamReader::take_output() {
  const std::lock_guard lock(mutex_);
  is_notified_ = false;
  if (file_deadline_ && std::chrono::steady_clock::now() >= *file_deadline_) {
    output_.error = {ErrorCode::kSystem, "the gateway's index disk does not answer"};
  }
  return std::exchange(output_, {});
}

void StreamReader::set_file_deadline(TimePoint deadline) {
  const std::lock_guard lock(mutex_);
  file_deadline_ = deadline;
}

void StreamReader::set_start(StreamStart start) {
  next_number_ = start.sequence_number;
  generation_ = start.generation;
  update_output([&] { output_.start = start; });
}

bool StreamReader::add_chunk(const Chunk& chunk) {
  if (next_number_ < chunk.first_number) {
    set_error(make_missing_message_error(next_number_));
    return false;
  }
  std::string refusal;
  append_packet(refusal, PacketType::kSequencedData, kRefusedMessage);
  while (next_number_ < chunk.first_packet_number) {
    if (!add_packets(refusal, 1)) {
      return false;
    }
  }
  return add_packets(skip_packets(chunk.packets, next_number_ - chunk.first_packet_number),
                     chunk.end_number - next_number_);
}

bool StreamReader::add_chunks(std::span<const Chunk> chunks) {
  return std::all_of(std::ranges::upper_bound(chunks, next_number_, {}, &Chunk::end_number),
                     chunks.end(), [this](const Chunk& chunk) { return add_chunk(chunk); });
}

bool StreamReader::add_packets(std::string_view packets, uint64_t packet_count) {
  next_number_ += packet_count;
  bool is_full = false;
  update_output([&] {
    is_full = output_.packets.append(packets).size() >= kMaxBufferedBytes;
    output_.end_number = next_number_;
    output_.is_suspended = is_full;
  });
  return !is_full;
}

void StreamReader::set_suspended() {
  update_output([&] { output_.is_suspended = true; });
}

void StreamReader::set_error(Error error) {
  update_output([&] { output_.error = std::move(error); });
}

}  // namespace fenceline::gateway
