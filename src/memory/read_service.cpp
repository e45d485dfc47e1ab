#include "memory/read_service.h"

#include <algorithm>

namespace fenceline::memory {
namespace {

// A reader with this much unread waits even for registers that are in RAM.
constexpr size_t kReadBacklogBytes = 4 * kBulkBacklogBytes;

// The records between the registers matter to the next start too, and no other read covers them.
bool is_record_check(const ReadRequest& request) {
  return request.must_read_disk && request.max_count == 0;
}

bool needs_disk_read(const ReadRequest& request, const LogRegion& log) {
  return request.include_bytes && (request.must_read_disk || !log.has_bytes());
}

// Whether `request` asks for the last checkpoint before a target at or after `bound`.
bool is_target_after(const CheckpointRequest& request, const config::SurvivingOrigin& bound) {
  return (request.selector == CheckpointSelector::kSeekKeyAtMost &&
          request.value >= bound.last_slot) ||
         (request.selector == CheckpointSelector::kBatchCountAtMost &&
          request.value >= bound.batch_count);
}

// The status for data that the node cannot serve. It mirrors none of a lost range.
ReadStatus get_missing_status(const config::LostHistory& lost_history,
                              const CheckpointRequest& request) {
  const auto contains_target = [&](const config::LostRange& range) {
    return is_target_after(request, range.begin) && !is_target_after(request, range.end);
  };
  return std::ranges::any_of(lost_history.get_ranges(), contains_target)
             ? ReadStatus::kOutOfRetention
             : ReadStatus::kUnavailable;
}

ReadStatus get_missing_status(const config::LostHistory& lost_history,
                              const HistoryRequest& request) {
  return lost_history.find_range(request.first_batch) != nullptr ? ReadStatus::kOutOfRetention
                                                                 : ReadStatus::kUnavailable;
}

ReadStatus get_missing_status(const config::LostHistory& /*lost_history*/,
                              const ReadRequest& /*request*/) {
  return ReadStatus::kUnavailable;
}

// Whether a replay from the checkpoint before interval `index` to the target of `request` can meet
// a lost range, although a checkpoint that the node lacks follows that range.
bool lacks_range_end(const HistoryIndex& history, size_t index, const CheckpointRequest& request) {
  const std::vector<Interval>& intervals = history.get_intervals();
  const auto is_end_missing = [&](const config::LostRange& range) {
    if (range.end.batch_count <= intervals[index - 1].batch_count) {
      return false;
    }
    // A node that joined a generation late can have only checkpoints from before the range.
    if (index == intervals.size()) {
      return request.selector == CheckpointSelector::kSeekKeyAtMost &&
             is_target_after(request, range.end);
    }
    return range.end.batch_count < intervals[index].batch_count &&
           is_target_after(request, range.begin) &&
           history.needs_repair(history.get_required_batches(index));
  };
  return std::ranges::any_of(history.get_lost_history().get_ranges(), is_end_missing);
}

}  // namespace

size_t count_candidates(const HistoryIndex& history, const CheckpointRequest& request) {
  switch (request.selector) {
    case CheckpointSelector::kSeekKeyAtMost:
      return history.find_interval_by_key(request.value);
    case CheckpointSelector::kBatchCountAtMost:
      return history.find_interval(request.value);
    case CheckpointSelector::kBatchCountAtLeast:
      return request.value == 0 ? 1 : history.find_interval(request.value - 1) + 1;
    case CheckpointSelector::kNewest:
      break;
  }
  return history.get_intervals().size();
}

template <typename Message>
void ReadService::enqueue_request(wire::LinkId link, const Message& request) {
  Queue& queue = queues_[link];
  if (queue.requests.size() >= kMaxQueuedReads) {
    ++overflow_count_;
    send_status(link, request, ReadStatus::kUnavailable);
  } else {
    queue.requests.emplace_back(request);
  }
}

template <typename Message, typename Function>
auto ReadService::make_disk_callback(wire::LinkId link, const Message& request,
                                     Function send_reply) {
  queues_.at(link).is_reading_disk = true;
  return [this, link, request, send_reply = std::move(send_reply)](const auto& result) {
    const auto queue = queues_.find(link);
    if (queue == queues_.end()) {
      return;
    }
    queue->second.is_reading_disk = false;
    if (result) {
      send_reply(*result);
    } else if (result.error().code == ErrorCode::kOutOfRetention) {
      // Retention or a repair overtook the read. The index no longer names these records, so the
      // second attempt answers from it.
      queue->second.requests.emplace_front(request);
    } else {
      const ReadStatus status =
          get_missing_status(context_.state.get_history().get_lost_history(), request);
      const ReadStatus cause =
          result.error().code == ErrorCode::kSystem ? ReadStatus::kReadError : ReadStatus::kDamaged;
      send_status(link, request, status == ReadStatus::kUnavailable ? cause : status);
    }
  };
}

void ReadService::handle_request(wire::LinkId link, const SummaryRequest& request) {
  const NodeState& state = context_.state;
  const ControlState& control = state.get_published_control();
  SummaryReply reply{request.request_id,
                     permissions_.make_table(context_.is_withheld()),
                     state.get_checkpoint(),
                     {},
                     context_.state.get_history().get_expired_seek_key()};
  for (const auto& [epoch, regions] : state.get_regions().get_epochs()) {
    if (epoch <= control.epoch && control.knows_regions_of(epoch)) {
      reply.epochs.push_back(regions.make_summary());
    }
  }
  context_.host.send(link, reply);
}

void ReadService::handle_request(wire::LinkId link, const ReadRequest& request) {
  const LogRegion* log = context_.state.get_regions().find_log(request.epoch);
  const bool needs_disk =
      is_record_check(request) || (log != nullptr && needs_disk_read(request, *log));
  if (needs_disk || context_.host.get_backlog_bytes(link) >= kReadBacklogBytes) {
    enqueue_request(link, request);
  } else {
    serve_request(link, request);
  }
}

void ReadService::handle_request(wire::LinkId link, Role role, const CheckpointRequest& request) {
  queues_[link].is_mirror = role == Role::kMirror;
  enqueue_request(link, request);
}

void ReadService::handle_request(wire::LinkId link, const HistoryRequest& request) {
  enqueue_request(link, request);
}

void ReadService::remove_link(wire::LinkId link) {
  queues_.erase(link);
  pacers_.erase(link);
}

void ReadService::set_link_paced(wire::LinkId link, bool is_paced) {
  if (is_paced) {
    pacers_.try_emplace(link);
  } else {
    pacers_.erase(link);
  }
}

ReadPacer* ReadService::find_pacer(wire::LinkId link) {
  const auto pacer = pacers_.find(link);
  return pacer == pacers_.end() ? nullptr : &pacer->second;
}

TimePoint ReadService::serve_queues() {
  TimePoint deadline = kNoDeadline;
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    const wire::LinkId link = entry->first;
    Queue& queue = entry->second;
    const ReadPacer* pacer = find_pacer(link);
    const TimePoint resume_time =
        pacer == nullptr ? TimePoint() : pacer->get_resume_time(get_append_position());
    const bool is_paused = context_.host.get_time() < resume_time;
    deadline = is_paused ? std::min(deadline, resume_time) : deadline;
    while (!is_paused && !queue.is_reading_disk && !queue.requests.empty() &&
           context_.host.get_backlog_bytes(link) < kBulkBacklogBytes) {
      const QueuedRequest next = queue.requests.front();
      queue.requests.pop_front();
      std::visit([&](const auto& request) { serve_request(link, request); }, next);
    }
    const bool is_idle = !queue.is_reading_disk && queue.requests.empty();
    entry = is_idle ? queues_.erase(entry) : std::next(entry);
  }
  return deadline;
}

