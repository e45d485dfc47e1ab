#include "storage/store.h"

#include <algorithm>
#include <deque>

#include "base/check.h"
#include "base/error.h"
#include "storage/copy_files.h"
#include "storage/disk_probe.h"
#include "storage/log_reader.h"
#include "storage/log_scanner.h"
#include "storage/log_writer.h"
#include "storage/partial_page.h"
#include "storage/record_search.h"
#include "storage/recovery.h"
#include "storage/segment_allocator.h"
#include "storage/space_reserve.h"

namespace fenceline::storage {
namespace {

constexpr size_t kMaxFormerMarkCount = 16;

void replace_mark_identifier(Manifest& manifest, uint64_t identifier) {
  if (const uint64_t previous = std::exchange(manifest.mark_identifier, identifier);
      previous != 0) {
    std::vector<uint64_t>& former = manifest.former_mark_identifiers;
    former.insert(former.begin(), previous);
    former.resize(std::min(former.size(), kMaxFormerMarkCount));
  }
}

class SegmentStore final : public Store {
 public:
  SegmentStore(Disk& disk, const StoreOptions& options, const RecoveredStore& recovered)
      : disk_(disk),
        mark_(recovered.mark),
        manifest_(disk, recovered.manifest,
                  [this](MetadataVersion version) { complete_manifest_update(version); }),
        remover_(disk),
        allocator_(disk, manifest_, remover_, recovered.files,
                   [this](uint64_t segment) { writer_.get_prewriter().skip_segment(segment); }),
        writer_(disk, mark_, recovered.manifest.layout, options, recovered.log_end),
        reader_(disk, manifest_),
        copy_files_(disk, remover_, recovered.manifest, recovered.files),
        probe_(disk),
        reserve_(disk, recovered.manifest.layout, recovered.files, options.should_reserve_space,
                 recovered.log_end),
        options_(options),
        has_found_damage_(recovered.has_found_damage),
        has_erased_torn_write_(recovered.has_erased_torn_write),
        restored_bytes_(recovered.restored_bytes) {}

  ~SegmentStore() override { disk_.cancel_requests(); }

  DiskCondition get_condition() const override { return manifest_.get_durable().condition; }
  bool has_found_damage() const override { return has_found_damage_; }
  bool may_lack_commits() const override {
    return manifest_.get_durable().may_lack_commits.value_or(true);
  }
  uint64_t get_segment_bytes() const override {
    return manifest_.get_durable().layout.segment_bytes;
  }

  ByteView get_metadata() const override {
    const Metadata* pending = find_pending_metadata();
    return pending != nullptr ? pending->bytes : manifest_.get_latest().metadata;
  }

  std::vector<MetadataPage> get_metadata_pages() const override {
    const Metadata* pending = find_pending_metadata();
    return pending != nullptr ? pending->pages : manifest_.get_latest().list_pages();
  }

  Result<> replay(const std::function<void(const Record&)>& visit) override {
    const Manifest& manifest = manifest_.get_durable();
    // Under an offline reader, a running node can have extended the log since the recovery.
    const auto visit_recovered = [&](const Record& record) {
      if (record.position < get_append_position()) {
        visit(record);
      }
    };
    const Result<Position> end = LogScanner(disk_, manifest, options_.should_skip_unreadable_data)
                                     .scan_records(manifest.replay_position, visit_recovered);
    FENCELINE_RETURN_IF_ERROR(end);
    if (*end < get_durable_position()) {
      return make_error(ErrorCode::kCorrupt,
                        "the log was damaged at position {} during startup; start the node again",
                        *end);
    }
    return {};
  }

  MetadataVersion renew_mark(uint64_t identifier) override {
    // 0 stands for no mark.
    add_pending_update().mark_identifier = std::max<uint64_t>(identifier, 1);
    return latest_version_;
  }

  MetadataVersion record_clean_stop() override {
    add_pending_update().is_clean_stop = true;
    return latest_version_;
  }

  TimePoint poll(TimePoint now) override {
    poll_time_ = now;
    disk_.run_callbacks();
    const TimePoint writer_deadline =
        writer_.poll(now, manifest_.get_durable().get_allocated_end());
    apply_pending_updates();
    reserve_.poll(now, is_write_refused(), probe_.get_space(), get_append_position());
    const bool is_disk_full = get_fault() == DiskFault::kFull;
    const TimePoint allocator_deadline = allocator_.poll(now, get_append_position(), is_disk_full,
                                                         /*may_allocate=*/!reserve_.is_released());
    const TimePoint manifest_deadline = manifest_.poll(now, writer_.get_readable_position());
    reader_.poll(writer_.get_readable_position());
    probe_.poll(now);
    return std::min({writer_deadline, allocator_deadline, manifest_deadline,
                     reader_.poll_probe(now), copy_files_.poll(now),
                     remover_.poll(now, get_append_position(), is_disk_full)});
  }

  std::optional<Position> append(std::initializer_list<ByteView> parts,
                                 AppendPriority priority) override {
    return writer_.append(
        parts, priority,
        std::min(manifest_.get_durable().get_allocated_end(), reserve_.get_append_limit()));
  }

