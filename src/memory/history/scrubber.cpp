#include "memory/history/scrubber.h"

namespace fenceline::memory {
namespace {

// 25 MB/s.
constexpr Duration kDelayPerByte = std::chrono::nanoseconds(40);
// What a read that overlapped a commit adds to that, for 5 MB/s.
constexpr Duration kBusyDelayPerByte = std::chrono::nanoseconds(160);
// The pause after a pass is kMinPause plus kPauseFactor times its duration without that addition.
constexpr Duration kMinPause = std::chrono::seconds(2);
constexpr int kPauseFactor = 10;

}  // namespace

Scrubber::Scrubber(NodeContext& context)
    : context_(context),
      is_checking_tail_(context.state.get_store().has_found_damage()),
      pass_start_time_(context.host.get_time()),
      deadline_(pass_start_time_) {
  if (!is_checking_tail_) {
    return;
  }
  const std::vector<Interval>& intervals = context.state.get_history().get_intervals();
  const uint64_t min_tail_bytes = 2 * context.state.get_store().get_segment_bytes();
  size_t index = intervals.size() - 1;
  for (uint64_t tail_bytes = 0; index > 0 && tail_bytes < min_tail_bytes; --index) {
    tail_bytes += intervals[index].disk_bytes;
  }
  next_batch_ = intervals[index].batch_count;
}

TimePoint Scrubber::poll() {
  while (context_.host.get_time() >= deadline_) {
    read_next();
  }
  return deadline_;
}

void Scrubber::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("scrub_passes_total", pass_count_);
}

void Scrubber::read_next() {
  read_start_position_ = context_.state.get_store().get_append_position();
  const HistoryIndex& history = context_.state.get_history();
  const std::vector<Interval>& intervals = history.get_intervals();
  end_batch_ = end_batch_.value_or(intervals.back().batch_count);
  next_batch_ = std::max(next_batch_, history.get_origin().batch_count);
  const size_t index = history.find_interval(next_batch_);
  const Interval& previous = intervals[index - 1];
  if (context_.state.get_store().get_fault() == storage::DiskFault::kFailed) {
    // Every read would make another interval suspect.
    schedule_next(kMaxRunBytes);
  } else if (previous.batch_count >= next_checkpoint_ && !previous.checkpoint_parts.is_empty()) {
    next_checkpoint_ = previous.batch_count + 1;
    deadline_ = kNoDeadline;
    context_.reader.read_checkpoint(previous.checkpoint_parts,
                                    [this](const Result<StoredCheckpoint>& stored) {
                                      schedule_next(stored ? stored->state.size() : kMaxRunBytes);
                                    });
  } else if (next_batch_ >= *end_batch_) {
    end_pass();
  } else if (const std::optional<Extent> extent = history.locate_batch(next_batch_)) {
    const uint64_t end = extent->batches.end;
    deadline_ = kNoDeadline;
    context_.reader.read_batches(*extent, end, kSmallReadBytes,
                                 [this, end](const Result<ValueRun>& run) {
                                   next_batch_ = run ? next_batch_ + run->count : end;
                                   schedule_next(run ? run->values.bytes.size() : kMaxRunBytes);
                                 });
  } else {
    next_batch_ = intervals[index].batch_count;
  }
}

void Scrubber::schedule_next(size_t read_bytes) {
  deadline_ = context_.host.get_time() + kDelayPerByte * static_cast<int64_t>(read_bytes);
  if (context_.state.get_store().get_append_position() > read_start_position_) {
    const Duration delay = kBusyDelayPerByte * static_cast<int64_t>(read_bytes);
    deadline_ += delay;
    added_delay_ += delay;
  }
}

void Scrubber::end_pass() {
  const TimePoint now = context_.host.get_time();
  next_batch_ = 0;
  next_checkpoint_ = 0;
  end_batch_.reset();
  if (std::exchange(is_checking_tail_, false)) {
    return;
  }
  ++pass_count_;
  deadline_ =
      now + kMinPause + kPauseFactor * (now - pass_start_time_ - std::exchange(added_delay_, {}));
  pass_start_time_ = deadline_;
}

}  // namespace fenceline::memory
