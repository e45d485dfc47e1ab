#include "memory/node_state.h"

#include "base/error.h"
#include "base/overloaded.h"
#include "migration/node_records.h"

namespace fenceline::memory {
namespace {

using storage::AppendPriority;

// An upper bound on what a record adds to the value that it carries.
constexpr size_t kRecordOverheadBytes = 32;
// A chunk's capacity is up to twice its contents, and trims lag by up to one interval.
constexpr size_t kPooledIntervals = 4;

tl::unexpected<Error> make_format_error(std::string_view subject) {
  return make_error(
      ErrorCode::kCorrupt,
      "{} is not in state format version 1 to {}; run the release that wrote the data "
      "directory, or delete the directory so that the node rejoins from its peers",
      subject, wire::kCurrentFormat);
}

std::optional<NodeSnapshot> load_snapshot(const storage::Store& store) {
  std::optional<NodeSnapshot> snapshot = decode_snapshot(store.get_metadata());
  const std::optional<std::vector<Interval>> older_intervals =
      decode_index_pages(store.get_metadata_pages(), store.get_metadata().front());
  if (!snapshot || !older_intervals) {
    return std::nullopt;
  }
  snapshot->intervals.insert(snapshot->intervals.begin(), older_intervals->begin(),
                             older_intervals->end());
  return snapshot;
}

// A log of the snapshot, whose registers replay reloads.
struct ReloadedLog {
  RecordSpan span;
  LogRegion* log;
};

void reload_register(const std::vector<ReloadedLog>& logs, const RegisterRecord& record,
                     storage::Position position) {
  for (const auto& [span, log] : logs) {
    if (span.contains(position) && log->get_epoch() == record.epoch &&
        log->get_length() == record.index) {
      log->append_register(record.value, {}, position);
    }
  }
}

}  // namespace

NodeState::NodeState(const config::ClusterConfig& config, storage::Store& store)
    : store_(store),
      pool_(kPooledIntervals * config.tuning.checkpoint_interval_bytes),
      regions_(config, pool_),
      resolver_(history_, pool_),
      peer_trim_points_(config.get_memory_node_count()) {}

Result<std::unique_ptr<NodeState>> NodeState::recover(const config::ClusterConfig& config,
                                                      storage::Store& store) {
  std::unique_ptr<NodeState> state(new NodeState(config, store));
  FENCELINE_RETURN_IF_ERROR(state->load_state());
  FENCELINE_RETURN_IF_ERROR(
      config::validate_membership(config, state->generation_.current.statement));
  return state;
}

Result<> NodeState::load_state() {
  std::optional<NodeSnapshot> snapshot(std::in_place);
  if (!store_.get_metadata().empty()) {
    snapshot = load_snapshot(store_);
    if (snapshot) {
      migration::complete_snapshot(store_, *snapshot);
    }
    if (!snapshot || !history_.restore_intervals(std::move(snapshot->intervals),
                                                 std::move(snapshot->annotations))) {
      return make_format_error("the snapshot");
    }
  }
  history_.set_generation(snapshot->generation.current.statement);
  saved_history_version_ = history_.get_version();
  accounted_position_ = snapshot->accounted_position;
  control_ = snapshot->control;
  generation_ = snapshot->generation;
  checkpoint_ = snapshot->checkpoint;
  snapshot->peer_trim_points.resize(peer_trim_points_.size());
  peer_trim_points_ = snapshot->peer_trim_points;
  for (const DecidedRange& range : snapshot->resolver.unresolved_ranges) {
    resolver_.add_unresolved_range(range);
  }
  FENCELINE_RETURN_IF_ERROR(replay_records(*snapshot));
  regions_.publish_all();
  unpublished_controls_.clear();
  published_control_ = control_;
  return {};
}

Result<> NodeState::replay_records(const NodeSnapshot& snapshot) {
  std::vector<ReloadedLog> logs;
  logs.reserve(snapshot.epochs.size() + snapshot.resolver.retired_logs.size());
  for (const EpochSnapshot& epoch : snapshot.epochs) {
    logs.push_back({epoch.log.span, &regions_.restore_epoch(epoch)});
  }
  for (const LogSnapshot& log : snapshot.resolver.retired_logs) {
    logs.push_back({log.span, &resolver_.restore_log(log)});
  }
  // A recovery from damage skips part of the log, or all of it. No interval may count those bytes,
  // or retention by size would remove history that fits its limit.
  storage::Position replayed_end = snapshot.position;
  const auto exclude_skipped_bytes = [&](storage::Position next_position) {
    if (next_position > replayed_end + storage::kPageBytes + storage::kMinTrailerBytes) {
      accounted_position_ += next_position - replayed_end;
    }
  };
  Result<> result;
  FENCELINE_RETURN_IF_ERROR(store_.replay([&](const storage::Record& stored) {
    exclude_skipped_bytes(stored.position);
    replayed_end = std::max(replayed_end, stored.get_end());
    const std::optional<NodeRecord> record = decode_record(stored.payload);
    if (!record) {
      result = make_format_error(fmt::format("the record at position {}", stored.position));
    } else if (stored.position >= snapshot.position) {
      apply_record(*record, stored.position, {});
    } else if (const auto* value = std::get_if<RegisterRecord>(&*record)) {
      reload_register(logs, *value, stored.position);
    } else if (const auto* decided = std::get_if<DecidedPrefixRecord>(&*record)) {
      // The record follows the registers that it covers, so the snapshot need not repeat it.
      regions_.apply_decided_prefix(decided->prefix);
    }
  }));
  exclude_skipped_bytes(store_.get_append_position());
  return result;
}

bool NodeState::write_register(const RegisterRecord& record, wire::CausalPath path) {
  return write_record(record, AppendPriority::kNormal, path).has_value();
}

bool NodeState::write_echo(const EchoRecord& record, wire::CausalPath path) {
  // No commit waits for the echoes of a fast epoch. Their own syncs would double an idle node's
  // work.
  const AppendPriority priority =
      record.prefix.epoch.is_fast() ? AppendPriority::kDeferred : AppendPriority::kNormal;
  return write_record(record, priority, path).has_value();
}

void NodeState::record_decided_length(ReplicaId replica, const EchoRequest& echo) {
  const std::optional<LogPrefix> decided =
      regions_.record_reported_length(replica, echo.prefix, echo.decided_length);
  // Nothing waits for the record, so it shares the sync of the next echo or register. If the disk
  // is full, learners still get the length.
  if (decided && !write_record(DecidedPrefixRecord{*decided}, AppendPriority::kDeferred)) {
    regions_.apply_decided_prefix(*decided);
  }
}

bool NodeState::write_control(const ControlState& control) {
  return write_record(control, AppendPriority::kReserved).has_value();
}

bool NodeState::write_settings(const ControlState& control) {
  if (write_control(control)) {
    return true;
  }
  if (!is_disk_full_) {
    return false;
  }
  control_ = control;
  save_snapshot();
  unpublished_controls_.push_back({0, control, pending_snapshot_->version});
  return true;
}

bool NodeState::install_checkpoint(const Checkpoint& checkpoint, ByteView encoded,
                                   RecordSpan parts) {
  FENCELINE_CHECK(get_trim_point().is_before(checkpoint.prefix));
  if (resolver_.is_full()) {
    return false;
  }
  if (checkpoint.prefix.epoch > control_.epoch) {
    ControlState control = control_;
    control.enter_epoch(checkpoint.prefix.epoch);
    if (!write_control(control)) {
      return false;
    }
  }
  return write_checkpoint_parts(encoded, AppendPriority::kCheckpoint, parts) &&
         write_record(TrimRecord{checkpoint, parts}, AppendPriority::kReserved);
}

bool NodeState::extend_checkpoint(ByteView encoded, RecordSpan& parts) {
  return !resolver_.is_full() &&
         write_checkpoint_parts(encoded, AppendPriority::kCheckpoint, parts);
}

bool NodeState::write_generation(const GenerationState& generation, const ControlState& control) {
  return write_record(GenerationRecord{generation, control}, AppendPriority::kReserved).has_value();
}

bool NodeState::install_generation(const GenerationState& generation, const ControlState& control,
                                   const StoredCheckpoint& stored, const Extent& extent) {
  RecordSpan parts;
  return write_checkpoint_parts(wire::encode(stored), AppendPriority::kReserved, parts) &&
         write_record(GenerationRecord{generation, control,
                                       TrimRecord{stored.certified.checkpoint, parts}, extent},
                      AppendPriority::kReserved);
}

void NodeState::add_mirrored_checkpoint(const StoredCheckpoint& stored,
                                        std::function<void()> callback) {
  const Bytes encoded = wire::encode(stored);
  std::vector<Bytes> payloads;
  for (size_t offset = 0; offset < encoded.size(); offset += kMaxRunBytes) {
    const size_t size = std::min(kMaxRunBytes, encoded.size() - offset);
    payloads.push_back(encode_stored<NodeRecord>(
        store_.get_format(), CheckpointPartRecord{ByteView(encoded).subspan(offset, size)}));
  }
  store_.write_copy_file(payloads, [this, checkpoint = stored.certified.checkpoint,
                                    callback = std::move(callback)](const storage::CopyFile& file) {
    const bool is_replacement = std::ranges::binary_search(
        history_.get_annotations().suspect_checkpoints, checkpoint.batch_count);
    history_.add_checkpoint(checkpoint, file.span, is_replacement ? 0 : file.disk_bytes);
    resolver_.resolve_checkpoint(checkpoint);
    callback();
  });
}

void NodeState::write_mirrored_batches(uint64_t first_batch, PackedRegisters batches,
                                       std::function<void(PinnedCopyFile)> callback) {
  std::vector<Bytes> payloads;
  for (const ByteView batch : batches) {
    payloads.push_back(encode_stored<NodeRecord>(
        store_.get_format(), MirrorRecord{first_batch + payloads.size(), batch}));
  }
  store_.write_copy_file(payloads,
                         [this, callback = std::move(callback)](const storage::CopyFile& file) {
                           const auto pinned = std::make_shared<const storage::CopyFile>(file);
                           pinned_files_.push_back(pinned);
                           callback(pinned);
                         });
}

bool NodeState::append_mirrored_batch(ByteView batch, Extent& extent) {
  const std::optional<storage::Position> position =
      write_record(MirrorRecord{extent.batches.end, batch}, AppendPriority::kNormal);
  if (!position) {
    return false;
  }
  ++extent.batches.end;
  extent.location.span.extend_to(*position);
  return true;
}

void NodeState::add_mirrored_extent(const Extent& extent) {
  if (!extent.batches.is_empty()) {
    history_.replace_extent(extent, account_bytes(extent.location.span.end));
  }
}

void NodeState::record_peer_trim_point(MemoryNodeId peer, const LogPrefix& trim_point) {
  if (get_peer_trim_point(peer).is_before(trim_point)) {
    peer_trim_points_[peer.value] = trim_point;
  }
}

void NodeState::override_control(const ControlState& control) {
  control_ = control;
  published_control_ = control;
}

void NodeState::renew_mark(uint64_t identifier) { mark_version_ = store_.renew_mark(identifier); }

TimePoint NodeState::poll(TimePoint now) {
  store_.raise_format(control_.active_format);
  if (!pending_snapshot_ && saved_history_version_ != history_.get_version()) {
    save_snapshot();
  }
  TimePoint deadline = store_.poll(now);
  update_disk_full(is_disk_full_);
  const storage::MetadataVersion durable_version = store_.get_durable_metadata_version();
  if (durable_version >= mark_version_) {
    publish_committed();
  }
  if (pending_snapshot_ && durable_version >= pending_snapshot_->version) {
    retained_spans_ = std::move(pending_snapshot_->retained_spans);
    pending_snapshot_.reset();
    // With the whole history indexed, any other copy file is from an interrupted or replaced copy.
    if (is_history_saved() && history_.is_complete() && !control_.is_waiting &&
        !control_.restart_epoch && history_.get_lost_history().get_ranges().empty()) {
      store_.remove_copy_files(retained_spans_);
    }
    deadline = now;
  }
  if (!retained_spans_.empty() && may_remove_files()) {
    store_.remove_before(std::ranges::min(retained_spans_, {}, &RecordSpan::begin).begin);
    store_.remove_copy_files(std::exchange(retained_spans_, {}));
    deadline = now;
  }
  return deadline;
}

size_t NodeState::get_max_value_bytes() const {
  return std::min(kMaxRegisterBytes, store_.get_max_payload_bytes() - kRecordOverheadBytes);
}

std::optional<storage::Position> NodeState::write_record(const NodeRecord& record,
                                                         AppendPriority priority,
                                                         wire::CausalPath path) {
  record_buffer_.clear();
  append_stored(record_buffer_, store_.get_format(), record);
  if (record_buffer_.size() > store_.get_max_payload_bytes()) {
    return std::nullopt;
  }
  const std::optional<storage::Position> position = store_.append({record_buffer_}, priority);
  if (position) {
    apply_record(record, *position, path);
  } else {
    update_disk_full(true);
  }
  return position;
}

void NodeState::apply_record(const NodeRecord& record, storage::Position position,
                             wire::CausalPath path) {
  const Overloaded apply{
      [&](const RegisterRecord& value) { regions_.apply_register(value, path, position); },
      [&](const EchoRecord& echo) { regions_.apply_echo(echo, path, position); },
      [&](const DecidedPrefixRecord& decided) { regions_.apply_decided_prefix(decided.prefix); },
      [&](const ControlState& control) {
        control_ = control;
        unpublished_controls_.push_back({position, control});
        regions_.evict_sealed_logs(control.epoch);
      },
      [&](const TrimRecord& trim) { apply_trim(trim, position); },
      [&](const GenerationRecord& generation) { apply_generation(generation, position); },
      // These take effect only when the history index refers to them.
      [](const CheckpointPartRecord& /*part*/) {}, [](const MirrorRecord& /*batch*/) {}};
  std::visit(apply, record);
}

void NodeState::apply_generation(const GenerationRecord& record, storage::Position position) {
  generation_ = record.generation;
  history_.set_generation(generation_.current.statement);
  apply_record(record.control, position, {});
  if (record.trim) {
    apply_trim(*record.trim, position);
    add_mirrored_extent(record.extent);
  }
}

void NodeState::apply_trim(const TrimRecord& record, storage::Position position) {
  const Checkpoint& checkpoint = checkpoint_.emplace(record.checkpoint);
  history_.add_checkpoint(checkpoint, record.parts, account_bytes(position));
  // Logs of an earlier generation can hold batches that were decided and then abandoned.
  const std::vector<DecidedRange> witnessed_ranges =
      regions_.list_witnessed_ranges(generation_.current.statement.first_term);
  std::vector<LogRegion> removed_logs = regions_.remove_superseded_logs(checkpoint.prefix);
  resolver_.resolve_trim(checkpoint, regions_.find_log(checkpoint.prefix.epoch),
                         std::move(removed_logs));
  // Across a gap the checkpoint proves nothing about a shorter log, which can become the only copy
  // of its batches. A sealed node gets its batches from the operator.
  if (!control_.is_sealed()) {
    resolver_.resolve_witnessed_ranges(witnessed_ranges);
  }
  regions_.trim_to(checkpoint);
}

bool NodeState::write_checkpoint_parts(ByteView encoded, AppendPriority priority,
                                       RecordSpan& parts) {
  FENCELINE_CHECK(can_extend_checkpoint(parts));
  for (ByteView rest = encoded; !rest.empty();) {
    const ByteView part = rest.first(std::min({rest.size(), kMaxRunBytes, get_max_value_bytes()}));
    const std::optional<storage::Position> position =
        write_record(CheckpointPartRecord{part}, priority);
    if (!position) {
      return false;
    }
    parts.extend_to(*position);
    last_checkpoint_parts_ = parts;
    rest = rest.subspan(part.size());
  }
  return true;
}

uint64_t NodeState::account_bytes(storage::Position position) {
  const storage::Position previous = accounted_position_;
  accounted_position_ = std::max(previous, position);
  return accounted_position_ - previous;
}

// The store also refuses appends briefly while it creates a segment, and reports kNoSpace while its
// last segment still has room. Only both together mean that the disk is full.
void NodeState::update_disk_full(bool has_refused_append) {
  const std::optional<Error>& error = store_.get_error();
  const bool is_full = has_refused_append && error && error->code == ErrorCode::kNoSpace;
  disk_full_version_ += std::exchange(is_disk_full_, is_full) != is_full ? 1 : 0;
}

void NodeState::publish_committed() {
  const storage::Position committed = store_.get_committed_position();
  regions_.publish_writes(committed);
  while (!unpublished_controls_.empty() && unpublished_controls_.front().position < committed &&
         unpublished_controls_.front().snapshot_version <= store_.get_durable_metadata_version()) {
    published_control_ = std::move(unpublished_controls_.front().control);
    unpublished_controls_.pop_front();
    ++published_control_version_;
  }
}

void NodeState::save_snapshot() {
  const NodeSnapshot snapshot{.position = store_.get_append_position(),
                              .accounted_position = accounted_position_,
                              .control = control_,
                              .checkpoint = checkpoint_,
                              .epochs = regions_.make_snapshot(),
                              .intervals = index_pages_.update_pages(history_, store_.get_format()),
                              .resolver = resolver_.make_snapshot(),
                              .generation = generation_,
                              .annotations = history_.get_annotations(),
                              .peer_trim_points = peer_trim_points_};
  storage::Position replay_position = snapshot.position;
  const auto include_log = [&](const LogSnapshot& log) {
    if (!log.span.is_empty()) {
      replay_position = std::min(replay_position, log.span.begin);
    }
  };
  for (const EpochSnapshot& epoch : snapshot.epochs) {
    include_log(epoch.log);
  }
  for (const LogSnapshot& log : snapshot.resolver.retired_logs) {
    include_log(log);
  }
  std::vector<RecordSpan> spans = index_pages_.list_spans();
  std::ranges::copy(list_record_spans(snapshot.intervals), std::back_inserter(spans));
  spans.push_back({replay_position, snapshot.position});
  spans.push_back(store_.get_unwritten_copy_span());
  std::erase_if(pinned_files_, [](const auto& file) { return file.expired(); });
  for (const auto& file : pinned_files_) {
    spans.push_back(file.lock()->span);
  }
  pending_snapshot_ = {store_.save_paged_metadata(encode_stored(store_.get_format(), snapshot),
                                                  index_pages_.list_pages(), replay_position),
                       std::move(spans)};
  saved_history_version_ = history_.get_version();
}

// Only retention deletes segments. Without a rule, even a segment that is damaged stays. With one,
// the files of a lost index must not keep a rejoined node from mirroring.
bool NodeState::may_remove_files() const {
  return history_.get_origin().batch_count > 0 ||
         (control_.retention != RetentionRule{} && !control_.is_waiting &&
          store_.get_fault() == storage::DiskFault::kFull);
}

}  // namespace fenceline::memory