  void request_commit() override { writer_.request_commit(); }
  size_t get_max_payload_bytes() const override { return writer_.get_max_payload_bytes(); }
  Position get_append_position() const override { return writer_.get_append_position(); }
  Position get_committed_position() const override { return writer_.get_committed_position(); }
  Position get_durable_position() const override { return writer_.get_durable_position(); }

  void read(Position begin, Position end, size_t max_bytes, ReadCallback callback) override {
    if (begin < kFirstCopyPosition) {
      end = std::min(end, get_append_position());
      writer_.request_sync(end);
    }
    reader_.enqueue_read({begin, end, max_bytes, std::move(callback)});
    reader_.poll(writer_.get_readable_position());
  }

  void check_replayed_records(std::function<void(Result<>)> callback) override {
    reader_.check_replayed_records(0, get_durable_position(), std::move(callback));
    reader_.poll(writer_.get_readable_position());
  }

  void find_next_record(Position position, Position end, PositionCallback callback) override {
    search_next_record(disk_, manifest_.get_durable().layout, {position, end}, std::move(callback));
  }

  void remove_before(Position position) override { allocator_.remove_before(position); }

  void write_copy_file(const std::vector<Bytes>& payloads, CopyCallback callback) override {
    copy_files_.write_file(payloads, std::move(callback));
  }

  RecordSpan get_unwritten_copy_span() const override {
    return {get_copy_file_span(copy_files_.get_next_number()).begin, UINT64_MAX};
  }

  void remove_copy_files(std::vector<RecordSpan> retained_spans) override {
    copy_files_.remove_files(std::move(retained_spans));
  }

  FormatLevel get_format() const override { return manifest_.get_latest().format; }

  void raise_format(FormatLevel format) override {
    if (const FormatLevel supported = std::min(format, wire::kCurrentFormat);
        supported > get_format()) {
      manifest_.edit_latest().format = supported;
    }
  }

  MetadataVersion save_paged_metadata(Bytes metadata, std::vector<MetadataPage> pages,
                                      Position replay_position) override {
    FENCELINE_CHECK(replay_position <= get_append_position());
    PendingUpdate& update = add_pending_update();
    update.metadata = {std::move(metadata), std::move(pages)};
    update.replay_position = std::max(update.replay_position, replay_position);
    return latest_version_;
  }

  MetadataVersion get_durable_metadata_version() const override { return durable_version_; }

  const std::optional<Error>& get_error() const override {
    for (const RetryState* state : get_retry_states()) {
      if (state->get_error()) {
        return state->get_error();
      }
    }
    return writer_.get_retry_state().get_error();
  }

  DiskFault get_fault() const override {
    DiskFault fault = DiskFault::kNone;
    for (const RetryState* state : get_retry_states()) {
      if (state->is_hung(poll_time_)) {
        fault = std::max(fault, DiskFault::kHung);
      } else if (const std::optional<Error>& error = state->get_error()) {
        fault = std::max(
            fault, error->code == ErrorCode::kNoSpace ? DiskFault::kFull : DiskFault::kFailed);
      }
    }
    return fault;
  }

  void collect_metrics(Metrics& metrics) const override {
    const Manifest& manifest = manifest_.get_durable();
    const uint64_t segment_count =
        manifest.end_segment - manifest.first_segment + allocator_.get_spare_count();
    metrics.add_gauge("disk_bytes", segment_count * manifest.layout.get_segment_file_bytes() +
                                        remover_.get_queued_bytes() +
                                        kManifestCopyCount * manifest.get_reserved_bytes() +
                                        kPartialPageSlotCount * kPageBytes +
                                        copy_files_.get_disk_bytes() + reserve_.get_disk_bytes());
    metrics.add_gauge("disk_capacity_bytes", probe_.get_space().capacity_bytes);
    metrics.add_gauge("disk_available_bytes", probe_.get_space().available_bytes);
    metrics.add_gauge("disk_full", get_fault() == DiskFault::kFull);
    metrics.add_gauge("disk_hung", get_fault() == DiskFault::kHung);
    metrics.add_gauge("disk_failed", get_fault() == DiskFault::kFailed);
    uint64_t failure_count = 0;
    for (const RetryState* state : get_retry_states()) {
      failure_count += state->get_failure_count();
    }
    metrics.add_counter("storage_failed_writes_total", failure_count);
    metrics.add_counter("storage_torn_writes_total", has_erased_torn_write_ ? 1 : 0);
    metrics.add_counter("storage_restored_bytes_total", restored_bytes_);
    metrics.add_gauge("store_format", manifest.format);
    metrics.add_counter("storage_manifest_bytes_total", manifest_.get_written_bytes());
    allocator_.collect_metrics(metrics);
    writer_.collect_metrics(metrics);
    reader_.collect_metrics(metrics);
  }

 private:
  struct Metadata {
    Bytes bytes;
    std::vector<MetadataPage> pages;
  };
  // Calls of save_metadata and renew_mark that wait until the log is durable up to `log_position`.
  struct PendingUpdate {
    MetadataVersion version = 0;
    Position log_position = 0;
    std::optional<Metadata> metadata;
    Position replay_position = 0;
    std::optional<uint64_t> mark_identifier;
    bool is_clean_stop = false;
  };

