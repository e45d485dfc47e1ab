#include "history/backup.h"

#include "base/error.h"
#include "config/cluster_directory.h"
#include "history/backup_writer.h"
#include "history/checkpoints.h"
#include "storage/overlay_disk.h"
#include "storage/posix_store.h"
#include "storage/store_copy.h"

namespace fenceline::history {
namespace {

constexpr auto kByBatchCount = memory::CheckpointSelector::kBatchCountAtMost;
// Each pass copies what the cluster trimmed during the previous one.
constexpr int kMaxPassCount = 100;

// What an attempt copies.
struct BackupRange {
  uint64_t from_slot = 1;
  size_t skipped_checkpoint_count = 0;
  // The end of the history in the first snapshot of the first attempt.
  std::optional<uint64_t> required_batch_count;
  bool is_complete = false;
};

struct CopiedLog {
  memory::LogPrefix prefix;
  uint64_t first_index = 0;
  memory::LogPrefix decided;
  Bytes registers;
};

Result<std::deque<uint64_t>> list_checkpoints_from(ClusterSnapshot& snapshot,
                                                   uint64_t first_batch_count) {
  return list_checkpoints(snapshot, first_batch_count, snapshot.get_newest_checkpoint().batch_count,
                          consensus::NodeSet().set());
}

Result<> copy_trimmed_history(ClusterSnapshot& snapshot, const std::deque<uint64_t>& batch_counts,
                              uint64_t required_batch_count, BackupWriter& writer) {
  for (const uint64_t batch_count : batch_counts) {
    const memory::Checkpoint previous = writer.get_checkpoint();
    if (previous.batch_count > required_batch_count) {
      break;
    }
    const Result<LoadedCheckpoint> next = snapshot.read_checkpoint(kByBatchCount, batch_count);
    FENCELINE_RETURN_IF_ERROR(next);
    // The nodes may have merged the listed checkpoint away.
    if (previous.prefix.is_before(next->certified.checkpoint.prefix)) {
      FENCELINE_RETURN_IF_ERROR(
          snapshot.visit_batches(previous.batch_count, next->certified.checkpoint.batch_count,
                                 [&](ByteView batch) { return writer.write_batch(batch); }));
      FENCELINE_RETURN_IF_ERROR(writer.write_checkpoint(*next));
    }
  }
  return {};
}

// Empty unless the opening of `log` is decided. The cluster can still drop what follows the result.
memory::LogPrefix find_decided_prefix(const ClusterSnapshot& snapshot,
                                      const ClusterSnapshot::UntrimmedLog& log) {
  const uint64_t batch_count = snapshot.get_decided_batch_count();
  if (batch_count < log.opening.get_base_batch_count()) {
    return {};
  }
  const broadcast::RegionCopy& copy = find_log(snapshot.get_views(), log.prefix)->copy;
  return copy.get_prefix(std::min(log.prefix.length, log.opening.get_length(batch_count)));
}

// The nodes' windows bound the result.
Result<std::vector<CopiedLog>> read_untrimmed_logs(ClusterSnapshot& snapshot,
                                                   const memory::LogPrefix& trim_point) {
  if (trim_point.is_before(snapshot.get_newest_checkpoint().prefix)) {
    return make_error(ErrorCode::kUnavailable, "no node can serve the newest checkpoint");
  }
  std::vector<CopiedLog> logs;
  for (const ClusterSnapshot::UntrimmedLog& log : snapshot.get_untrimmed_logs()) {
    if (!trim_point.is_before(log.prefix)) {
      continue;
    }
    logs.push_back({log.prefix, log.prefix.epoch == trim_point.epoch ? trim_point.length : 0,
                    find_decided_prefix(snapshot, log)});
    const auto copy_register = [&](ByteView value) {
      memory::append_register(logs.back().registers, value);
      return Result<>();
    };
    FENCELINE_RETURN_IF_ERROR(
        snapshot.visit_registers(log.prefix, logs.back().first_index, copy_register));
  }
  return logs;
}

memory::ControlState make_control(const ClusterSnapshot& snapshot, Epoch checkpoint_epoch) {
  memory::ControlState control{.epoch = checkpoint_epoch, .is_waiting = false};
  control.met_nodes = (1U << snapshot.get_views().size()) - 1;
  for (const consensus::NodeView& view : snapshot.get_views()) {
    control.enter_epoch(view.get_table().epoch);
    if (view.get_changes().size() > control.node_changes.size()) {
      control.node_changes = view.get_changes();
    }
  }
  return control;
}

Result<BackupSummary> write_backup(const SourceOptions& options, BackupRange& range,
                                   const std::filesystem::path& directory) {
  Result<ClusterSnapshot> snapshot = ClusterSnapshot::take(options);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  if (!range.required_batch_count) {
    range.required_batch_count = snapshot->get_preserved_batch_count();
    range.is_complete = snapshot->is_complete();
  }
  const uint64_t required_batch_count = *range.required_batch_count;
  const uint64_t from_slot = range.from_slot;
  Result<BackupWriter> writer = BackupWriter::create(snapshot->get_config(), directory);
  FENCELINE_RETURN_IF_ERROR(writer);
  const config::SurvivingOrigin surviving_origin =
      snapshot->get_generation().statement.surviving_origin;
  // A subscriber that starts at `from_slot` needs a checkpoint before the preceding slot.
  Result<LoadedCheckpoint> origin =
      from_slot < surviving_origin.last_slot + 2
          ? snapshot->read_checkpoint(kByBatchCount, surviving_origin.batch_count)
          : snapshot->read_checkpoint(memory::CheckpointSelector::kSeekKeyAtMost, from_slot - 2);
  FENCELINE_RETURN_IF_ERROR(origin);
  auto batch_counts = list_checkpoints_from(*snapshot, origin->certified.checkpoint.batch_count);
  FENCELINE_RETURN_IF_ERROR(batch_counts);
  if (const size_t skipped_count = range.skipped_checkpoint_count; skipped_count > 0) {
    origin = snapshot->read_checkpoint(
        kByBatchCount, (*batch_counts)[std::min(skipped_count, batch_counts->size() - 1)]);
    FENCELINE_RETURN_IF_ERROR(origin);
  }
  FENCELINE_RETURN_IF_ERROR(writer->write_origin(*origin));

  uint64_t batch_count = 0;
  Result<std::vector<CopiedLog>> logs;
  for (int pass_count = 1;; ++pass_count) {
    FENCELINE_RETURN_IF_ERROR(
        copy_trimmed_history(*snapshot, *batch_counts, required_batch_count, *writer));
    batch_count = writer->get_checkpoint().batch_count;
    // Under load, trims could overtake the newest log in every pass.
    if (batch_count > required_batch_count) {
      logs = std::vector<CopiedLog>();
      break;
    }
    batch_count = snapshot->get_preserved_batch_count();
    logs = read_untrimmed_logs(*snapshot, writer->get_checkpoint().prefix);
    if (logs || logs.error().code != ErrorCode::kNotFound || pass_count == kMaxPassCount) {
      break;
    }
    snapshot = ClusterSnapshot::take(options);
    FENCELINE_RETURN_IF_ERROR(snapshot);
    batch_counts = list_checkpoints_from(*snapshot, writer->get_checkpoint().batch_count);
    FENCELINE_RETURN_IF_ERROR(batch_counts);
  }
  FENCELINE_RETURN_IF_ERROR(logs);
  for (const CopiedLog& log : *logs) {
    FENCELINE_RETURN_IF_ERROR(
        writer->write_log(log.prefix, log.first_index, {log.registers}, log.decided));
  }
  FENCELINE_RETURN_IF_ERROR(writer->finish_backup(
      make_control(*snapshot, writer->get_checkpoint().prefix.epoch), snapshot->get_generation()));
  const memory::Checkpoint& start = origin->certified.checkpoint;
  return BackupSummary{start.seek_key + 1, batch_count,
                       range.is_complete && snapshot->is_complete()};
}

Result<> rename_durably(const std::filesystem::path& source,
                        const std::filesystem::path& destination) {
  if (::rename(source.c_str(), destination.c_str()) != 0) {
    return make_system_error("create " + destination.string());
  }
  const auto parent = storage::PosixDirectory::open_read_only(destination.parent_path());
  FENCELINE_RETURN_IF_ERROR(parent);
  FENCELINE_RETURN_IF_ERROR(parent->execute({storage::DiskOperation::kSync, "."}));
  return {};
}

Result<BackupSummary> attempt_backup(const SourceOptions& options, BackupRange& range,
                                     const std::filesystem::path& destination) {
  std::string partial_directory = destination.string() + ".partial-XXXXXX";
  if (::mkdtemp(partial_directory.data()) == nullptr) {
    return make_system_error("create a directory in " + destination.parent_path().string());
  }
  Result<BackupSummary> summary =
      write_backup(options, range, partial_directory).and_then([&](const BackupSummary& written) {
        return rename_durably(partial_directory, destination).map([&] { return written; });
      });
  std::error_code ignored;
  std::filesystem::remove_all(partial_directory, ignored);
  return summary;
}

}  // namespace

Result<BackupSummary> create_backup(const SourceOptions& options, uint64_t from_slot,
                                    const std::filesystem::path& output_directory) {
  std::error_code ignored;
  // Without a trailing separator.
  const std::filesystem::path destination =
      (std::filesystem::absolute(output_directory, ignored) / "").parent_path();
  if (std::filesystem::exists(destination, ignored)) {
    return make_error(ErrorCode::kInvalidArgument, "{} exists; name a new output directory",
                      destination.string());
  }
  const auto is_overtaken = [](const Result<BackupSummary>& result) {
    return !result && result.error().code == ErrorCode::kOutOfRetention;
  };
  // Retention removes the oldest history while it is copied. Each attempt starts further on and has
  // the same end, so one succeeds however slow the copy is.
  BackupRange range{.from_slot = from_slot};
  Result<BackupSummary> summary = attempt_backup(options, range, destination);
  while (is_overtaken(summary) && from_slot <= 1) {
    range.skipped_checkpoint_count = 2 * range.skipped_checkpoint_count + 1;
    summary = attempt_backup(options, range, destination);
  }
  if (is_overtaken(summary)) {
    summary.error().message += " during the backup; pass a later --from, or raise the retention";
  }
  return summary;
}

Result<> restore_backup(const std::filesystem::path& backup_directory,
                        const std::filesystem::path& cluster_directory, MemoryNodeId id) {
  const Result<config::ClusterConfig> config = config::load_config(cluster_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  FENCELINE_RETURN_IF_ERROR(config->validate_node(to_principal(id)));
  const auto source = storage::OverlayDisk::open(backup_directory, backup_directory);
  FENCELINE_RETURN_IF_ERROR(source);
  const auto destination = storage::open_node_disk(cluster_directory, *config, id);
  FENCELINE_RETURN_IF_ERROR(destination);
  return storage::copy_store(**source, **destination, storage::make_store_options(*config, id));
}

}  // namespace fenceline::history
