#include "mirror/archiver.h"

#include "archive/archive_reader.h"
#include "mirror/archive_junction.h"

namespace fenceline::mirror {
namespace {

using memory::Interval;

constexpr Duration kArrivalResolution = std::chrono::milliseconds(20);
constexpr size_t kMaxArrivals = 1024;
// Copying more at once would delay the consumers.
constexpr size_t kMaxBytesPerPoll = kMiB;

bool is_readable(const memory::HistoryIndex& history, const Interval& interval) {
  return !std::ranges::binary_search(history.get_lost_checkpoints(), interval.batch_count);
}

// The first readable checkpoint with more than `batch_count` batches, or null.
const Interval* find_next_checkpoint(const memory::HistoryIndex& history, uint64_t batch_count) {
  for (const Interval& interval :
       std::span(history.get_intervals()).subspan(history.find_interval(batch_count))) {
    if (is_readable(history, interval)) {
      return &interval;
    }
  }
  return nullptr;
}

bool is_end_of_accepted_gap(const config::Generation& generation, uint64_t batch_count) {
  const config::LostHistory lost_history(generation);
  const config::LostRange* gap = lost_history.find_accepted_gap(batch_count - 1);
  return gap != nullptr && gap->end.batch_count == batch_count;
}

// The end of the batches that the archive holds of `generation`, which is that of `writer`. Returns
// nullopt if the archive has a later generation.
Result<std::optional<uint64_t>> find_archive_end(archive::ObjectStore& objects,
                                                 archive::ArchiveWriter& writer,
                                                 uint64_t generation) {
  const Result<std::vector<uint64_t>> numbers = archive::list_generations(objects);
  FENCELINE_RETURN_IF_ERROR(numbers);
  if (!numbers->empty() && numbers->back() > generation) {
    return std::nullopt;
  }
  const auto last = writer.find_last_checkpoint();
  FENCELINE_RETURN_IF_ERROR(last);
  return writer.find_missing_batch(*last ? (*last)->batch_count : 0, archive::kMaxBatchCount);
}

tl::unexpected<Error> make_lost_objects_error(const std::string& location) {
  return make_error(ErrorCode::kCorrupt,
                    "{} lacks history that was archived; mount it or put its objects back. To "
                    "continue without them, run `fenceline admin release-archive-hold`",
                    location);
}

}  // namespace

TimePoint Archiver::poll(const learner::RemoteMemory& nodes, const ArchivePromise& promise) {
  retained_seek_key_ = nodes.get_retained_seek_key();
  for (const learner::NodeView& node : nodes.get_views()) {
    if (node.get_changes().size() > node_changes_.size()) {
      node_changes_ = node.get_changes();
    }
  }
  const TimePoint now = host_.get_time();
  if (const uint64_t generation = store_.get_generation().statement.number;
      generation != watermark_.generation) {
    attempt_.reset();
    arrivals_.clear();
    watermark_ = {generation};
    confirmed_watermark_.reset();
    archived_count_ = 0;
    listed_count_.reset();
  }
  // The nodes' hold can precede the start of an attempt that did not know it.
  if (attempt_ && !attempt_->promise.is_confirmed && promise.is_confirmed) {
    attempt_.reset();
  }
  record_arrival();
  const bool is_idle = !*is_job_running_;
  if (attempt_ && is_idle && attempt_->running_step) {
    if (const Result<> finished = finish_job(); !finished) {
      fail_attempt(finished.error());
    }
  }
  if (attempt_ && attempt_->read_error && !attempt_->running_step) {
    fail_attempt(Error(*attempt_->read_error));
  }
  // Before its first checkpoint, a mirror does not know where its history starts.
  if (!attempt_ && is_idle && now >= retry_time_ && store_.get_batch_count() > 0 &&
      !store_.get_history().get_intervals().back().checkpoint_parts.is_empty()) {
    open_archive(promise);
  }
  if (!attempt_) {
    return now < retry_time_ ? retry_time_ : kNoDeadline;
  }
  const uint64_t read_count = attempt_->read_count;
  const bool was_at_gap = attempt_->is_at_gap;
  TimePoint deadline = attempt_->running_step ? kNoDeadline : start_next_job();
  read_batches();
  if (attempt_->read_count != read_count || attempt_->is_at_gap != was_at_gap ||
      (attempt_->read_error && !attempt_->running_step)) {
    deadline = now;
  }
  return attempt_->running_step && !*is_job_running_ ? now : deadline;
}

void Archiver::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("archive_lag_microseconds", get_lag() / std::chrono::microseconds(1));
  metrics.add_gauge("archive_batches", archived_count_);
  metrics.add_gauge("archive_listed", listed_count_.has_value());
  metrics.add_gauge("archive_listed_batches", listed_count_.value_or(0));
  metrics.add_gauge("archive_watermark_slot", watermark_.last_slot);
  metrics.add_gauge("archive_failing", failure_.has_value());
  metrics.add_counter("archive_failures_total", failure_count_);
  metrics.add_counter("archive_gaps_total", gap_count_);
  metrics.add_counter("archive_bytes_total", archived_bytes_);
}

