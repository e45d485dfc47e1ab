#include "bench/stream_follower.h"

#include "base/error.h"
#include "harness/wait.h"

namespace fenceline::bench {
namespace {

constexpr Duration kMaxSleep = std::chrono::milliseconds(2);
// Hundreds of them would otherwise wake for nothing.
constexpr Duration kMaxMirrorSleep = std::chrono::milliseconds(20);
// Reading the clock costs a tenth of a delivery. Each gets the next reading, so its latency is too
// high by a few microseconds at most.
constexpr size_t kDeliveriesPerClockRead = 8;
constexpr TimePoint kPendingTime = kNoDeadline;

}  // namespace

StreamFollower::StreamFollower(const Workload& workload, Poller poller, FollowerOptions options)
    : options_(std::move(options)), payloads_(workload), poller_(std::move(poller)) {}

Result<std::unique_ptr<StreamFollower>> StreamFollower::start(const Workload& workload,

                                                              FollowerOptions options) {
  const Result<Cluster> cluster = Cluster::load(options.cluster_directory);
  FENCELINE_RETURN_IF_ERROR(cluster);
  Result<Poller> poller = Poller::create(options.busy_poll);
  FENCELINE_RETURN_IF_ERROR(poller);
  std::unique_ptr<StreamFollower> follower(
      new StreamFollower(workload, std::move(*poller), std::move(options)));
  StreamFollower* self = follower.get();
  Result<Subscriber> subscriber = Subscriber::connect(
      self->poller_, *cluster,
      {.from_slot = self->options_.from_slot,
       .on_order = [self](const DeliveredOrder& order) { self->record_delivery(order); },
       .on_error = [self](const Error& error) { self->end_stream(tl::make_unexpected(error)); },
       .source =
           self->options_.mirror_id ? SubscriberSource::kMirrors : SubscriberSource::kMemoryNodes,
       .preferred_mirror_id = self->options_.mirror_id,
       .name = self->options_.subscriber_name});
  FENCELINE_RETURN_IF_ERROR(subscriber);
  subscriber->catch_up([self](uint64_t /*last_slot*/) { self->is_live_ = true; });
  self->subscriber_ = std::move(*subscriber);
  self->thread_ = std::jthread(std::bind_front(&StreamFollower::follow_stream, self));
  return follower;
}

void StreamFollower::follow_stream(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "subscriber");
  bool is_catching_up = false;
  while (!stop.stop_requested() && !has_ended_) {
    if (is_catch_up_requested_ && !std::exchange(is_catching_up, true)) {
      subscriber_->catch_up([this](uint64_t /*last_slot*/) {
        end_stream(CatchUp{slot_count_, std::chrono::steady_clock::now() - start_time_});
      });
    }
    poller_.poll(options_.mirror_id ? kMaxMirrorSleep : kMaxSleep);
    record_delivery_times();
  }
  subscriber_.reset();
}

void StreamFollower::record_delivery(const DeliveredOrder& order) {
  TimePoint now;
  if (order.slot >= next_timed_slot_) {
    now = kPendingTime;
    next_timed_slot_ =
        order.slot - order.slot % options_.timed_slot_stride + options_.timed_slot_stride;
  }
  const std::string_view expected_payload =
      order.is_void ? "" : payloads_.generate_payload(order.client_id, order.order_number);
  deliveries_.push_back({.client = order.client_id,
                         .is_void = order.is_void,
                         .is_payload_expected = order.payload == expected_payload,
                         .order_number = order.order_number,
                         .slot = order.slot,
                         .timestamp_ns = order.timestamp_ns,
                         .time = now});
  slot_count_.store(slot_count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  if (deliveries_.size() - timed_count_ == kDeliveriesPerClockRead) {
    record_delivery_times();
  }
  if (deliveries_.size() == kRecordsPerBatch) {
    flush_records(/*is_complete=*/false);
  }
}

void StreamFollower::record_delivery_times() {
  if (timed_count_ == deliveries_.size()) {
    return;
  }
  const TimePoint now = std::chrono::steady_clock::now();
  for (; timed_count_ < deliveries_.size(); ++timed_count_) {
    TimePoint& time = deliveries_[timed_count_].time;
    time = time == kPendingTime ? now : time;
  }
}

void StreamFollower::flush_records(bool is_complete) {
  record_delivery_times();
  timed_count_ = 0;
  options_.on_batch(
      {options_.stream_index, options_.from_slot, std::exchange(deliveries_, {}), is_complete});
  deliveries_.reserve(kRecordsPerBatch);
}

void StreamFollower::end_stream(Result<CatchUp> result) {
  result_ = std::move(result);
  has_ended_ = true;
}

Result<CatchUp> StreamFollower::finish_stream(Duration stall_timeout, bool is_final) {
  for (bool has_progress = true; has_progress && !has_ended_;) {
    const uint64_t previous_count = slot_count_;
    has_progress = harness::wait_until([&] { return has_ended_ || slot_count_ > previous_count; },
                                       stall_timeout);
  }
  thread_ = {};
  if (!has_ended_) {
    result_ = make_error(ErrorCode::kTimeout, "it waited {} s for slot {}",
                         stall_timeout / std::chrono::seconds(1), options_.from_slot + slot_count_);
  }
  flush_records(is_final && result_);
  return result_;
}

}  // namespace fenceline::bench
