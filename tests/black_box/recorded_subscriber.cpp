// Records the stream. With a downtime, the subscriber is destroyed whenever it has caught up, so
// its successors read most slots from the stored history, after the faults in between.
#include <thread>

#include "fenceline/subscriber.h"
#include "recording.h"

namespace fenceline::black_box {
namespace {

constexpr std::chrono::seconds kCatchUpInterval(1);

class RecordedSubscriber {
 public:
  RecordedSubscriber(Recording& recording, uint64_t from_slot)
      : recording_(recording),
        subscriber_(get_value_or_exit(Subscriber::connect(
            poller_, recording.cluster,
            {.from_slot = from_slot,
             .on_order = [this](const DeliveredOrder& order) { record_order(order); },
             .on_session_event = [this](const SessionEvent& event) { record_session(event); },
             .on_error = [this](const Error& error) { record_failure(error); },
             .generation = recording.generation,
             .source = recording.options.should_follow_mirrors ? SubscriberSource::kMirrors
                                                               : SubscriberSource::kMemoryNodes,
             .name = recording.options.subscriber_name}))) {
    recording_.writer.append_event({EventKind::kSubscribed, kSubscriberId});
  }

  ~RecordedSubscriber() {
    recording_.writer.append_event({EventKind::kUnsubscribed, kSubscriberId});
  }

  // Returns false if the stream has ended, or delivers nothing for kDrainTimeout after the load.
  bool read_to_end() {
    bool is_caught_up = false;
    subscriber_.catch_up([&, read_id = recording_.begin_read(kSubscriberId)](uint64_t last_slot) {
      // A subscriber within the kept slots continues, and its read is one of the next generation.
      if (!check_generation()) {
        return;
      }
      recording_.writer.append_event({.kind = EventKind::kLatestSlotRead,
                                      .slot = static_cast<int64_t>(last_slot),
                                      .read_id = read_id});
      is_caught_up = true;
    });
    uint64_t previous_slot = get_next_slot();
    while (!poller_.poll_until([&] { return is_caught_up || has_ended_; }, kDrainTimeout)) {
      if (!recording_.has_clients && previous_slot == get_next_slot()) {
        record_error("catch_up timed out at slot " + std::to_string(previous_slot));
      }
      previous_slot = get_next_slot();
    }
    return !has_ended_;
  }

  // Returns false if the stream has ended.
  bool follow_stream(std::chrono::nanoseconds duration) {
    return !poller_.poll_until([this] { return has_ended_; }, duration);
  }

  uint64_t get_next_slot() const { return subscriber_.get_next_slot(); }

  void start_load() {
    recording_.generation = subscriber_.get_generation().value_or(0);
    recording_.writer.append_event(
        {.kind = EventKind::kLoadStarted, .detail = static_cast<int64_t>(recording_.generation)});
    recording_.load_start.count_down();
  }

 private:
  // Returns false once the stream is beyond the recording's generation.
  bool check_generation() {
    if (!has_ended_ && recording_.generation != kCurrentGeneration &&
        subscriber_.get_generation().value_or(recording_.generation) != recording_.generation) {
      end_generation(EventKind::kHistoryContinued);
    }
    return !has_ended_;
  }

  void end_generation(EventKind kind) {
    recording_.writer.append_event({kind, kSubscriberId});
    recording_.end_generation();
    has_ended_ = true;
  }

  void record_order(const DeliveredOrder& order) {
    if (!check_generation()) {
      return;
    }
    recording_.writer.append_event({.kind = EventKind::kDelivered,
                                    .client_id = order.client_id,
                                    .order_number = static_cast<int64_t>(order.order_number),
                                    .slot = static_cast<int64_t>(order.slot),
                                    .payload_hash = hash_payload(order.payload),
                                    .timestamp_ns = order.timestamp_ns});
  }

  void record_session(const SessionEvent& event) {
    if (!check_generation()) {
      return;
    }
    const bool is_opened = event.kind == SessionEventKind::kOpened;
    recording_.writer.append_event(
        {.kind = is_opened ? EventKind::kSessionOpened : EventKind::kSessionClosed,
         .client_id = event.client_id,
         .order_number = static_cast<int64_t>(event.session_number),
         .slot = static_cast<int64_t>(event.next_slot),
         .detail = event.cause ? static_cast<int64_t>(*event.cause) : -1});
    if (!is_opened && event.client_id < recording_.close_slots.size()) {
      recording_.close_slots[event.client_id] = event.next_slot;
    }
  }

  void record_failure(const Error& error) {
    if (error.code == ErrorCode::kHistoryChanged) {
      return end_generation(EventKind::kHistoryChanged);
    }
    record_error(error.message);
  }

  void record_error(const std::string& message) {
    std::cerr << "subscriber failed: " + message + '\n';
    recording_.writer.append_event({EventKind::kUnexpectedError, kSubscriberId});
    has_ended_ = true;
  }

  Recording& recording_;
  bool has_ended_ = false;
  Poller poller_ = get_value_or_exit(Poller::create());
  Subscriber subscriber_;
};

}  // namespace

void run_subscriber(Recording& recording) {
  const Seconds downtime(recording.options.subscriber_downtime_seconds);
  auto subscriber = std::make_unique<RecordedSubscriber>(recording, 1);
  subscriber->read_to_end();
  subscriber->start_load();
  while (recording.has_clients) {
    if (!subscriber->read_to_end() || !subscriber->follow_stream(kCatchUpInterval)) {
      return;
    }
    if (downtime.count() > 0) {
      const uint64_t next_slot = subscriber->get_next_slot();
      subscriber.reset();
      std::this_thread::sleep_for(downtime);
      subscriber = std::make_unique<RecordedSubscriber>(recording, next_slot);
    }
  }
  subscriber->read_to_end();
}

void run_shared_key_subscriber(Recording& recording) {
  if (!recording.options.should_follow_shared_key) {
    return;
  }
  Poller poller = get_value_or_exit(Poller::create());
  Event end{EventKind::kSharedKeyEnded, kSubscriberId};
  std::optional<Error> failure;
  const Subscriber subscriber = get_value_or_exit(Subscriber::connect(
      poller, recording.cluster,
      {.from_slot = 1,
       .on_order =
           [&](const DeliveredOrder& order) { end.slot = static_cast<int64_t>(order.slot); },
       .on_error = [&](const Error& error) { failure = error; }}));
  while (!failure && recording.has_clients) {
    poller.poll(kCatchUpInterval);
  }
  if (failure) {
    std::cerr << "the subscriber with the shared key ended: " + failure->message + '\n';
    end.detail = failure->code == ErrorCode::kUnauthorized ? 1 : 0;
  }
  recording.writer.append_event(end);
}

}  // namespace fenceline::black_box
