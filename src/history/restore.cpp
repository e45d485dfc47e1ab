#include "history/restore.h"

#include "config/cluster_directory.h"
#include "history/checkpoint_builder.h"
#include "history/node_address.h"
#include "history/requested_end.h"
#include "history/restored_keys.h"
#include "history/signature_check.h"
#include "history/state_replay.h"
#include "history/store_writer.h"
#include "migration/store_backup.h"
#include "node/data_volume.h"
#include "storage/manifest.h"
#include "storage/posix_store.h"

namespace fenceline::history {
namespace {

using archive::ArchiveReader;
using archive::CheckpointName;

// The store is built in this subdirectory of the data directory, and its files then move up.
constexpr std::string_view kStagingDirectory = "partial-restore";

// Replays up to the end that the options select.
class EndFinder final : public HistoryVisitor {
 public:
  EndFinder(const config::ClusterConfig& config, const RestoreOptions& options)
      : options_(options), replay_(config) {}

  Result<> on_start(const LoadedCheckpoint& loaded) override {
    // The first checkpoint precedes the slot, so this one follows a lost range.
    if (options_.to_slot && *options_.to_slot < loaded.get_next_slot()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--to-slot is {}, but the history lacks slots {} to {}; name another slot",
                        *options_.to_slot, summary.last_slot + 1, loaded.get_next_slot() - 1);
    }
    return replay_.restore_checkpoint(loaded).map([&] { record_position(); });
  }
  Result<> on_batch(ByteView batch) override {
    replay_.apply_batch(batch);
    record_position();
    return replay_.get_state().validate_format();
  }
  Result<> on_checkpoint(const LoadedCheckpoint& /*loaded*/) override { return {}; }
  bool is_done() const override { return is_done_; }

  archive::Position position;
  RestoreSummary summary;

 private:
  void record_position() {
    const session::StateMachine& state = replay_.get_state();
    if (options_.until_time && state.get_timestamp() > *options_.until_time) {
      is_done_ = true;
      return;
    }
    position = {replay_.get_batch_count(), replay_.get_history_digest()};
    summary.previous_slot = std::exchange(summary.last_slot, state.get_last_slot());
    summary.last_time = state.get_timestamp();
    is_done_ = options_.to_slot && summary.last_slot >= *options_.to_slot;
  }

  const RestoreOptions& options_;
  StateReplay replay_;
  bool is_done_ = false;
};

struct RestorePlan {
  CheckpointName start;
  // The last one up to `end`.
  CheckpointName last_checkpoint;
  archive::Position end;
  memory::GenerationState generation;
  bool is_origin_expired = false;
  // What follows `last_checkpoint`.
  std::vector<archive::UntrimmedLog> logs;
  memory::ControlState control;
  RestoreSummary summary;

