#include "mirror/mirror_store.h"

#include "base/error.h"
#include "learner/formats.h"

namespace fenceline::mirror {
namespace {

using memory::Extent;
using memory::Interval;

constexpr uint32_t kFirstStoreNodeId = 1000;
constexpr size_t kMaxTailExtentBytes = kMiB;
// A store refuses appends while it creates a segment.
constexpr size_t kMaxUnwrittenBytes = 8 * kMiB;
constexpr size_t kMaxUnsyncedBytes = 64 * kMiB;

// The part of `extent` within `batches`. Its span stays, since a scan skips the other records.
Extent clip_extent(Extent extent, memory::BatchRange batches) {
  extent.batches = extent.batches.intersect(batches);
  extent.location.first_index = extent.batches.first;
  return extent;
}

// The parts of the ascending `extents` that cover a prefix of `batches` without a gap.
std::vector<Extent> clip_extents(const std::vector<Extent>& extents, memory::BatchRange batches) {
  std::vector<Extent> clipped;
  for (const Extent& extent : extents) {
    if (!batches.is_empty() && extent.batches.contains(batches.first)) {
      clipped.push_back(clip_extent(extent, batches));
      batches.first = clipped.back().batches.end;
    }
  }
  return clipped;
}

tl::unexpected<Error> make_format_error(std::string_view subject) {
  return make_error(
      ErrorCode::kCorrupt,
      "{} is not in a format up to {}; run the release that wrote the data "
      "directory, or delete the directory so that the mirror copies the history again",
      subject, wire::kCurrentFormat);
}

}  // namespace

storage::StoreOptions MirrorStore::make_store_options(const config::ClusterConfig& config,
                                                      MirrorId id) {
  // Nothing waits for the mirror's disk, so it syncs in the background.
  return {.cluster_id = config.id,
          .node = {kFirstStoreNodeId + id.value},
          .durability = config::Durability::kMemory,
          .assumed_durability = config::Durability::kMemory,
          .segment_bytes = config.tuning.segment_bytes};
}

Result<std::unique_ptr<MirrorStore>> MirrorStore::recover(storage::Store& store,
                                                          size_t cache_bytes) {
  std::unique_ptr<MirrorStore> result(new MirrorStore(store, cache_bytes));
  FENCELINE_RETURN_IF_ERROR(result->load_state());
  return result;
}

uint64_t MirrorStore::get_retained_seek_key() const {
  const std::vector<memory::BatchRange>& gaps = history_.get_gaps();
  return history_.get_intervals()[gaps.empty() ? 0 : history_.find_interval(gaps.back().first)]
      .seek_key;
}

memory::HistorySummary MirrorStore::summarize_history() const {
  const config::LostHistory lost_history(generation_.statement);
  memory::HistorySummary summary{generation_, {}, get_batch_count()};
  for (const Interval& interval : history_.get_intervals()) {
    const config::SurvivingOrigin end{interval.batch_count, interval.seek_key};
    if (summary.ranges.empty()) {
      summary.ranges.push_back({end, end});
      continue;
    }
    config::SurvivingOrigin& previous_end = summary.ranges.back().end;
    const auto gap = history_.find_gap({previous_end.batch_count, end.batch_count});
    if (!gap) {
      previous_end = end;
      continue;
    }
    // Between two checkpoints, only a generation states a slot.
    if (const config::LostRange* lost = lost_history.find_range(gap->first);
        lost != nullptr && lost->begin.batch_count > previous_end.batch_count) {
      previous_end = lost->begin;
    }
    summary.ranges.push_back({end, end});
  }
  return summary;
}

void MirrorStore::read_batches(uint64_t first_batch, size_t max_bytes,
                               memory::RecordReader::ValueCallback callback) {
  FENCELINE_CHECK(first_batch < get_batch_count());
  const auto in_tail = std::ranges::upper_bound(
      tail_, first_batch, {}, [](const Extent& extent) { return extent.batches.end; });
  if (cache_.contains(first_batch)) {
    const learner::RegisterQueue::Run run = cache_.get_run(first_batch);
    callback(memory::ValueRun{run.registers, run.count});
  } else if (const std::optional<Extent> extent = history_.locate_batch(first_batch)) {
    reader_.read_batches(*extent, UINT64_MAX, max_bytes,
                         require_same_generation(std::move(callback)));
  } else if (in_tail != tail_.end() && in_tail->batches.contains(first_batch)) {
    const Extent rest = clip_extent(*in_tail, {first_batch, UINT64_MAX});
    reader_.read_values(rest.location, rest.batches.get_count(), max_bytes,
                        require_same_generation(std::move(callback)));
  } else {
    callback(make_error(ErrorCode::kOutOfRetention, "the mirror does not retain batch {}",
                        first_batch + 1));
  }
}

void MirrorStore::read_checkpoint(const Interval& interval,
                                  memory::RecordReader::CheckpointCallback callback) {
  if (interval.batch_count == 0 && interval.checkpoint_parts.is_empty()) {
    callback(memory::StoredCheckpoint{});
  } else {
    reader_.read_checkpoint(interval.checkpoint_parts,
                            require_same_generation(std::move(callback)));
  }
}

bool MirrorStore::is_backlogged() const {
  return cache_.get_size_from(get_written_count()) > kMaxUnwrittenBytes ||
         store_.get_append_position() - store_.get_durable_position() > kMaxUnsyncedBytes;
}

void MirrorStore::append_batch(ByteView value) { cache_.append_register(value); }

bool MirrorStore::add_checkpoint(const memory::StoredCheckpoint& stored) {
  const memory::Checkpoint& checkpoint = stored.certified.checkpoint;
  FENCELINE_CHECK(checkpoint.batch_count >= history_.get_intervals().back().batch_count);
  write_batches();
  if (get_written_count() < std::min(checkpoint.batch_count, get_batch_count())) {
    return false;
  }
  if (!partial_checkpoint_ || partial_checkpoint_->checkpoint != checkpoint) {
    follow_active_format(stored);
    partial_checkpoint_ = {checkpoint, wire::encode(stored)};
  }
  PartialCheckpoint& partial = *partial_checkpoint_;
  const size_t max_part_bytes = std::min(memory::kMaxRunBytes, store_.get_max_payload_bytes() / 2);
  while (partial.written_bytes < partial.encoded.size()) {
    const ByteView rest = ByteView(partial.encoded).subspan(partial.written_bytes);
    const ByteView part = rest.first(std::min(rest.size(), max_part_bytes));
    const auto position = write_record(memory::CheckpointPartRecord{part});
    if (!position) {
      return false;
    }
    partial.parts.extend_to(*position);
    partial.written_bytes += part.size();
  }
  if (!write_record(memory::TrimRecord{checkpoint, partial.parts})) {
    return false;
  }
  partial_checkpoint_.reset();
  if (checkpoint.batch_count > get_batch_count()) {
    cache_.restart_at(checkpoint.batch_count);
  }
  return true;
}

void MirrorStore::follow_active_format(const memory::StoredCheckpoint& stored) {
  const Result<FormatLevel> format =
      learner::read_active_format(learner::decode_checkpoint_state(stored.state)
                                      .value_or(learner::CheckpointState{})
                                      .listener_state);
  if (!format) {
    exit_with_error(fmt::format("the mirror stops after slot {}: {}",
                                stored.certified.checkpoint.seek_key, format.error().message)
                        .c_str());
  }
  store_.raise_format(*format);
}

bool MirrorStore::enter_generation(const config::SignedGeneration& generation) {
  FENCELINE_CHECK(generation.statement.number > generation_.statement.number);
  if (!write_record(memory::GenerationRecord{{generation}}, storage::AppendPriority::kReserved)) {
    return false;
  }
  partial_checkpoint_.reset();
  cache_.restart_at(get_written_count());
  return true;
}

void MirrorStore::raise_fence(uint32_t membership) {
  FENCELINE_CHECK(membership > fence_);
  fence_ = membership;
  save_snapshot();
  FENCELINE_CHECK(pending_snapshot_.has_value());
  fence_version_ = pending_snapshot_->version;
}

void MirrorStore::raise_archive_watermark(const memory::ArchiveHold& watermark) {
  // The snapshot of the next checkpoint is soon enough for a later watermark of the same archive.
  if (!archive_watermark_ || archive_watermark_->archive_number != watermark.archive_number) {
    archive_watermark_ = watermark;
    saved_history_version_ = UINT64_MAX;
  }
  archive_watermark_ = std::max(*archive_watermark_, watermark);
}

void MirrorStore::set_held_batch(uint64_t batch) {
  held_batch_ = batch;
  history_.set_held_batch(batch);
}

void MirrorStore::apply_retention(const memory::RetentionRule& rule, WallTime now) {
  history_.apply_retention(rule, now, history_.get_intervals().back().timestamp);
}

void MirrorStore::expire_through(uint64_t seek_key) {
  // Later checkpoints with the same key can follow batches without a slot that the rule keeps.
  const std::vector<Interval>& intervals = history_.get_intervals();
  const size_t count = std::min(history_.find_interval_by_key(seek_key - 1) + 1,
                                history_.find_interval_by_key(seek_key));
  if (seek_key > 0 && count > 0) {
    history_.expire_before(intervals[count - 1].batch_count);
  }
}

TimePoint MirrorStore::poll(TimePoint now) {
  write_batches();
  cache_.trim_to_size(std::max(cache_bytes_, cache_.get_size_from(get_written_count())));
  if (!pending_snapshot_ && saved_history_version_ != history_.get_version()) {
    save_snapshot();
  }
  const uint64_t read_count = reader_.get_read_count();
  const TimePoint deadline = store_.poll(now);
  if (pending_snapshot_ && store_.get_durable_metadata_version() >= pending_snapshot_->version) {
    store_.remove_before(std::exchange(pending_snapshot_, std::nullopt)->first_position);
    return now;
  }
  // The store may have room again, and whoever waited for a read continues.
  const uint64_t written_count = get_written_count();
  write_batches();
  return written_count != get_written_count() || read_count != reader_.get_read_count() ? now
                                                                                        : deadline;
}

void MirrorStore::collect_metrics(Metrics& metrics) const {
  store_.collect_metrics(metrics);
  metrics.add_gauge("delivered_batches", get_batch_count());
  metrics.add_gauge("history_bytes", history_.get_disk_bytes());
  metrics.add_gauge("history_checkpoints", history_.get_intervals().size());
  metrics.add_gauge("history_gaps", history_.get_gaps().size());
  metrics.add_gauge("history_generation", generation_.statement.number);
  metrics.add_gauge("retention_slot", get_retained_seek_key());
  metrics.add_gauge("trim_slot", history_.get_intervals().back().seek_key);
  metrics.add_counter("damaged_ranges_total", reader_.get_damage_count());
}

Result<> MirrorStore::load_state() {
  storage::Position snapshot_position = 0;
  if (const ByteView metadata = store_.get_metadata(); !metadata.empty()) {
    auto snapshot = metadata.front() <= wire::kCurrentFormat
                        ? wire::decode<MirrorSnapshot>(metadata.subspan(1), metadata.front())
                        : std::nullopt;
    if (!snapshot || !history_.restore_intervals(std::move(snapshot->intervals))) {
      return make_format_error("the snapshot");
    }
    snapshot_position = snapshot->position;
    accounted_position_ = snapshot->accounted_position;
    generation_ = snapshot->generation;
    tail_ = std::move(snapshot->tail);
    fence_ = snapshot->fence;
  }
  saved_history_version_ = history_.get_version();
  Result<> result;
  FENCELINE_RETURN_IF_ERROR(store_.replay([&](const storage::Record& stored) {
    const std::optional<memory::NodeRecord> record = memory::decode_record(stored.payload);
    if (!record) {
      result = make_format_error(fmt::format("the record at position {}", stored.position));
    } else if (stored.position >= snapshot_position ||
               std::holds_alternative<memory::ControlState>(*record)) {
      apply_record(*record, stored.position);
    } else if (const auto* batch = std::get_if<memory::RegisterRecord>(&*record);
               batch != nullptr && batch->index < get_written_count()) {
      record_last_batch(*batch, stored.position);
    }
  }));
  cache_.restart_at(get_written_count());
  // A later replay would skip damaged records again, and could then apply others than this one.
  save_snapshot();
  return result;
}

uint64_t MirrorStore::get_written_count() const {
  return tail_.empty() ? history_.get_intervals().back().batch_count : tail_.back().batches.end;
}

std::optional<storage::Position> MirrorStore::write_record(const memory::NodeRecord& record,
                                                           storage::AppendPriority priority) {
  record_buffer_.clear();
  memory::append_stored(record_buffer_, store_.get_format(), record);
  if (record_buffer_.size() > store_.get_max_payload_bytes()) {
    exit_with_error(
        fmt::format("a record of {} bytes exceeds the limit of {} bytes that follows from the "
                    "segment_bytes with which the mirror's data directory was created; give this "
                    "host the cluster's tuning, move that directory away, and start the mirror",
                    record_buffer_.size(), store_.get_max_payload_bytes())
            .c_str());
  }
  const std::optional<storage::Position> position = store_.append({record_buffer_}, priority);
  if (position) {
    apply_record(record, *position);
  }
  return position;
}

void MirrorStore::write_batches() {
  const Epoch epoch{generation_.statement.number, 0};
  for (uint64_t batch = get_written_count();
       batch < get_batch_count() &&
       write_record(memory::RegisterRecord{epoch, batch, cache_.get_register(batch)});
       ++batch) {
  }
}

void MirrorStore::apply_record(const memory::NodeRecord& record, storage::Position position) {
  if (const auto* batch = std::get_if<memory::RegisterRecord>(&record)) {
    apply_batch(*batch, position);
  } else if (const auto* trim = std::get_if<memory::TrimRecord>(&record)) {
    apply_checkpoint(*trim, position);
  } else if (const auto* change = std::get_if<memory::GenerationRecord>(&record)) {
    apply_generation(change->generation.current);
  } else if (const auto* control = std::get_if<memory::ControlState>(&record);
             control != nullptr && !control->archive_holds.empty()) {
    archive_watermark_ = control->archive_holds.front();
    watermark_position_ = position;
  }
}

void MirrorStore::apply_batch(const memory::RegisterRecord& record, storage::Position position) {
  // A replay can skip damaged records.
  if (record.epoch.term != generation_.statement.number || record.index != get_written_count()) {
    return;
  }
  if (tail_.empty() || tail_.back().location.epoch != record.epoch ||
      position >= tail_.back().location.span.begin + kMaxTailExtentBytes) {
    tail_.push_back({{record.index, record.index}, {record.epoch, record.index}});
  }
  ++tail_.back().batches.end;
  tail_.back().location.span.extend_to(position);
  record_last_batch(record, position);
}

void MirrorStore::record_last_batch(const memory::RegisterRecord& record,
                                    storage::Position position) {
  if (const auto fingerprint = learner::BatchFingerprint::create(record.index + 1, record.value);
      fingerprint && generation_.statement.number == 0) {
    last_batch_ = fingerprint;
    last_batch_position_ = position;
  }
}

void MirrorStore::apply_checkpoint(const memory::TrimRecord& record, storage::Position position) {
  const memory::BatchRange batches{history_.get_intervals().back().batch_count,
                                   record.checkpoint.batch_count};
  if (batches.end < batches.first) {
    return;
  }
  const bool is_first = get_written_count() == 0;
  history_.add_checkpoint(
      record.checkpoint, record.parts,
      position - std::min(position, std::exchange(accounted_position_, position)));
  std::vector<Extent> merged;
  for (const Extent& extent : clip_extents(tail_, batches)) {
    if (merged.empty() || merged.back().location.epoch != extent.location.epoch) {
      merged.push_back(extent);
    }
    merged.back().batches.end = extent.batches.end;
    merged.back().location.span.end = extent.location.span.end;
    history_.add_seek_hint(extent.batches.first, extent.location.span.begin);
  }
  for (const Extent& extent : merged) {
    history_.add_extent(extent);
  }
  tail_ = clip_extents(tail_, {batches.end, UINT64_MAX});
  if (is_first) {
    history_.remove_before(batches.end);
  }
}

void MirrorStore::apply_generation(const config::SignedGeneration& generation) {
  const uint64_t shared_count =
      generation.statement.get_shared_prefix(generation_.statement.number).batch_count;
  generation_ = generation;
  last_batch_.reset();
  last_batch_position_ = UINT64_MAX;
  std::vector<Interval> intervals = history_.get_intervals();
  if (const size_t kept_count = history_.find_interval(shared_count);
      kept_count < intervals.size()) {
    tail_ = intervals[kept_count].extents;
    intervals.resize(kept_count);
    intervals.resize(std::max<size_t>(kept_count, 1));
  }
  tail_ = clip_extents(tail_, {intervals.back().batch_count, shared_count});
  // The new index has no seek hints into the abandoned records.
  history_ = {};
  history_.set_held_batch(held_batch_);
  FENCELINE_CHECK(history_.restore_intervals(std::move(intervals)));
  saved_history_version_ = UINT64_MAX;
}

template <typename Callback>
Callback MirrorStore::require_same_generation(Callback callback) const {
  return [this, number = generation_.statement.number,
          callback = std::move(callback)](const auto& result) {
    if (number == generation_.statement.number) {
      callback(result);
    } else {
      callback(make_error(ErrorCode::kHistoryChanged, "history generation {} ended during the read",
                          number));
    }
  };
}

void MirrorStore::save_snapshot() {
  // Format 7 has no field for it in the snapshot.
  if (archive_watermark_) {
    write_record(memory::ControlState{.archive_holds = {*archive_watermark_}});
  }
  const MirrorSnapshot snapshot{store_.get_append_position(),
                                accounted_position_,
                                generation_,
                                history_.get_intervals(),
                                tail_,
                                fence_};
  std::vector<memory::RecordSpan> spans = history_.list_spans();
  const storage::Position replay_position =
      std::min({snapshot.position, watermark_position_, last_batch_position_});
  spans.push_back({replay_position, replay_position});
  if (!tail_.empty()) {
    spans.push_back(tail_.front().location.span);
  }
  if (partial_checkpoint_ && !partial_checkpoint_->parts.is_empty()) {
    spans.push_back(partial_checkpoint_->parts);
  }
  // Until retention has removed history, abandoned records stay for the operator.
  const bool has_expired_history = history_.get_origin().batch_count > 0;
  pending_snapshot_ = {
      store_.save_metadata(memory::encode_stored(store_.get_format(), snapshot), replay_position),
      has_expired_history ? std::ranges::min(spans, {}, &memory::RecordSpan::begin).begin : 0};
  saved_history_version_ = history_.get_version();
}

}  // namespace fenceline::mirror
