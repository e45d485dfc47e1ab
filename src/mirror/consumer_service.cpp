#include "mirror/consumer_service.h"

#include "base/overloaded.h"
#include "memory/read_service.h"

namespace fenceline::mirror {
namespace {

using memory::ReadStatus;

constexpr size_t kMaxCheckpointReads = 4;
constexpr Duration kMeasurementInterval = std::chrono::milliseconds(100);

// How often a consumer at the end of the log gets the new batches. A send takes the mirror about
// 10 microseconds however small it is, so this keeps half of its thread free.
Duration choose_send_interval(size_t consumer_count) {
  return std::max<Duration>(std::chrono::milliseconds(1),
                            consumer_count * std::chrono::microseconds(20));
}

// In an outage, every subscriber of the cluster asks each mirror for its status. That takes no
// share of the limit.
bool needs_admission(const auto& consumer) {
  return consumer.role == Role::kSubscriber && !consumer.stream && !consumer.checkpoint_request &&
         !consumer.is_reading;
}

bool is_full(const auto& consumers) {
  const auto is_admitted = [](const auto& entry) {
    return entry.second.role == Role::kSubscriber && !needs_admission(entry.second);
  };
  return consumers.size() >= ConsumerService::kMaxConsumerCount &&
         std::cmp_greater_equal(std::ranges::count_if(consumers, is_admitted),
                                ConsumerService::kMaxConsumerCount);
}

ReadStatus get_read_status(const Error& error) {
  return error.code == ErrorCode::kOutOfRetention ? ReadStatus::kOutOfRetention
                                                  : ReadStatus::kUnavailable;
}

// If a gap can lie between the checkpoint at `batch_count` and the target of `request`, the seek
// key of the first checkpoint after that target. Otherwise 0.
uint64_t find_gap_end(const memory::HistoryIndex& history, uint64_t batch_count,
                      const memory::CheckpointRequest& request) {
  const std::vector<memory::Interval>& intervals = history.get_intervals();
  const size_t next_index = memory::count_candidates(history, request);
  const memory::Interval& next = intervals[std::min(next_index, intervals.size() - 1)];
  const bool has_gap = request.selector != memory::CheckpointSelector::kBatchCountAtLeast &&
                       history.find_gap({batch_count, next.batch_count});
  return has_gap ? next.seek_key : 0;
}

}  // namespace

void ConsumerService::add_link(wire::LinkId link, Role role) {
  if (role != Role::kSubscriber) {
    admit_consumer(link, role);
  } else if (idle_links_.size() + consumers_.size() < max_idle_link_count_ + kMaxConsumerCount) {
    idle_links_.insert(link);
  } else {
    refuse_link(link);
  }
}

void ConsumerService::remove_link(wire::LinkId link) {
  consumers_.erase(link);
  idle_links_.erase(link);
}

void ConsumerService::close_links() {
  for (const auto& [link, consumer] : std::exchange(consumers_, {})) {
    close_link_(link);
  }
  std::ranges::for_each(std::exchange(idle_links_, {}), close_link_);
}

bool ConsumerService::handle_frame(wire::LinkId link, ByteView frame, learner::LogSource& source) {
  const auto request =
      wire::decode_message<learner::MirrorRequest>(frame, host_.get_link_format(link));
  if (request && idle_links_.erase(link) > 0) {
    consumers_[link] = {.drain_time = host_.get_time()};
  }
  const auto found = consumers_.find(link);
  if (found == consumers_.end() || !request) {
    return false;
  }
  Consumer& consumer = found->second;
  const bool is_read = std::holds_alternative<memory::CheckpointRequest>(*request) ||
                       std::holds_alternative<learner::FollowRequest>(*request);
  if (is_read && needs_admission(consumer) && is_full(consumers_)) {
    consumers_.erase(found);
    refuse_link(link);
    return true;
  }
  std::visit(
      Overloaded{
          [&](const learner::MirrorStatusRequest& /*request*/) { consumer.needs_status = true; },
          [&](const memory::CheckpointRequest& read) { consumer.checkpoint_request = read; },
          [&](const learner::TailRequest& tail) { send_tail(link, consumer, tail); },
          [&](const memory::HistorySummaryRequest& /*request*/) {
            consumer.needs_summary =
                consumer.role == Role::kOperator || consumer.role == Role::kMemoryNode;
          },
          [&](const memory::HistoryRequest& read) { start_history_read(link, consumer, read); },
          [&](const learner::BarrierRequest& barrier) {
            consumer.barrier = {barrier.request_id, source.start_barrier()};
          },
          [&](const learner::FollowRequest& follow) {
            if (consumer.stream && consumer.stream->request.request_id == follow.request_id) {
              consumer.stream->request.max_bytes = follow.max_bytes;
            } else {
              consumer.stream = {follow};
            }
          }},
      *request);
  return true;
}

TimePoint ConsumerService::poll(const learner::LogSource& source, const Freshness& freshness) {
  if (host_.get_time() >= next_measurement_time_) {
    next_measurement_time_ = host_.get_time() + kMeasurementInterval;
    measure_backlogs();
  }
  TimePoint deadline = next_measurement_time_;
  const bool can_admit = !is_full(consumers_);
  for (auto& [link, consumer] : consumers_) {
    if (consumer.needs_status && has_room(link)) {
      consumer.needs_status = false;
      // A subscriber selects no mirror that states no confirmation.
      send_status(link, source, can_admit || !needs_admission(consumer) ? freshness : Freshness{});
    }
    if (consumer.needs_summary && has_room(link)) {
      consumer.needs_summary = false;
      consumer.summary_generation = store_.get_generation().statement.number;
      host_.send(link, store_.summarize_history());
    }
    if (consumer.summary_generation &&
        consumer.summary_generation != store_.get_generation().statement.number) {
      refuse_reads(link, consumer);
      continue;
    }
    if (!consumer.summary_generation && !freshness.confirmation_age) {
      continue;
    }
    if (consumer.barrier && source.has_passed_barrier(consumer.barrier->source_barrier) &&
        has_room(link)) {
      host_.send(link,
                 learner::BarrierReply{std::exchange(consumer.barrier, std::nullopt)->request_id,
                                       store_.get_batch_count()});
    }
    if (consumer.checkpoint_request && !consumer.is_reading) {
      send_checkpoint(link, consumer, freshness.is_current || consumer.summary_generation);
    }
    deadline = std::min(deadline, send_batches(link, consumer));
  }
  return archive_ ? std::min(deadline, archive_->poll()) : deadline;
}

void ConsumerService::collect_metrics(Metrics& metrics) const {
  // A link without a stream can be that of `fenceline status`.
  metrics.add_gauge("consumers", std::ranges::count_if(consumers_, [](const auto& entry) {
                      return entry.second.stream.has_value();
                    }));
  metrics.add_gauge("consumer_backlog_bytes", total_backlog_bytes_);
  metrics.add_counter("dropped_consumers_total", excess_link_count_, {"cause", "too_many"});
  metrics.add_counter("dropped_consumers_total", stalled_link_count_, {"cause", "stalled"});
  metrics.add_counter("served_history_bytes_total", served_bytes_);
}

bool ConsumerService::admit_consumer(wire::LinkId link, Role role) {
  const auto has_role = [role](const auto& entry) { return entry.second.role == role; };
  if (std::cmp_greater_equal(std::ranges::count_if(consumers_, has_role), kMaxConsumerCount)) {
    refuse_link(link);
    return false;
  }
  consumers_[link] = {.role = role, .drain_time = host_.get_time()};
  return true;
}

void ConsumerService::refuse_link(wire::LinkId link) {
  ++excess_link_count_;
  close_link_(link);
}

void ConsumerService::send_status(wire::LinkId link, const learner::LogSource& source,
                                  const Freshness& freshness) {
  host_.send(link,
             learner::MirrorStatus{
                 .generation = store_.get_generation(),
                 .confirmation_age = freshness.confirmation_age,
                 .is_current = freshness.is_current,
                 .batch_count = store_.get_batch_count(),
                 .checkpoint_batch_count = store_.get_history().get_intervals().back().batch_count,
                 .retained_seek_key = store_.get_retained_seek_key(),
                 .expired_seek_key = std::min(source.get_expired_seek_key(),
                                              store_.get_history().get_expired_seek_key())});
}

void ConsumerService::refuse_reads(wire::LinkId link, Consumer& consumer) {
  if (consumer.is_reading || !has_room(link)) {
    return;
  }
  if (const auto request = std::exchange(consumer.checkpoint_request, std::nullopt)) {
    host_.send(link, memory::CheckpointReply{request->request_id, ReadStatus::kUnavailable});
  }
  if (const std::optional<Stream> stream = std::exchange(consumer.stream, std::nullopt)) {
    host_.send(link, memory::HistoryReply{stream->request.request_id, ReadStatus::kUnavailable,
                                          stream->request.first_batch});
  }
}

void ConsumerService::start_history_read(wire::LinkId link, Consumer& consumer,
                                         const memory::HistoryRequest& request) {
  const uint64_t end_batch = std::min(request.end_batch, store_.get_batch_count());
  if (consumer.summary_generation == store_.get_generation().statement.number &&
      request.first_batch < end_batch) {
    consumer.stream = {.request = {request.request_id, request.first_batch, request.max_bytes},
                       .end_batch = end_batch};
  } else {
    host_.send(link, memory::HistoryReply{request.request_id, ReadStatus::kUnavailable,
                                          request.first_batch});
  }
}

TimePoint ConsumerService::send_batches(wire::LinkId link, Consumer& consumer) {
  const auto has_work = [&] {
    return consumer.stream && !consumer.is_reading &&
           consumer.stream->request.first_batch < store_.get_batch_count() &&
           consumer.stream->sent_bytes < consumer.stream->request.max_bytes;
  };
  if (!has_work()) {
    return kNoDeadline;
  }
  const TimePoint now = host_.get_time();
  if (now < consumer.stream->next_send_time) {
    return consumer.stream->next_send_time;
  }
  // The host polls again when the backlog shrinks.
  if (!has_room(link)) {
    return kNoDeadline;
  }
  const uint64_t end_bytes = consumer.stream->sent_bytes + kMaxBurstBytes;
  while (has_work() && consumer.stream->sent_bytes < end_bytes) {
    const learner::FollowRequest request = consumer.stream->request;
    consumer.is_reading = true;
    store_.read_batches(request.first_batch, end_bytes - consumer.stream->sent_bytes,
                        std::bind_front(&ConsumerService::finish_batch_read, this, link, request,
                                        /*is_from_archive=*/false));
  }
  if (consumer.stream && consumer.stream->request.first_batch == store_.get_batch_count()) {
    consumer.stream->next_send_time = now + choose_send_interval(consumers_.size());
  }
  return has_work() ? now : kNoDeadline;
}

void ConsumerService::finish_batch_read(wire::LinkId link, learner::FollowRequest request,
                                        bool is_from_archive, const Result<memory::ValueRun>& run) {
  Consumer* consumer = finish_read(link);
  if (consumer == nullptr || consumer->stream->request.request_id != request.request_id) {
    return;
  }
  if (!run && run.error().code == ErrorCode::kOutOfRetention && !is_from_archive &&
      can_read_archive(*consumer)) {
    consumer->is_reading = true;
    archive_->read_batches(request.first_batch,
                           std::bind_front(&ConsumerService::finish_batch_read, this, link, request,
                                           /*is_from_archive=*/true));
    return;
  }
  if (!run) {
    consumer->stream.reset();
    host_.send(link, memory::HistoryReply{request.request_id, get_read_status(run.error()),
                                          request.first_batch});
    return;
  }
  Stream& stream = *consumer->stream;
  const uint64_t count =
      std::min(run->count, stream.end_batch.value_or(UINT64_MAX) - request.first_batch);
  const memory::PackedRegisters batches =
      count == run->count ? run->values : run->values.get_slice(0, count);
  stream.request.first_batch += count;
  stream.sent_bytes += batches.bytes.size();
  served_bytes_ += batches.bytes.size();
  const bool is_last = stream.end_batch && (stream.request.first_batch == stream.end_batch ||
                                            stream.sent_bytes >= stream.request.max_bytes);
  host_.send(link, memory::HistoryReply{request.request_id, ReadStatus::kOk, request.first_batch,
                                        batches, is_last});
  if (is_last) {
    consumer->stream.reset();
  }
}

void ConsumerService::send_checkpoint(wire::LinkId link, Consumer& consumer, bool is_current) {
  const memory::CheckpointRequest request = *consumer.checkpoint_request;
  const bool is_retained = memory::count_candidates(store_.get_history(), request) > 0;
  const bool is_from_archive = !is_retained && can_read_archive(consumer);
  size_t& read_count = is_from_archive ? archive_read_count_ : store_read_count_;
  if (read_count >= kMaxCheckpointReads || total_backlog_bytes_ > max_total_backlog_bytes_ ||
      !has_room(link)) {
    return;
  }
  const std::optional<size_t> index = select_checkpoint(request, is_current);
  if (!index) {
    return;
  }
  consumer.checkpoint_request.reset();
  const std::vector<memory::Interval>& intervals = store_.get_history().get_intervals();
  if (*index >= intervals.size() && !is_from_archive) {
    host_.send(link, memory::CheckpointReply{
                         request.request_id,
                         is_retained ? ReadStatus::kDamaged : ReadStatus::kOutOfRetention});
    return;
  }
  consumer.is_reading = true;
  ++read_count;
  const auto finish = std::bind_front(&ConsumerService::finish_checkpoint_read, this, link, request,
                                      is_from_archive);
  is_from_archive ? archive_->read_checkpoint(request, finish)
                  : store_.read_checkpoint(intervals[*index], finish);
}

void ConsumerService::finish_checkpoint_read(wire::LinkId link,
                                             const memory::CheckpointRequest& request,
                                             bool is_from_archive,
                                             const Result<memory::StoredCheckpoint>& stored) {
  --(is_from_archive ? archive_read_count_ : store_read_count_);
  Consumer* reader = finish_read(link);
  if (reader == nullptr) {
    return;
  }
  if (!stored && is_from_archive) {
    host_.send(link, memory::CheckpointReply{request.request_id, get_read_status(stored.error())});
    return;
  }
  if (!stored) {
    // The checkpoint is now suspect or removed, so the next attempt selects another.
    reader->checkpoint_request = reader->checkpoint_request.value_or(request);
    return;
  }
  const uint64_t batch_count = stored->certified.checkpoint.batch_count;
  const bool is_empty = batch_count == 0;
  host_.send(link,
             memory::CheckpointReply{request.request_id, ReadStatus::kOk,
                                     is_empty ? std::nullopt : std::optional(stored->certified),
                                     is_empty ? ByteView() : stored->state,
                                     find_gap_end(store_.get_history(), batch_count, request)});
  total_backlog_bytes_ += stored->state.size();
}

void ConsumerService::send_tail(wire::LinkId link, Consumer& consumer,
                                const learner::TailRequest& request) {
  if (request.generation < store_.get_generation().statement.number) {
    host_.send(link, memory::HistoryReply{.status = ReadStatus::kUnknown});
  } else if (consumer.role != Role::kOperator || consumer.is_reading ||
             request.generation != store_.get_generation().statement.number) {
    host_.send(link, memory::HistoryReply{.status = ReadStatus::kUnavailable});
  } else if (request.first_batch >= store_.get_batch_count()) {
    host_.send(link, memory::HistoryReply{});
  } else {
    consumer.is_reading = true;
    store_.read_batches(
        request.first_batch, kMaxBurstBytes, [this, link](const Result<memory::ValueRun>& run) {
          if (finish_read(link) != nullptr) {
            host_.send(link, run ? memory::HistoryReply{.batches = run->values}
                                 : memory::HistoryReply{.status = get_read_status(run.error())});
          }
        });
  }
}

std::optional<size_t> ConsumerService::select_checkpoint(const memory::CheckpointRequest& request,
                                                         bool is_current) const {
  const memory::HistoryIndex& history = store_.get_history();
  const std::vector<memory::Interval>& intervals = history.get_intervals();
  const bool is_ascending = request.selector == memory::CheckpointSelector::kBatchCountAtLeast;
  const size_t candidate_count = memory::count_candidates(history, request);
  if (!is_ascending && candidate_count == intervals.size() && !is_current) {
    return std::nullopt;
  }
  // Below index 0 it wraps to SIZE_MAX.
  size_t index = candidate_count - 1;
  while (index < intervals.size() &&
         std::ranges::binary_search(history.get_lost_checkpoints(), intervals[index].batch_count)) {
    index = is_ascending ? index + 1 : index - 1;
  }
  return index == intervals.size() ? std::nullopt : std::optional(index);
}

ConsumerService::Consumer* ConsumerService::finish_read(wire::LinkId link) {
  const auto found = consumers_.find(link);
  if (found == consumers_.end()) {
    return nullptr;
  }
  found->second.is_reading = false;
  return &found->second;
}

void ConsumerService::measure_backlogs() {
  const TimePoint now = host_.get_time();
  total_backlog_bytes_ = 0;
  for (auto& [link, consumer] : consumers_) {
    const size_t backlog_bytes = host_.get_backlog_bytes(link);
    if (std::exchange(consumer.backlog_bytes, backlog_bytes) != backlog_bytes ||
        backlog_bytes == 0) {
      consumer.drain_time = now;
    }
    total_backlog_bytes_ += backlog_bytes;
  }
  std::erase_if(consumers_, [&](const auto& entry) {
    const auto& [link, consumer] = entry;
    if (total_backlog_bytes_ <= max_total_backlog_bytes_ ||
        now - consumer.drain_time < kStallTimeout) {
      return false;
    }
    total_backlog_bytes_ -= consumer.backlog_bytes;
    ++stalled_link_count_;
    close_link_(link);
    return true;
  });
}

}  // namespace fenceline::mirror