  // The mark identifier of the restored store. A node replaces it when it starts.
  [[nodiscard]] uint64_t compute_identifier() const {
    const crypto::Digest digest =
        crypto::compute_digest(wire::encode(start, end, generation, logs, control));
    return *wire::decode<uint64_t>(ByteView(digest).first(sizeof(uint64_t))) | 1U;
  }
};

// A lifecycle rule can have expired the object of a generation, whose statement `log` also holds.
Result<OpenArchive> open_input(const ArchiveOptions& options, const config::ClusterConfig& config,
                               const OperatorLog& log) {
  const auto statement = log.generations.find(options.generation.value_or(0));
  const auto numbers = archive::open_object_store(options.location).and_then([](const auto& store) {
    return archive::list_generations(*store);
  });
  FENCELINE_RETURN_IF_ERROR(numbers);
  if (statement == log.generations.end() ||
      std::ranges::binary_search(*numbers, statement->first)) {
    return open_archive(options, config);
  }
  FENCELINE_RETURN_IF_ERROR(config::validate_membership(config, statement->second));
  return open_archive_history(
      options.location,
      {config.id, {statement->second, log.generation_signatures.at(statement->first)}});
}

// The earliest generation of the archive whose history includes `batch_count` batches of this one.
Result<config::SignedGeneration> select_generation(ArchiveReader& reader,
                                                   const config::ClusterConfig& config,
                                                   uint64_t batch_count) {
  const config::SignedGeneration& latest = reader.get_generation().generation;
  const Result<std::vector<uint64_t>> numbers = archive::list_generations(reader.get_store());
  FENCELINE_RETURN_IF_ERROR(numbers);
  for (const uint64_t number : *numbers) {
    if (number < latest.statement.number &&
        latest.statement.get_shared_prefix(number).batch_count >= batch_count) {
      const auto earlier = archive::read_signed_generation(reader.get_store(), config, number);
      // A later generation describes the same batches.
      if (earlier || earlier.error().code != ErrorCode::kCorrupt) {
        return earlier.map(&archive::GenerationObject::generation);
      }
    }
  }
  return latest;
}

// A log must follow a checkpoint, which the empty history lacks. This one precedes every epoch.
LoadedCheckpoint ensure_opening(const config::ClusterConfig& config, LoadedCheckpoint loaded) {
  return loaded.certified.checkpoint.prefix.length > 0
             ? std::move(loaded)
             : CheckpointBuilder(config).make_checkpoint(Epoch{});
}

// The decided batches after `checkpoint`, as the rest of the log in which that checkpoint lies.
Result<archive::UntrimmedLog> read_decided_log(ArchiveReader& reader,
                                               const memory::Checkpoint& checkpoint,
                                               uint64_t end_batch) {
  archive::UntrimmedLog log{checkpoint.prefix, checkpoint.prefix.length};
  for (auto position = archive::Position::create(checkpoint); position.batch_count < end_batch;) {
    const Result<ByteView> batch = reader.read_batch(position);
    FENCELINE_RETURN_IF_ERROR(batch);
    memory::append_register(log.registers, *batch);
    ++log.prefix.length;
    log.prefix.digest = crypto::extend_digest(log.prefix.digest, *batch);
  }
  log.decided = log.prefix;
  return log;
}

Result<archive::UntrimmedLogsObject> read_logs(ArchiveReader& reader,
                                               const config::ClusterConfig& config,
                                               const RestorePlan& plan, bool is_whole) {
  const archive::GenerationObject& generation = reader.get_generation();
  // A mirror can have continued a backup as its archive.
  if (is_whole && generation.backup &&
      generation.backup->decided_batch_count == reader.get_batch_count() &&
      !generation.backup->last_checkpoint.is_before(plan.last_checkpoint)) {
    Bytes buffer;
    return archive::read_object<archive::UntrimmedLogsObject>(
        reader.get_store(),
        archive::get_untrimmed_logs_name(generation.generation.statement.number), buffer);
  }
  Result<archive::CheckpointObject> last = reader.read_checkpoint(plan.last_checkpoint);
  FENCELINE_RETURN_IF_ERROR(last);
  const memory::Checkpoint checkpoint =
      ensure_opening(config, {last->certified}).certified.checkpoint;
  Result<archive::UntrimmedLog> log = read_decided_log(reader, checkpoint, plan.end.batch_count);
  FENCELINE_RETURN_IF_ERROR(log);
  return archive::UntrimmedLogsObject{
      checkpoint.prefix.epoch, std::move(last->node_changes), {std::move(*log)}};
}

Result<RestorePlan> plan_restore(ArchiveReader& reader, const config::ClusterConfig& config,
                                 const OperatorLog& log, const RestoreOptions& options) {
  const std::string location = reader.get_store().get_location();
  const Result<CheckpointName> start = find_archive_start(reader, options.from_slot);
  FENCELINE_RETURN_IF_ERROR(start);
  const auto base = reader.find_last_checkpoint([&](const CheckpointName& name) {
    return name.last_slot < options.to_slot.value_or(UINT64_MAX) &&
           name.timestamp <= options.until_time.value_or(WallTime::max());
  });
  FENCELINE_RETURN_IF_ERROR(base);
  if (!*base || (*base)->is_before(*start)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the history to restore from {} starts at slot {}, after the requested end",
                      location, start->last_slot + 1);
  }
  EndFinder finder(config, options);
  FENCELINE_RETURN_IF_ERROR(walk_archive(reader, config, **base, reader.get_batch_count(), finder));
  if (options.to_slot && !finder.is_done()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--to-slot is {}, but the last decided slot in {} is {}", *options.to_slot,
                      location, finder.summary.last_slot);
  }
  const auto last = reader.find_last_checkpoint(
      [&](const CheckpointName& name) { return name.batch_count <= finder.position.batch_count; });
  FENCELINE_RETURN_IF_ERROR(last);
  const auto generation = select_generation(reader, config, finder.position.batch_count);
  FENCELINE_RETURN_IF_ERROR(generation);
  const std::optional<archive::BackupManifest>& backup = reader.get_generation().backup;
  const bool is_whole = !options.to_slot && !options.until_time;
  RestorePlan plan{
      .start = *start,
      .last_checkpoint = last->value_or(**base),
      .end = finder.position,
      .generation = {*generation, generation->statement.number,
                     is_whole ? kNoRequestedEnd : finder.position.batch_count},
      .is_origin_expired = backup && backup->is_origin_expired && options.from_slot == 0,
      .summary = finder.summary};
  plan.summary.first_slot = start->last_slot + 1;
  auto logs = read_logs(reader, config, plan, is_whole);
  FENCELINE_RETURN_IF_ERROR(logs);
  plan.logs = std::move(logs->logs);
  plan.control = {.epoch = std::max(logs->epoch, plan.last_checkpoint.epoch),
                  .is_waiting = false,
                  .met_nodes = (1U << config.get_memory_node_count()) - 1,
                  .node_changes = std::move(logs->node_changes)};
  const Result<RestoredKeys> keys = read_restored_keys(reader, config, log);
  FENCELINE_RETURN_IF_ERROR(keys);
  keys->apply_to_control(plan.control);
  plan.summary.key_status = keys->read_status;
  FENCELINE_RETURN_IF_ERROR(check_node_addresses(config, plan.control.node_changes));
  return plan;
}