void Archiver::record_arrival() {
  const uint64_t batch_count = store_.get_batch_count();
  if (batch_count <= (arrivals_.empty() ? archived_count_ : arrivals_.back().batch_count)) {
    return;
  }
  const TimePoint now = host_.get_time();
  if (arrivals_.empty() ||
      (arrivals_.size() < kMaxArrivals && now >= arrivals_.back().time + kArrivalResolution)) {
    arrivals_.push_back({.time = now});
  }
  arrivals_.back().batch_count = batch_count;
}

void Archiver::open_archive(const ArchivePromise& promise) {
  attempt_ = std::make_shared<Attempt>();
  attempt_->job =
      std::make_shared<JobState>(JobState{{*objects_, cluster_id_, store_.get_generation()}});
  attempt_->promise = promise;
  // A new hold covers all that the mirror stores. Without a known one, it saves its last batches.
  const uint64_t max_batch_count = promise.watermark ? get_promised_count()
                                   : promise.is_confirmed
                                       ? store_.get_history().get_origin().batch_count
                                       : archive::kMaxBatchCount;
  const uint64_t generation = store_.get_generation().statement.number;
  start_job(Step::kOpen, [=, &objects = *objects_](JobState& job) -> Result<> {
    FENCELINE_RETURN_IF_ERROR(job.writer.check_cluster());
    const auto listed_count = find_archive_end(objects, job.writer, generation);
    FENCELINE_RETURN_IF_ERROR(listed_count);
    job.listed_count = *listed_count;
    const auto base = job.writer.find_last_checkpoint(max_batch_count);
    FENCELINE_RETURN_IF_ERROR(base);
    job.base = *base;
    if (job.base || !promise.watermark || promise.is_released) {
      return {};
    }
    // A restore can go back before the archive's start. Otherwise the location is probably a mount
    // point without its mount, and writing on would split the history.
    const Result<bool> is_abandoned =
        max_batch_count < promise.watermark->batch_count ? job.writer.has_any_checkpoint() : false;
    FENCELINE_RETURN_IF_ERROR(is_abandoned);
    return *is_abandoned ? Result<>() : make_lost_objects_error(objects.get_location());
  });
}

uint64_t Archiver::get_promised_count() const {
  const memory::ArchiveHold hold = attempt_->promise.watermark.value_or(memory::ArchiveHold{});
  return std::min(hold.batch_count,
                  store_.get_generation().statement.get_shared_prefix(hold.generation).batch_count);
}

void Archiver::start_job(Step step, std::function<Result<>(JobState&)> run) {
  attempt_->running_step = step;
  *is_job_running_ = true;
  host_.run_in_background([job = attempt_->job, objects = objects_, is_running = is_job_running_,
                           run = std::move(run)] {
    job->result = run(*job);
    *is_running = false;
  });
}

Result<> Archiver::finish_job() {
  Attempt& attempt = *attempt_;
  const JobState& job = *attempt.job;
  const Step step = *std::exchange(attempt.running_step, std::nullopt);
  FENCELINE_RETURN_IF_ERROR(job.result);
  if (step == Step::kOpen) {
    if (job.base || attempt.promise.is_confirmed) {
      attempt.start_batch = job.base ? job.base->batch_count : 0;
      listed_count_ = job.listed_count;
    } else {
      attempt_.reset();
      retry_time_ = host_.get_time() + kRetryDelay;
    }
    return {};
  }
  attempt.written_count = job.writer.get_batch_count();
  if (step == Step::kStart) {
    attempt.read_count = attempt.written_count;
    attempt.start_batch.reset();
    if (job.follows_gap &&
        !is_end_of_accepted_gap(store_.get_generation().statement, attempt.written_count)) {
      ++gap_count_;
      host_.write_log(wire::LogLevel::kError,
                      fmt::format("the archive has a gap up to slot {}, because the history was "
                                  "removed before it was archived; it continues after that slot",
                                  job.writer.get_last_checkpoint().last_slot));
    }
  } else if (std::exchange(failure_, std::nullopt)) {
    host_.write_log(wire::LogLevel::kInfo, "archiving has resumed");
  }
  archived_bytes_ += step == Step::kWriteBatches ? job.segment.size() : 0;
  const uint64_t generation = watermark_.generation;
  watermark_ = job.writer.get_last_checkpoint();
  watermark_.generation = generation;
  if (attempt.promise.is_confirmed) {
    confirmed_watermark_ = watermark_.batch_count;
  }
  archived_count_ = attempt.written_count;
  while (!arrivals_.empty() && arrivals_.front().batch_count <= archived_count_) {
    arrivals_.pop_front();
  }
  return {};
}

