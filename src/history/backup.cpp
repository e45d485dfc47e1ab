#include "history/backup.h"

#include "base/error.h"
#include "config/cluster_directory.h"
#include "history/backup_writer.h"
#include "history/cluster_snapshot.h"
#include "storage/overlay_disk.h"
#include "storage/posix_store.h"
#include "storage/store_copy.h"

namespace fenceline::history {
namespace {

constexpr auto kByBatchCount = memory::CheckpointSelector::kBatchCountAtMost;
// Each pass copies what the cluster trimmed during the previous one.
constexpr int kMaxPassCount = 100;

struct CopiedLog {
  memory::LogPrefix prefix;
  uint64_t first_index = 0;
  Bytes registers;
};

// The batch counts of the checkpoints after `start`, ascending. Nodes can only seek backwards.
Result<std::deque<uint64_t>> list_checkpoints(ClusterSnapshot& snapshot,
                                              const memory::Checkpoint& start) {
  std::deque<uint64_t> batch_counts;
  for (memory::Checkpoint checkpoint = snapshot.get_newest_checkpoint();
       start.prefix.is_before(checkpoint.prefix);) {
    batch_counts.push_front(checkpoint.batch_count);
    if (checkpoint.batch_count == start.batch_count) {
      break;
    }
    const auto previous = snapshot.read_checkpoint(kByBatchCount, checkpoint.batch_count - 1);
    FENCELINE_RETURN_IF_ERROR(previous);
    checkpoint = previous->certified.checkpoint;
    if (checkpoint.batch_count >= batch_counts.front()) {
      return make_error(ErrorCode::kOutOfRetention, "the retention rule removed batch {}",
                        start.batch_count);
    }
  }
  return batch_counts;
}

Result<> copy_trimmed_history(ClusterSnapshot& snapshot, BackupWriter& writer) {
  const auto batch_counts = list_checkpoints(snapshot, writer.get_checkpoint());
  FENCELINE_RETURN_IF_ERROR(batch_counts);
  for (const uint64_t batch_count : *batch_counts) {
    const Result<LoadedCheckpoint> next = snapshot.read_checkpoint(kByBatchCount, batch_count);
    FENCELINE_RETURN_IF_ERROR(next);
    const memory::Checkpoint previous = writer.get_checkpoint();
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
    logs.push_back({log.prefix, log.prefix.epoch == trim_point.epoch ? trim_point.length : 0});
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

Result<BackupSummary> write_backup(const SourceOptions& options, uint64_t from_slot,
                                   const std::filesystem::path& directory) {
  Result<ClusterSnapshot> snapshot = ClusterSnapshot::take(options);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  Result<BackupWriter> writer = BackupWriter::create(snapshot->get_config(), directory);
  FENCELINE_RETURN_IF_ERROR(writer);
  // A subscriber that starts at `from_slot` needs a checkpoint before the preceding slot.
  const Result<LoadedCheckpoint> origin =
      from_slot < 2
          ? snapshot->read_checkpoint(kByBatchCount, 0)
          : snapshot->read_checkpoint(memory::CheckpointSelector::kSeekKeyAtMost, from_slot - 2);
  FENCELINE_RETURN_IF_ERROR(origin);
  FENCELINE_RETURN_IF_ERROR(writer->write_origin(*origin));

  Result<std::vector<CopiedLog>> logs;
  for (int pass_count = 1;; ++pass_count) {
    FENCELINE_RETURN_IF_ERROR(copy_trimmed_history(*snapshot, *writer));
    logs = read_untrimmed_logs(*snapshot, writer->get_checkpoint().prefix);
    if (logs || logs.error().code != ErrorCode::kNotFound || pass_count == kMaxPassCount) {
      break;
    }
    snapshot = ClusterSnapshot::take(options);
    FENCELINE_RETURN_IF_ERROR(snapshot);
  }
  FENCELINE_RETURN_IF_ERROR(logs);
  for (const CopiedLog& log : *logs) {
    FENCELINE_RETURN_IF_ERROR(writer->write_log(log.prefix, log.first_index, {log.registers}));
  }
  FENCELINE_RETURN_IF_ERROR(
      writer->finish_backup(make_control(*snapshot, writer->get_checkpoint().prefix.epoch)));
  const memory::Checkpoint& start = origin->certified.checkpoint;
  return BackupSummary{start.seek_key + 1, snapshot->get_preserved_batch_count(),
                       snapshot->is_complete()};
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
  std::string partial_directory = destination.string() + ".partial-XXXXXX";
  if (::mkdtemp(partial_directory.data()) == nullptr) {
    return make_system_error("create a directory in " + destination.parent_path().string());
  }
  Result<BackupSummary> summary =
      write_backup(options, from_slot, partial_directory)
          .and_then([&](const BackupSummary& written) {
            return rename_durably(partial_directory, destination).map([&] { return written; });
          });
  std::filesystem::remove_all(partial_directory, ignored);
  if (!summary && summary.error().code == ErrorCode::kOutOfRetention) {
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