void ReadService::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("served_history_bytes_total", history_bytes_);
  metrics.add_counter("evicted_log_reads_total", evicted_read_count_);
  metrics.add_counter("read_queue_overflows_total", overflow_count_);
}

void ReadService::serve_request(wire::LinkId link, const ReadRequest& request) {
  const NodeState& state = context_.state;
  const EpochRegions* regions = state.get_regions().find_epoch(request.epoch);
  const uint64_t first = request.first_index;
  if (is_record_check(request)) {
    auto on_checked = make_disk_callback(link, request, [this, link, request](std::monostate) {
      send_status(link, request, ReadStatus::kOk);
    });
    context_.state.get_store().check_replayed_records([on_checked](const Result<>& result) {
      on_checked(result.map([] { return std::monostate(); }));
    });
  } else if (LogPrefix{request.epoch, first, {}}.is_before(state.get_trim_point())) {
    send_status(link, request, ReadStatus::kTrimmed);
  } else if (!state.get_published_control().knows_regions_of(request.epoch) &&
             !request.should_show_withheld_logs) {
    send_status(link, request, ReadStatus::kUnknown);
  } else if (regions == nullptr || first >= regions->published_length || request.max_count == 0) {
    send_status(link, request, ReadStatus::kOk);
  } else {
    const uint64_t count = std::min(request.max_count, regions->published_length - first);
    const LogRun run = regions->log.get_run(first, first + count, request.include_bytes);
    if (needs_disk_read(request, regions->log)) {
      read_evicted_registers(link, request, regions->log, run);
    } else {
      send_registers(link, request, run, /*is_end=*/run.get_count() == count);
    }
  }
}