class HistoryCopier final : public HistoryVisitor {
 public:
  HistoryCopier(const config::ClusterConfig& config, RestorePlan& plan, StoreWriter& writer,
                SignatureCheck& signatures)
      : config_(config), plan_(plan), writer_(writer), signatures_(signatures) {}

  Result<> on_start(const LoadedCheckpoint& loaded) override {
    signatures_.add_checkpoint(loaded.certified);
    if (std::exchange(has_origin_, true)) {
      plan_.summary.slots_after_gaps.push_back(loaded.get_next_slot());
      return writer_.skip_to_checkpoint(loaded);
    }
    const bool is_log_base = plan_.last_checkpoint.batch_count == 0 && !plan_.logs.empty() &&
                             plan_.logs[0].first_index > 0;
    return writer_.write_origin(is_log_base ? ensure_opening(config_, loaded) : loaded,
                                plan_.is_origin_expired);
  }
  Result<> on_batch(ByteView batch) override { return writer_.write_batch(batch); }
  Result<> on_checkpoint(const LoadedCheckpoint& loaded) override {
    signatures_.add_checkpoint(loaded.certified);
    return writer_.write_checkpoint(loaded);
  }

 private:
  const config::ClusterConfig& config_;
  RestorePlan& plan_;
  StoreWriter& writer_;
  SignatureCheck& signatures_;
  bool has_origin_ = false;
};

// What the steps that change the data directory share.
struct RestoreContext {
  const RestoreOptions& options;
  const config::ClusterConfig& config;
  const OperatorLog& log;
  ArchiveReader& reader;
};

Result<> write_store(const RestoreContext& context, RestorePlan& plan,
                     const std::filesystem::path& directory) {
  Result<StoreWriter> writer =
      StoreWriter::create(context.config, plan.generation.get_number(), directory);
  FENCELINE_RETURN_IF_ERROR(writer);
  SignatureCheck signatures(context.reader, context.config, context.log);
  signatures.add_node_changes(plan.control.node_changes);
  HistoryCopier copier(context.config, plan, *writer, signatures);
  FENCELINE_RETURN_IF_ERROR(walk_archive(context.reader, context.config, plan.start,
                                         plan.last_checkpoint.batch_count, copier));
  if (const Result<> checked = signatures.check_signatures();
      !checked && !context.options.can_skip_signatures) {
    return make_error(checked.error().code,
                      "{}. To restore it regardless, pass --skip-signature-check",
                      checked.error().message);
  }
  for (const archive::UntrimmedLog& log : plan.logs) {
    FENCELINE_RETURN_IF_ERROR(
        writer->write_log(log.prefix, log.first_index, {log.registers}, log.decided));
  }
  return writer->finish_store(plan.control, plan.generation, plan.compute_identifier());
}

