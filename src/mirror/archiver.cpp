#include "mirror/archiver.h"

namespace fenceline::mirror {
namespace {

using memory::Interval;

constexpr Duration kArrivalResolution = std::chrono::milliseconds(20);
constexpr size_t kMaxArrivals = 1024;
// Copying more at once would delay the consumers.
constexpr size_t kMaxBytesPerPoll = kMiB;

// The first checkpoint with more than `batch_count` batches, or null.
const Interval* find_next_checkpoint(const memory::HistoryIndex& history, uint64_t batch_count) {
  const size_t index = history.find_interval(batch_count);
  return index < history.get_intervals().size() ? &history.get_intervals()[index] : nullptr;
}

}  // namespace

TimePoint Archiver::poll(std::span<const learner::NodeView> nodes,
                         std::optional<uint64_t> promised_count) {
  promised_count_ = promised_count;
  for (const learner::NodeView& node : nodes) {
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
    archived_count_ = 0;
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
    open_archive();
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

uint64_t Archiver::get_watermark() const {
  return watermark_.generation == store_.get_generation().statement.number ? watermark_.batch_count
                                                                           : 0;
}

void Archiver::collect_metrics(Metrics& metrics) const {
  metrics.add_gauge("archive_lag_microseconds", get_lag() / std::chrono::microseconds(1));
  metrics.add_gauge("archive_batches", archived_count_);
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

void Archiver::open_archive() {
  attempt_ = std::make_shared<Attempt>();
  attempt_->job =
      std::make_shared<JobState>(JobState{{*objects_, cluster_id_, store_.get_generation()}});
  start_job(Step::kOpen, [](JobState& job) {
    return job.writer.write_generation()
        .and_then([&] { return job.writer.find_last_checkpoint(); })
        .map([&](const auto& last) { job.last_checkpoint = last; });
  });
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
    return choose_start();
  }
  attempt.written_count = job.writer.get_batch_count();
  if (step == Step::kStart) {
    attempt.read_count = attempt.written_count;
    attempt.start_batch.reset();
    if (job.follows_gap && config::LostHistory(store_.get_generation().statement)
                                   .find_range(attempt.written_count - 1) == nullptr) {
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
  archived_count_ = attempt.written_count;
  while (!arrivals_.empty() && arrivals_.front().batch_count <= archived_count_) {
    arrivals_.pop_front();
  }
  return {};
}

Result<> Archiver::choose_start() {
  const uint64_t batch_count =
      attempt_->job->last_checkpoint.value_or(archive::CheckpointName{}).batch_count;
  const memory::HistoryIndex& history = store_.get_history();
  const bool is_empty = !attempt_->job->last_checkpoint;
  if (is_empty && !promised_count_) {
    attempt_.reset();
    retry_time_ = host_.get_time() + kRetryDelay;
    return {};
  }
  // Writing on would split the history, if the location is a mount point without its mount.
  if ((is_empty && *promised_count_ > 0) ||
      batch_count < std::min(watermark_.batch_count, history.get_origin().batch_count)) {
    return make_error(ErrorCode::kCorrupt,
                      "{} lacks history that was archived; mount it or put its objects back. To "
                      "continue without them, run `fenceline admin release-archive-hold` and "
                      "restart the mirror",
                      objects_->get_location());
  }
  attempt_->start_batch = batch_count;
  return {};
}

TimePoint Archiver::start_next_job() {
  Attempt& attempt = *attempt_;
  const memory::HistoryIndex& history = store_.get_history();
  if (attempt.is_reading) {
    return kNoDeadline;
  }
  if (attempt.checkpoint) {
    attempt.checkpoint->node_changes = node_changes_;
    const bool is_start = attempt.start_batch.has_value();
    start_job(is_start ? Step::kStart : Step::kWriteCheckpoint,
              [is_start, object = *std::exchange(attempt.checkpoint, std::nullopt)](JobState& job) {
                return is_start ? job.writer.start_at(object).map(
                                      [&](bool follows_gap) { job.follows_gap = follows_gap; })
                                : job.writer.write_checkpoint(object);
              });
    return kNoDeadline;
  }
  if (attempt.start_batch) {
    read_checkpoint(
        history
            .get_intervals()[std::max<size_t>(history.find_interval(*attempt.start_batch), 1) - 1]);
    return host_.get_time();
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