TimePoint Archiver::choose_start() {
  const memory::HistoryIndex& history = store_.get_history();
  const std::optional<archive::CheckpointName> base = attempt_->job->base;
  for (size_t count = history.find_interval(*attempt_->start_batch); count > 0; --count) {
    const Interval& interval = history.get_intervals()[count - 1];
    if (is_readable(history, interval)) {
      read_checkpoint(interval);
      return host_.get_time();
    }
    if (base && base->batch_count == interval.batch_count) {
      start_writer({interval.batch_count, interval.history_digest}, interval.seek_key,
                   [base, digest = interval.history_digest](archive::ArchiveWriter& writer) {
                     return writer.resume_at(*base, digest).map([] { return false; });
                   });
      return kNoDeadline;
    }
  }
  const Interval* next = find_next_checkpoint(history, *attempt_->start_batch);
  if (next == nullptr) {
    return kNoDeadline;
  }
  read_checkpoint(*next);
  return host_.get_time();
}

void Archiver::start_writer(archive::Position position, uint64_t seek_key,
                            std::function<Result<bool>(archive::ArchiveWriter&)> start) {
  const Attempt& attempt = *attempt_;
  // The archive is contiguous below this batch. A new one starts where the mirror does.
  uint64_t first_batch = attempt.written_count;
  if (const std::optional<archive::CheckpointName>& base = attempt.job->base) {
    first_batch = std::max(first_batch, base->batch_count);
  }
  const bool is_new = !attempt.job->base && attempt.written_count == 0;
  const uint64_t end_batch =
      is_new || attempt.promise.is_released ? first_batch : position.batch_count;
  const bool may_nodes_hold_gap = seek_key > retained_seek_key_;
  start_job(
      Step::kStart,
      [=, promised_count = get_promised_count(), start = std::move(start), &objects = *objects_,
       generation = archive::GenerationObject{cluster_id_, store_.get_generation()},
       location = objects_->get_location()](JobState& job) -> Result<> {
        const auto missing_batch = job.writer.find_missing_batch(first_batch, end_batch);
        FENCELINE_RETURN_IF_ERROR(missing_batch);
        if (*missing_batch && **missing_batch < promised_count) {
          return make_lost_objects_error(location);
        }
        if (*missing_batch && may_nodes_hold_gap) {
          return make_error(
              ErrorCode::kUnavailable,
              "{} and this mirror lack history up to slot {} that the memory nodes may "
              "still hold; stop the mirror, move its data directory away and start it, "
              "so that it copies that history. To continue with a gap, run `fenceline "
              "admin release-archive-hold`",
              location, seek_key);
        }
        if (job.base) {
          Result<archive::ArchiveReader> reader =
              archive::ArchiveReader::open_history(objects, generation);
          FENCELINE_RETURN_IF_ERROR(reader);
          FENCELINE_RETURN_IF_ERROR(check_junction(*reader, position));
        }
        return job.writer.put_generation()
            .and_then([&] { return start(job.writer); })
            .map([&](bool follows_gap) { job.follows_gap = follows_gap; });
      });
}