  // Further calls merge into the last update. The first keeps its position, so it cannot starve.
  static constexpr size_t kMaxPendingUpdateCount = 2;

  std::array<const RetryState*, 8> get_retry_states() const {
    return {&writer_.get_retry_state(),
            &manifest_.get_retry_state(),
            &allocator_.get_retry_state(),
            &probe_.get_retry_state(),
            &writer_.get_prewriter().get_retry_state(),
            &copy_files_.get_retry_state(),
            &reader_.get_retry_state(),
            &reserve_.get_retry_state()};
  }

  bool is_write_refused() const {
    const auto lacks_space = [](const RetryState& state) {
      const std::optional<Error>& error = state.get_error();
      return error && error->code == ErrorCode::kNoSpace;
    };
    return lacks_space(writer_.get_retry_state()) || lacks_space(manifest_.get_retry_state());
  }

  const Metadata* find_pending_metadata() const {
    for (auto update = pending_updates_.rbegin(); update != pending_updates_.rend(); ++update) {
      if (const std::optional<Metadata>& metadata = update->metadata) {
        return &*metadata;
      }
    }
    return nullptr;
  }

  PendingUpdate& add_pending_update() {
    if (pending_updates_.size() < kMaxPendingUpdateCount) {
      pending_updates_.push_back({});
    }
    PendingUpdate& update = pending_updates_.back();
    update.version = ++latest_version_;
    update.log_position = get_append_position();
    writer_.request_sync(update.log_position);
    return update;
  }

  void apply_pending_updates() {
    while (!pending_updates_.empty() &&
           pending_updates_.front().log_position <= writer_.get_readable_position()) {
      PendingUpdate& update = pending_updates_.front();
      Manifest& manifest = manifest_.edit_latest(update.version);
      if (update.metadata) {
        manifest.metadata = std::move(update.metadata->bytes);
        manifest.replace_pages(std::move(update.metadata->pages));
        manifest.next_copy_number = copy_files_.get_next_number();
        manifest.replay_position = std::max(manifest.replay_position, update.replay_position);
        std::erase_if(manifest.gaps, [&](const LogGap& gap) {
          return gap.end <=
                 (gap.is_padding() ? manifest.get_first_position() : manifest.replay_position);
        });
      }
      if (update.mark_identifier && manifest.condition != DiskCondition::kCurrent) {
        mark_.set_next_identifier(*update.mark_identifier);
        replace_mark_identifier(manifest, *update.mark_identifier);
        manifest.condition = DiskCondition::kCurrent;
        manifest.may_lack_commits = options_.durability == config::Durability::kMemory;
      }
      if (update.is_clean_stop && manifest.condition == DiskCondition::kCurrent) {
        manifest.may_lack_commits = false;
      }
      pending_updates_.pop_front();
    }
  }

  void complete_manifest_update(MetadataVersion version) {
    const Manifest& manifest = manifest_.get_durable();
    if (mark_.is_active()) {
      mark_.record_manifest(manifest.sequence);
    } else if (manifest.condition == DiskCondition::kCurrent) {
      mark_.activate(manifest.mark_identifier, manifest.sequence, get_durable_position());
    }
    durable_version_ = version;
  }

  Disk& disk_;
  HighWaterMark mark_;
  ManifestWriter manifest_;
  FileRemover remover_;
  SegmentAllocator allocator_;
  LogWriter writer_;
  LogReader reader_;
  CopyFiles copy_files_;
  DiskProbe probe_;
  SpaceReserve reserve_;
  StoreOptions options_;
  TimePoint poll_time_;
  std::deque<PendingUpdate> pending_updates_;
  MetadataVersion latest_version_ = 0;
  MetadataVersion durable_version_ = 0;
  bool has_found_damage_;
  bool has_erased_torn_write_;
  uint64_t restored_bytes_;
};

}  // namespace

std::string_view to_string(DiskCondition condition) {
  constexpr std::array kNames = {"current", "formatted", "mark_missing", "old", "damaged", "empty"};
  return kNames.at(static_cast<size_t>(condition));
}

StoreOptions make_store_options(const config::ClusterConfig& config, MemoryNodeId id) {
  return {.cluster_id = config.id,
          .node = id,
          .key_version = config.memory_nodes[id.value].key_version,
          .durability = config.durability,
          .assumed_durability = config.durability,
          .segment_bytes = config.tuning.segment_bytes};
}

Result<std::unique_ptr<Store>> open_store(Disk& disk, const StoreOptions& options) {
  Result<RecoveredStore> recovered = recover_store(disk, options);
  if (!recovered && recovered.error().code == ErrorCode::kNoSpace && options.should_reserve_space) {
    FENCELINE_RETURN_IF_ERROR(disk.execute({DiskOperation::kRemove, kReserveFileName}));
    recovered = recover_store(disk, options);
  }
  FENCELINE_RETURN_IF_ERROR(recovered);
  return std::make_unique<SegmentStore>(disk, options, *recovered);
}

}  // namespace fenceline::storage
