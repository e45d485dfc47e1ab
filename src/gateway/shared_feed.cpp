#include "gateway/shared_feed.h"

#include <utility>

#include "gateway/messages.h"
#include "gateway/soupbintcp.h"

namespace fenceline::gateway {
namespace {

constexpr size_t kMaxBufferedBytes = 64 * kMiB;
constexpr std::chrono::seconds kIdleTimeout(30);
// After this wait for the end of the log, a Subscriber at the newest checkpoint looks for it too.
constexpr std::chrono::seconds kMaxLag(1);

}  // namespace

size_t append_slot(std::vector<Chunk>& chunks, const DeliveredOrder& order) {
  if (chunks.empty() || chunks.back().packets.size() >= kChunkBytes) {
    if (!chunks.empty()) {
      chunks.back().packets.shrink_to_fit();
    }
    chunks.push_back({order.slot, order.slot, order.slot});
  }
  Chunk& chunk = chunks.back();
  const size_t previous_size = chunk.packets.size();
  append_packet(chunk.packets, PacketType::kSequencedData, view_message(SlotHeader(order)),
                order.payload);
  ++chunk.end_number;
  return chunk.packets.size() - previous_size;
}

SharedFeed::SharedFeed(Cluster cluster, StreamSource source, Poller poller)
    : cluster_(std::move(cluster)), source_(std::move(source)), thread_(std::move(poller)) {
  thread_.start("feed-log", [this] { finish_round(); });
}

void SharedFeed::open_reader(const std::shared_ptr<StreamReader>& reader, uint64_t slot) {
  thread_.post_task([this, opening = Opening{reader, slot}] {
    if (queued_openings_.size() == queued_openings_.capacity()) {
      std::erase_if(queued_openings_, [](const Opening& other) { return other.reader.expired(); });
    }
    queued_openings_.push_back(opening);
  });
}

void SharedFeed::resume_reader(const std::shared_ptr<StreamReader>& reader) {
  thread_.post_task([this, reader] { readers_.push_back(reader); });
}

void SharedFeed::finish_round() {
  const TimePoint now = std::chrono::steady_clock::now();
  if (subscriber_ && subscriber_->get_generation().value_or(generation_) != generation_) {
    close_stream();
  }
  continue_openings(now);
  if (!readers_.empty() || !current_openings_.empty()) {
    last_use_time_ = now;
  } else if (now >= last_use_time_ + kIdleTimeout) {
    close_stream();
    end_subscriber_.reset();
  }
  std::erase_if(readers_, [this](const std::weak_ptr<StreamReader>& weak_reader) {
    const std::shared_ptr<StreamReader> reader = weak_reader.lock();
    return !reader || !fill_reader(*reader);
  });
  discard_oldest_chunks();
}

void SharedFeed::continue_openings(TimePoint now) {
  if (current_openings_.empty() && !queued_openings_.empty()) {
    current_openings_.swap(queued_openings_);
    ++request_number_;
    request_time_ = now;
    for (Subscriber* subscriber : {subscriber_.get(), end_subscriber_.get()}) {
      if (subscriber != nullptr) {
        request_end(*subscriber);
      }
    }
  }
  if (!current_openings_.empty() && !end_subscriber_ &&
      (!subscriber_ || now >= request_time_ + kMaxLag)) {
    connect_end_subscriber();
  }
}

void SharedFeed::connect_end_subscriber() {
  Result<Subscriber> subscriber = Subscriber::connect(
      thread_.get_poller(), cluster_,
      {.from_slot = UINT64_MAX,
       .on_error = [this](const Error& error) { fail_openings(to_gateway_error(error)); },
       .generation = kCurrentGeneration,
       .source = source_.nodes,
       .name = source_.subscriber_name});
  if (!subscriber) {
    return fail_openings(subscriber.error());
  }
  end_subscriber_ = std::make_unique<Subscriber>(std::move(*subscriber));
  request_end(*end_subscriber_);
}

void SharedFeed::fail_openings(const Error& error) {
  for (const Opening& opening : std::exchange(current_openings_, {})) {
    if (const std::shared_ptr<StreamReader> reader = opening.reader.lock()) {
      reader->set_error(error);
    }
  }
  end_subscriber_.reset();
}

void SharedFeed::request_end(Subscriber& subscriber) {
  subscriber.catch_up([this, &subscriber, request_number = request_number_](uint64_t last_slot) {
    const uint64_t generation = subscriber.get_generation().value_or(0);
    if (&subscriber == subscriber_.get()) {
      end_subscriber_.reset();
      request_time_ = std::chrono::steady_clock::now();
    }
    if (request_number == request_number_ && !current_openings_.empty()) {
      start_readers(last_slot + 1, generation);
    }
  });
}

void SharedFeed::start_readers(uint64_t end_slot, uint64_t generation) {
  if (!subscriber_ || generation != generation_ ||
      (readers_.empty() && subscriber_->get_next_slot() < end_slot)) {
    open_stream(end_slot, generation);
  }
  for (const Opening& opening : std::exchange(current_openings_, {})) {
    if (const std::shared_ptr<StreamReader> reader = opening.reader.lock()) {
      const uint64_t slot = select_first_number(opening.slot, end_slot);
      reader->set_start(
          {.sequence_number = slot, .generation = generation, .has_replay = slot < first_slot_});
      readers_.push_back(reader);
    }
  }
}

void SharedFeed::open_stream(uint64_t from_slot, uint64_t generation) {
  close_stream();
  first_slot_ = from_slot;
  generation_ = generation;
  Result<Subscriber> subscriber = Subscriber::connect(
      thread_.get_poller(), cluster_,
      {.from_slot = from_slot,
       .on_order =
           [this](const DeliveredOrder& order) { buffered_bytes_ += append_slot(chunks_, order); },
       .on_error = [this](const Error& /*error*/) { close_stream(); },
       .generation = generation,
       .source = source_.nodes,
       .name = source_.subscriber_name});
  if (subscriber) {
    subscriber_ = std::make_unique<Subscriber>(std::move(*subscriber));
    request_end(*subscriber_);
  }
}

void SharedFeed::close_stream() {
  subscriber_.reset();
  chunks_.clear();
  buffered_bytes_ = 0;
}

bool SharedFeed::fill_reader(StreamReader& reader) const {
  if (!subscriber_ || reader.get_generation() != generation_ ||
      reader.get_next_number() < first_slot_) {
    reader.set_error(make_missing_message_error(reader.get_next_number()));
    return false;
  }
  return reader.add_chunks(chunks_);
}

void SharedFeed::discard_oldest_chunks() {
  if (buffered_bytes_ < kMaxBufferedBytes) {
    return;
  }
  auto chunk = chunks_.begin();
  for (; buffered_bytes_ > kMaxBufferedBytes - kMiB; ++chunk) {
    buffered_bytes_ -= chunk->packets.size();
    first_slot_ = chunk->end_number;
  }
  chunks_.erase(chunks_.begin(), chunk);
}

}  // namespace fenceline::gateway