// Moves the finished store from `staging_directory` into its parent, which `disk` has locked. It
// opens as kDamaged, because it lacks whatever was committed later.
Result<> move_store(const std::filesystem::path& staging_directory, storage::Disk& disk,
                    MemoryNodeId id) {
  const auto staging = storage::PosixDisk::open(staging_directory, /*runtime_directory=*/{});
  FENCELINE_RETURN_IF_ERROR(staging);
  Result<storage::FileSizes> files = (*staging)->list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  const auto loaded = storage::load_manifest(**staging, *files);
  FENCELINE_RETURN_IF_ERROR(loaded);
  storage::Manifest manifest = loaded->value().manifest;
  manifest.node = id;
  manifest.condition = storage::DiskCondition::kDamaged;
  files->erase(storage::get_manifest_file_name(0));
  files->erase(storage::get_manifest_file_name(1));
  for (const auto& [file_name, size] : *files) {
    const std::filesystem::path destination = staging_directory.parent_path() / file_name;
    if (::rename((staging_directory / file_name).c_str(), destination.c_str()) != 0) {
      return make_system_error("create " + destination.string());
    }
  }
  FENCELINE_RETURN_IF_ERROR(disk.execute({storage::DiskOperation::kSync, "."}));
  return storage::store_manifest(disk, {}, {manifest});
}

Result<> fill_data_directory(const RestoreContext& context, RestorePlan& plan) {
  const RestoreOptions& options = context.options;
  const config::ClusterConfig& config = context.config;
  const auto disk = storage::open_node_disk(
      config::find_server_directory(options.cluster_directory, config.site), config, options.id);
  FENCELINE_RETURN_IF_ERROR(disk);
  const Result<storage::FileSizes> files = (*disk)->list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  const auto loaded = storage::load_manifest(**disk, *files);
  FENCELINE_RETURN_IF_ERROR(loaded);
  const std::filesystem::path directory = config::get_data_directory(
      config::find_server_directory(options.cluster_directory, config.site), options.id);
  const std::filesystem::path staging_directory = directory / kStagingDirectory;
  std::error_code ignored;
  if (*loaded && (*loaded)->manifest.node == options.id &&
      (*loaded)->manifest.mark_identifier == plan.compute_identifier()) {
    std::filesystem::remove_all(staging_directory, ignored);
    return storage::store_manifest(**disk, *files, **loaded);
  }
  const bool is_interrupted =
      std::filesystem::exists(staging_directory, ignored) && !migration::is_store_backup(directory);
  if (!files->empty() && !is_interrupted) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory of memory-{} is not empty; move it away first",
                      options.id.value);
  }
  for (const auto& [file_name, size] : *files) {
    FENCELINE_RETURN_IF_ERROR((*disk)->execute({storage::DiskOperation::kRemove, file_name}));
  }
  Result<> written = write_store(context, plan, staging_directory);
  if (written) {
    FENCELINE_RETURN_IF_ERROR(move_store(staging_directory, **disk, options.id));
  }
  std::filesystem::remove_all(staging_directory, ignored);
  return written;
}

}  // namespace

Result<std::optional<RestoreSummary>> restore_history(const RestoreOptions& options) {
  const Result<config::ClusterConfig> config = config::load_config(options.cluster_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  FENCELINE_RETURN_IF_ERROR(config->validate_node(to_principal(options.id)));
  const std::filesystem::path server_directory =
      config::find_server_directory(options.cluster_directory, config->site);
  FENCELINE_RETURN_IF_ERROR(node::check_data_volume(server_directory, options.id));
  if (migration::is_store_backup(options.input.location)) {
    if (options.from_slot > 0 || options.to_slot || options.until_time ||
        options.input.generation) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is a backup of a release before 0.4.0, which is restored only whole; "
                        "restore it, and then take a new backup with --offline",
                        options.input.location);
    }
    FENCELINE_RETURN_IF_ERROR(migration::restore_store_backup(
        options.input.location, server_directory, *config, options.id));
    return std::nullopt;
  }
  const Result<OperatorLog> log = load_operator_log(options.cluster_directory, *config);
  FENCELINE_RETURN_IF_ERROR(log);
  Result<OpenArchive> input = open_input(options.input, *config, *log);
  FENCELINE_RETURN_IF_ERROR(input);
  Result<RestorePlan> plan = plan_restore(input->reader, *config, *log, options);
  FENCELINE_RETURN_IF_ERROR(plan);
  FENCELINE_RETURN_IF_ERROR(fill_data_directory({options, *config, *log, input->reader}, *plan));
  return plan->summary;
}

}  // namespace fenceline::history