void ReadService::send_registers(wire::LinkId link, ReadRequest request, const LogRun& run,
                                 bool is_end) {
  const size_t size = run.registers.bytes.size();
  const bool is_last = is_end || size >= request.stream_bytes;
  context_.host.send(link, ReadReply{request.request_id, ReadStatus::kOk, run, is_last});
  if (!is_last) {
    request.first_index += run.get_count();
    request.max_count -= run.get_count();
    request.stream_bytes -= size;
    enqueue_request(link, request);
  }
}

void ReadService::read_evicted_registers(wire::LinkId link, const ReadRequest& request,
                                         const LogRegion& log, const LogRun& run) {
  ++evicted_read_count_;
  // A trim can remove the log during the read, so the digests are copied.
  auto send_reply = [this, link, request, digests = copy_bytes(run.digests),
                     paths = copy_bytes(run.paths)](const ValueRun& values) {
    if (request.must_read_disk && values.has_skipped_records) {
      send_status(link, request, ReadStatus::kDamaged);
      return;
    }
    const LogRun loaded{request.epoch, request.first_index,
                        ByteView(digests).first(values.count * sizeof(crypto::Digest)),
                        ByteView(paths).first(values.count * sizeof(wire::CausalPath)),
                        values.values};
    context_.host.send(link, ReadReply{request.request_id, ReadStatus::kOk, loaded});
  };
  const ValueLocation location =
      log.locate_registers(run.first_index, run.first_index + run.get_count());
  auto on_values = [this, span = location.span,
                    callback = make_disk_callback(link, request, std::move(send_reply))](
                       const Result<ValueRun>& values) {
    if (!values || values->has_skipped_records) {
      context_.state.get_history().mark_records_suspect(span);
    }
    callback(values);
  };
  context_.reader.read_values(location, run.get_count(), kMaxRunBytes, std::move(on_values));
}

void ReadService::serve_request(wire::LinkId link, const CheckpointRequest& request) {
  const HistoryIndex& history = context_.state.get_history();
  const size_t candidate_count = count_candidates(history, request);
  if (candidate_count == 0) {
    send_status(link, request, ReadStatus::kOutOfRetention);
    return;
  }
  if (candidate_count > history.get_intervals().size()) {
    send_status(link, request, ReadStatus::kUnavailable);
    return;
  }
  const Interval& interval = history.get_intervals()[candidate_count - 1];
  if (request.selector == CheckpointSelector::kBatchCountAtLeast && queues_.at(link).is_mirror &&
      history.find_gap({request.value, interval.batch_count})) {
    context_.host.send(link, CheckpointReply{request.request_id, ReadStatus::kUnavailable});
    return;
  }
  // A gap, or a restart without any checkpoint, can hide one that is far closer to the target.
  const ControlState& control = context_.state.get_published_control();
  const bool may_lack_closer_checkpoint =
      candidate_count < history.get_intervals().size()
          ? !history.locate_batch(interval.batch_count)
          : !context_.state.get_checkpoint() && control.get_voting_state() != VotingState::kVoting;
  const ReadStatus missing_status = get_missing_status(history.get_lost_history(), request);
  if (request.selector != CheckpointSelector::kBatchCountAtLeast &&
      (may_lack_closer_checkpoint || lacks_range_end(history, candidate_count, request))) {
    send_status(link, request, missing_status);
  } else if (interval.checkpoint_parts.is_empty()) {
    send_status(link, request, interval.batch_count == 0 ? ReadStatus::kOk : missing_status);
  } else {
    const auto send_reply = [this, link, request, &history](const StoredCheckpoint& stored) {
      context_.host.send(
          link, CheckpointReply{request.request_id, ReadStatus::kOk, stored.certified, stored.state,
                                history.get_retained_seek_key()});
    };
    context_.reader.read_checkpoint(interval.checkpoint_parts,
                                    make_disk_callback(link, request, send_reply));
  }
}