TimePoint Archiver::start_next_job() {
  Attempt& attempt = *attempt_;
  const memory::HistoryIndex& history = store_.get_history();
  if (attempt.is_reading) {
    return kNoDeadline;
  }
  if (attempt.checkpoint) {
    archive::CheckpointObject object = *std::exchange(attempt.checkpoint, std::nullopt);
    object.node_changes = node_changes_;
    if (attempt.start_batch) {
      const memory::Checkpoint checkpoint = object.certified.checkpoint;
      start_writer(archive::Position::create(checkpoint), checkpoint.seek_key,
                   [object = std::move(object)](archive::ArchiveWriter& writer) {
                     return writer.start_at(object);
                   });
    } else {
      start_job(Step::kWriteCheckpoint, [object = std::move(object)](JobState& job) {
        return job.writer.write_checkpoint(object).and_then(
            [&] { return job.writer.put_generation(); });
      });
    }
    return kNoDeadline;
  }
  if (attempt.start_batch) {
    return choose_start();
  }
  if (const Interval* next = find_next_checkpoint(history, watermark_.batch_count);
      next != nullptr && next->batch_count <= attempt.written_count) {
    read_checkpoint(*next);
    return host_.get_time();
  }
  if (attempt.buffer.empty()) {
    if (const Interval* next = find_next_checkpoint(history, attempt.read_count);
        attempt.is_at_gap && next != nullptr) {
      attempt.start_batch = next->batch_count;
      attempt.is_at_gap = false;
      return host_.get_time();
    }
    return kNoDeadline;
  }
  const bool has_more = !attempt.is_at_gap && attempt.read_count < store_.get_batch_count();
  const TimePoint flush_time =
      arrivals_.empty() ? host_.get_time() : arrivals_.front().time + kSegmentDelay;
  if (attempt.buffer.size() < archive::kSegmentBytes) {
    if (host_.get_time() < flush_time) {
      return flush_time;
    }
    // A backlog is read from the disk, and fills whole segments.
    if (has_more && !store_.is_cached(attempt.read_count)) {
      return kNoDeadline;
    }
  }
  attempt.job->segment.clear();
  std::swap(attempt.job->segment, attempt.buffer);
  start_job(Step::kWriteBatches,
            [](JobState& job) { return job.writer.write_batches({job.segment}); });
  return kNoDeadline;
}

void Archiver::read_batches() {
  Attempt& attempt = *attempt_;
  if (attempt.start_batch || attempt.running_step == Step::kOpen) {
    return;
  }
  const auto on_batches = [weak = std::weak_ptr(attempt_)](const Result<memory::ValueRun>& run) {
    if (const std::shared_ptr<Attempt> current = weak.lock()) {
      current->is_reading = false;
      if (run) {
        append_bytes(current->buffer, run->values.bytes);
        current->read_count += run->count;
      } else if (run.error().code == ErrorCode::kOutOfRetention) {
        current->is_at_gap = true;
      } else {
        current->read_error = run.error();
      }
    }
  };
  attempt.buffer.reserve(archive::kSegmentBytes + memory::kMaxRegisterBytes);
  const size_t max_size =
      std::min(archive::kSegmentBytes, attempt.buffer.size() + kMaxBytesPerPoll);
  while (!attempt.is_reading && !attempt.is_at_gap && !attempt.read_error &&
         attempt.buffer.size() < max_size && attempt.read_count < store_.get_batch_count()) {
    attempt.is_reading = true;
    store_.read_batches(attempt.read_count, kMaxBytesPerPoll, on_batches);
  }
}

void Archiver::read_checkpoint(const Interval& interval) {
  attempt_->is_reading = true;
  store_.read_checkpoint(
      interval, [weak = std::weak_ptr(attempt_)](const Result<memory::StoredCheckpoint>& stored) {
        if (const std::shared_ptr<Attempt> current = weak.lock()) {
          current->is_reading = false;
          if (stored) {
            current->checkpoint = {stored->certified, copy_bytes(stored->state)};
          } else {
            current->read_error = stored.error();
          }
        }
      });
}

void Archiver::fail_attempt(const Error& error) {
  ++failure_count_;
  if (std::exchange(failure_, error.message) != error.message) {
    host_.write_log(wire::LogLevel::kError,
                    fmt::format("archiving has failed, and is repeated: {}", error.message));
  }
  attempt_.reset();
  retry_time_ = host_.get_time() + kRetryDelay;
}

Duration Archiver::get_lag() const {
  Duration lag = arrivals_.empty() ? Duration::zero() : host_.get_time() - arrivals_.front().time;
  // The batches from before a restart, or from a backlog of the mirror, are older than that.
  if (const Interval* next = find_next_checkpoint(store_.get_history(), archived_count_);
      next != nullptr && archived_count_ > 0 && next->timestamp != WallTime()) {
    lag = std::max(lag, host_.get_wall_time() - next->timestamp);
  }
  return lag;
}

}  // namespace fenceline::mirror
