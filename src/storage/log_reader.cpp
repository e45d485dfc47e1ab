#include "storage/log_reader.h"

#include <algorithm>

#include "base/error.h"

namespace fenceline::storage {

void LogReader::check_replayed_records(Position begin, Position end,
                                       std::function<void(Result<>)> callback) {
  const Manifest& manifest = manifest_.get_durable();
  begin = std::max(begin, manifest.replay_position);
  for (const LogGap& gap : manifest.gaps) {
    begin = gap.begin <= begin ? std::max(begin, gap.end) : begin;
  }
  if (begin >= end) {
    callback({});
    return;
  }
  // A read that starts before a gap ends there, since it would take the gap for damage.
  const auto next_gap = std::ranges::upper_bound(manifest.gaps, begin, {}, &LogGap::begin);
  const Position read_end = next_gap == manifest.gaps.end() ? end : std::min(end, next_gap->begin);
  auto on_run = [this, begin, end, callback = std::move(callback)](const Result<RecordRun>& run) {
    if (run || begin < manifest_.get_durable().replay_position) {
      check_replayed_records(run ? run->next_position : begin, end, callback);
    } else {
      callback(tl::make_unexpected(run.error()));
    }
  };
  enqueue_read({begin, read_end, kCheckReadBytes, std::move(on_run)});
}

void LogReader::poll(Position durable_position) {
  durable_position_ = durable_position;
  for (auto request = waiting_.begin(); request != waiting_.end();) {
    if (request->begin < kFirstCopyPosition && request->end > durable_position) {
      ++request;
      continue;
    }
    request->begin = manifest_.get_durable().skip_padding(request->begin);
    const size_t range_bytes = request->end - std::min(request->begin, request->end);
    const size_t size = std::max(std::min(range_bytes, request->max_bytes), kSectorBytes);
    submit_read(std::move(*request), size);
    request = waiting_.erase(request);
  }
}

TimePoint LogReader::poll_probe(TimePoint now) {
  if (!probe_retry_.update_delay(now) && probe_retry_.get_error()) {
    submit_probe();
  }
  return probe_retry_.get_retry_time();
}

void LogReader::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("storage_read_bytes_total", read_bytes_);
  metrics.add_counter("storage_corrupt_reads_total", corrupt_read_count_);
}

void LogReader::submit_read(Request request, size_t size) {
  DiskRequest disk_request = get_layout().make_read_request(request.begin, size);
  disk_.submit(DiskQueue::kRead, std::move(disk_request),
               [this, size, request = std::move(request)](Result<Bytes> result) mutable {
                 complete_read(std::move(request), size, std::move(result));
               });
}

void LogReader::submit_probe() {
  if (std::exchange(is_probe_in_flight_, true)) {
    return;
  }
  const Position page = durable_position_ - std::min(durable_position_, kPageBytes);
  disk_.submit(DiskQueue::kRead, get_layout().make_read_request(page, kPageBytes),
               [this](const Result<Bytes>& result) {
                 is_probe_in_flight_ = false;
                 if (result || is_missing_file(result.error())) {
                   probe_retry_.record_success();
                 } else {
                   probe_retry_.record_failure(result.error());
                 }
               });
}

void LogReader::complete_read(Request request, size_t size, Result<Bytes> result) {
  if (!result && !is_missing_file(result.error())) {
    submit_probe();
    if (const size_t min_bytes = request.min_bytes; size > min_bytes) {
      submit_read(std::move(request), std::max(size / 8, min_bytes));
      return;
    }
  }
  if (result && request.begin < request.end && has_record_kind(*result) &&
      peek_record_size(*result) > size) {
    request.min_bytes = peek_record_size(*result);
    submit_read(std::move(request), peek_record_size(*result));
    return;
  }
  Result<RecordRun> run = decode_run(request, std::move(result));
  if (run && run->records.empty() && run->next_position < request.end) {
    // The buffer held only trailers.
    request.begin = run->next_position;
    enqueue_read(std::move(request));
    return;
  }
  request.callback(std::move(run));
}

Result<RecordRun> LogReader::decode_run(const Request& request, Result<Bytes> result) {
  RecordRun run{.next_position = request.begin};
  if (request.begin >= request.end) {
    return run;
  }
  if (request.begin < manifest_.get_durable().get_first_position()) {
    return make_error(ErrorCode::kOutOfRetention, "log position {} was removed", request.begin);
  }
  if (result) {
    run.buffer = std::move(*result);
    read_bytes_ += run.buffer.size();
  } else if (!is_missing_file(result.error())) {
    ++corrupt_read_count_;
    return tl::make_unexpected(result.error());
  }
  while (run.next_position < std::min(request.end, request.begin + run.buffer.size())) {
    const std::optional<Record> record =
        decode_record(ByteView(run.buffer).subspan(run.next_position - request.begin),
                      run.next_position, get_layout().salt);
    if (!record) {
      break;
    }
    if (record->kind == RecordKind::kData) {
      run.records.push_back(*record);
    }
    const bool is_file_end =
        record->kind == RecordKind::kTrailer && record->position >= kFirstCopyPosition;
    run.next_position = is_file_end ? get_layout().get_file_end(record->position)
                                    : manifest_.get_durable().skip_padding(record->get_end());
  }
  if (run.next_position == request.begin) {
    ++corrupt_read_count_;
    const DiskRequest location = get_layout().make_read_request(request.begin, 0);
    return make_error(ErrorCode::kCorrupt, "the record at offset {} of {} is damaged or missing",
                      location.offset, location.file_name);
  }
  return run;
}

}  // namespace fenceline::storage
