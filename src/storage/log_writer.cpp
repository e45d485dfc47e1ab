#include "storage/log_writer.h"

#include <algorithm>

#include "base/check.h"
#include "storage/partial_page.h"

namespace fenceline::storage {
namespace {

// A group is closed when it reaches this size. A poll starts one write at most, so it bounds the
// throughput of a node with long rounds. With its last record it usually fits a TransferBuffer.
constexpr size_t kFullGroupBytes = 1536 * kKiB;
// With Durability::kMemory, the longest time for which a committed record waits for its sync.
constexpr Duration kMemorySyncInterval = std::chrono::milliseconds(10);
// With Durability::kDisk, the same for a deferred record. It is above the default heartbeat
// interval.
constexpr Duration kDeferredSyncInterval = std::chrono::milliseconds(25);
// Further or larger buffers are freed after use.
constexpr size_t kMaxSpareBufferCount = 4;
constexpr size_t kMaxSpareBufferBytes = 3 * kFullGroupBytes;

}  // namespace

LogWriter::LogWriter(Disk& disk, HighWaterMark& mark, const LogLayout& layout,
                     const StoreOptions& options, Position end)
    : disk_(disk),
      mark_(mark),
      layout_(layout),
      is_sync_urgent_(options.durability == config::Durability::kDisk),
      prewriter_(disk, layout),
      table_writer_(disk, layout),
      open_group_{.begin = end},
      committed_position_(end),
      durable_position_(end),
      background_sync_interval_(is_sync_urgent_ ? kDeferredSyncInterval : kMemorySyncInterval) {}

std::optional<Position> LogWriter::append(std::initializer_list<ByteView> parts,
                                          AppendPriority priority, Position allocated_end) {
  size_t payload_size = 0;
  for (const ByteView part : parts) {
    payload_size += part.size();
  }
  FENCELINE_CHECK(payload_size <= get_max_payload_bytes());

  // Every record leaves room for a trailer in its segment.
  const size_t required_bytes = kRecordHeaderBytes + payload_size + kMinTrailerBytes;
  const Position segment_end = layout_.get_segment_end(get_append_position());
  const bool is_rolling = get_append_position() + required_bytes > segment_end;
  const Position position = is_rolling ? segment_end : get_append_position();

  const bool is_normal = priority < AppendPriority::kCheckpoint;
  const uint64_t reserved_bytes =
      priority == AppendPriority::kReserved ? 0 : layout_.segment_bytes / (is_normal ? 2 : 8);
  if (position + required_bytes + reserved_bytes > allocated_end ||
      (is_normal && get_append_position() - durable_position_ >= kMaxUnsyncedBytes)) {
    ++refused_append_count_;
    return std::nullopt;
  }

  if (is_rolling) {
    close_group(segment_end);
  }
  append_record(open_group_.bytes, parts, position, layout_.salt);
  if (priority != AppendPriority::kDeferred) {
    request_commit();
  }
  if (open_group_.bytes.size() >= kFullGroupBytes) {
    close_group(get_trailer_end());
  }
  return position;
}

void LogWriter::request_sync(Position position) {
  requested_sync_position_ = std::max(requested_sync_position_, position);
}

TimePoint LogWriter::poll(TimePoint now, Position allocated_end) {
  if (submit_time_ && !is_write_in_flight_) {
    sync_latency_.record_sample(now - *submit_time_);
    submit_time_.reset();
  }
  stage_groups(now);
  if (retry_.update_delay(now)) {
    return retry_.get_retry_time();
  }
  TimePoint deadline = kNoDeadline;
  // During a sync the open group keeps growing; a completion causes another poll.
  if (!is_write_in_flight_ && closed_groups_.empty()) {
    const bool is_close_requested = requested_sync_position_ > open_group_.begin;
    if (is_close_requested || is_sync_due(now)) {
      if (is_close_requested || open_group_.bytes.size() > kMaxPartialPageBytes) {
        close_group(get_trailer_end());
        stage_groups(now);
      } else {
        submit_partial_page(now);
      }
      next_background_sync_time_ = now + background_sync_interval_;
    } else if (durable_position_ < get_append_position()) {
      deadline = next_background_sync_time_;
    }
  }
  if (!is_write_in_flight_ && !closed_groups_.empty()) {
    if (const Group& group = closed_groups_.front(); !prewriter_.is_blocking(group.get_end())) {
      submit_write(now, layout_.make_write_request(group.begin, group.bytes), group.get_end());
    }
  }
  prewriter_.poll(now, get_append_position(), allocated_end);
  return deadline;
}

size_t LogWriter::get_max_payload_bytes() const {
  return std::min(layout_.segment_bytes / 4, kMaxPayloadBytes);
}

void LogWriter::collect_metrics(Metrics& metrics) const {
  metrics.add_counter("storage_syncs_total", sync_count_);
  sync_latency_.collect_metrics("storage_sync_latency_microseconds", metrics);
  metrics.add_counter("storage_synced_bytes_total", synced_bytes_);
  metrics.add_counter("storage_trailer_bytes_total", trailer_bytes_);
  metrics.add_counter("storage_unstaged_bytes_total", unstaged_bytes_);
  metrics.add_counter("storage_refused_appends_total", refused_append_count_);
  metrics.add_gauge("storage_unsynced_bytes", get_append_position() - durable_position_);
}

Position LogWriter::get_trailer_end() const {
  return align_up(get_append_position() + kMinTrailerBytes, kPageBytes);
}

void LogWriter::close_group(Position end) {
  trailer_bytes_ += end - get_append_position();
  append_trailer(open_group_.bytes, get_readable_position(), get_append_position(), end,
                 layout_.salt);
  closed_groups_.push_back(std::exchange(open_group_, {.begin = end}));
  if (!spare_buffers_.empty()) {
    open_group_.bytes = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
}

bool LogWriter::is_sync_due(TimePoint now) const {
  return committed_position_ < requested_commit_position_ ||
         (durable_position_ < get_append_position() && now >= next_background_sync_time_);
}

void LogWriter::submit_write(TimePoint now, DiskRequest request, Position end) {
  is_write_in_flight_ = true;
  submit_time_ = now;
  retry_.record_submission(now);
  request.is_urgent = is_sync_urgent_;
  disk_.submit(DiskQueue::kCommit, std::move(request),
               [this, end](const Result<Bytes>& result) { complete_write(result, end); });
}

void LogWriter::submit_partial_page(TimePoint now) {
  encode_partial_page(partial_page_slot_, open_group_.begin, open_group_.bytes, layout_.salt);
  submit_write(now,
               {.operation = DiskOperation::kWrite,
                .file_name = kPartialPageFileName,
                .offset = next_slot_index_ * kPageBytes,
                .data = partial_page_slot_},
               get_append_position());
}

void LogWriter::complete_write(const Result<Bytes>& result, Position end) {
  is_write_in_flight_ = false;
  if (!result) {
    retry_.record_failure(result.error());
    return;
  }
  retry_.record_success();
  ++sync_count_;
  // Only a closed group ends at a page boundary.
  if (end % kPageBytes == 0) {
    release_oldest_group();
  } else {
    next_slot_index_ = (next_slot_index_ + 1) % kPartialPageSlotCount;
  }
  durable_position_ = end;
  mark_.record_durable_position(durable_position_);
  if (durable_position_ > committed_position_) {
    unstaged_bytes_ += durable_position_ - committed_position_;
    committed_position_ = durable_position_;
  }
}

void LogWriter::release_oldest_group() {
  Group& group = closed_groups_.front();
  synced_bytes_ += group.bytes.size();
  table_writer_.add_pages(group.begin, group.bytes);
  if (is_sync_urgent_) {
    prewriter_.record_commit(group.bytes.size());
  }
  if (spare_buffers_.size() < kMaxSpareBufferCount &&
      group.bytes.capacity() <= kMaxSpareBufferBytes) {
    group.bytes.clear();
    spare_buffers_.push_back(std::move(group.bytes));
  }
  closed_groups_.pop_front();
}

// Records that do not fit in the ring are committed when it drains or when they are synced. With
// Durability::kDisk the ring has size 0.
void LogWriter::stage_groups(TimePoint now) {
  // Under a light load the ring would hide a failed disk for hours.
  if (retry_.get_error() || retry_.is_hung(now)) {
    return;
  }
  for (const Group& group : closed_groups_) {
    if (!stage_group(group)) {
      return;
    }
  }
  stage_group(open_group_);
}

bool LogWriter::stage_group(const Group& group) {
  if (group.get_end() <= committed_position_) {
    return true;
  }
  if (!mark_.stage_bytes(ByteView(group.bytes).subspan(committed_position_ - group.begin))) {
    return false;
  }
  committed_position_ = group.get_end();
  return true;
}

}  // namespace fenceline::storage