void ReadService::serve_request(wire::LinkId link, const HistoryRequest& request) {
  const HistoryIndex& history = context_.state.get_history();
  const std::optional<Extent> extent = history.locate_batch(request.first_batch);
  if (request.should_show_withheld_logs) {
    read_retired_batches(link, request);
  } else if (request.first_batch < history.get_origin().batch_count) {
    send_status(link, request, ReadStatus::kOutOfRetention);
  } else if (!extent) {
    send_status(link, request, get_missing_status(history.get_lost_history(), request));
  } else if (request.end_batch <= request.first_batch) {
    send_status(link, request, ReadStatus::kUnavailable);
  } else {
    const auto send_reply = [this, link, request](const ValueRun& run) {
      send_batches(link, request, run);
    };
    // A busy disk completes few reads. They must still outrun the log, or no reader catches up.
    constexpr size_t kMinLogRateRatio = 3;
    const storage::Position position = get_append_position();
    const size_t growth_bytes =
        position -
        std::exchange(queues_.at(link).history_read_position, position).value_or(position);
    size_t max_read_bytes =
        std::clamp(kMinLogRateRatio * growth_bytes, kMaxRunBytes, 8 * kMaxRunBytes);
    if (ReadPacer* pacer = find_pacer(link)) {
      pacer->record_start(get_append_position());
      max_read_bytes = pacer->get_max_read_bytes();
    }
    context_.reader.read_batches(
        *extent, request.end_batch,
        std::clamp<size_t>(request.max_bytes, kSmallReadBytes, max_read_bytes),
        make_disk_callback(link, request, send_reply));
  }
}

void ReadService::read_retired_batches(wire::LinkId link, const HistoryRequest& request) {
  const std::optional<Extent> extent = context_.state.get_resolver().locate_retired_batches(
      {request.first_batch, request.end_batch},
      context_.state.get_generation().current.statement.first_term);
  if (!extent) {
    send_status(link, request, ReadStatus::kUnavailable);
    return;
  }
  const auto send_reply = [this, link, request](const ValueRun& run) {
    context_.host.send(
        link, HistoryReply{request.request_id, ReadStatus::kOk, request.first_batch, run.values});
  };
  context_.reader.read_values(extent->location, extent->batches.get_count(), kMaxRunBytes,
                              make_disk_callback(link, request, send_reply));
}

void ReadService::send_batches(wire::LinkId link, HistoryRequest request, const ValueRun& run) {
  const size_t size = run.values.bytes.size();
  const uint64_t next_batch = request.first_batch + run.count;
  const bool is_last = next_batch == request.end_batch || size >= request.max_bytes ||
                       !context_.state.get_history().locate_batch(next_batch);
  context_.host.send(link, HistoryReply{request.request_id, ReadStatus::kOk, request.first_batch,
                                        run.values, is_last});
  history_bytes_ += size;
  if (ReadPacer* pacer = find_pacer(link)) {
    pacer->record_completion(context_.host.get_time(), get_append_position(), size);
  }
  if (!is_last) {
    request.first_batch = next_batch;
    request.max_bytes -= size;
    // At the back, so that a long replay does not delay the link's other reads.
    queues_.at(link).requests.emplace_back(request);
  }
}

void ReadService::send_status(wire::LinkId link, const ReadRequest& request, ReadStatus status) {
  const LogRun empty_run{request.epoch, request.first_index, {}, {}, {}};
  context_.host.send(link, ReadReply{request.request_id, status, empty_run});
}

void ReadService::send_status(wire::LinkId link, const CheckpointRequest& request,
                              ReadStatus status) {
  const HistoryIndex& history = context_.state.get_history();
  CheckpointReply reply{request.request_id, status, {}, {}, history.get_retained_seek_key()};
  const size_t candidate_count = count_candidates(history, request);
  if (request.selector == CheckpointSelector::kBatchCountAtLeast &&
      candidate_count <= history.get_intervals().size()) {
    const Interval& interval = history.get_intervals()[candidate_count - 1];
    Checkpoint& checkpoint = reply.certified.emplace().checkpoint;
    checkpoint.batch_count = interval.batch_count;
    checkpoint.seek_key = interval.seek_key;
  }
  context_.host.send(link, reply);
}

void ReadService::send_status(wire::LinkId link, const HistoryRequest& request, ReadStatus status) {
  context_.host.send(link, HistoryReply{request.request_id, status, request.first_batch, {}, true});
}

}  // namespace fenceline::memory
