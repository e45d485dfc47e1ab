#include "history/backup.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "archive/directory_store.h"
#include "base/error.h"
#include "history/backup_writer.h"
#include "history/history_start.h"
#include "history/state_replay.h"
#include "storage/posix_directory.h"

namespace fenceline::history {
namespace {

using memory::CheckpointSelector;

// Where no node holds retention off (memory/history/retention_holds.h), a copy that is twice as
// fast as the log stays ahead of it in half of its attempts.
constexpr int kMaxAttemptCount = 50;
// Consecutive snapshots from which no batch could be copied.
constexpr int kMaxStalledPassCount = 3;

// The first checkpoint after `batch_count` batches, or else the snapshot's newest.
Result<LoadedCheckpoint> read_next_checkpoint(ClusterSnapshot& snapshot, uint64_t batch_count) {
  const uint64_t last_batch_count = snapshot.get_newest_checkpoint().batch_count;
  Result<LoadedCheckpoint> next =
      snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtLeast, batch_count + 1);
  return next && next->get_batch_count() < last_batch_count
             ? std::move(next)
             : snapshot.read_checkpoint(CheckpointSelector::kBatchCountAtMost, last_batch_count);
}

Result<> copy_trimmed_history(ClusterSnapshot& snapshot, uint64_t required_batch_count,
                              BackupWriter& writer) {
  const config::LostHistory lost_history(snapshot.get_generation().statement);
  while (writer.get_checkpoint().batch_count <= required_batch_count &&
         writer.get_checkpoint().prefix.is_before(snapshot.get_newest_checkpoint().prefix)) {
    const Result<LoadedCheckpoint> next = read_next_checkpoint(snapshot, writer.get_batch_count());
    FENCELINE_RETURN_IF_ERROR(next);
    if (!writer.get_checkpoint().prefix.is_before(next->certified.checkpoint.prefix)) {
      return make_error(ErrorCode::kUnavailable, "no node can serve the newest checkpoint");
    }
    Result<> copied =
        snapshot.visit_batches(writer.get_batch_count(), next->get_batch_count(),
                               [&](ByteView batch) { return writer.write_batch(batch); });
    if (const config::LostRange* lost = lost_history.find_accepted_gap(writer.get_batch_count());
        !copied && !writer.has_failed() && lost != nullptr) {
      FENCELINE_RETURN_IF_ERROR(
          read_range_end(snapshot, *lost).and_then([&](const LoadedCheckpoint& end) {
            return writer.skip_to_checkpoint(end);
          }));
      continue;
    }
    if (!copied && !writer.has_failed() && copied.error().code != ErrorCode::kOutOfRetention) {
      copied.error().message += fmt::format(
          "; repair the nodes, or pass --from {} to omit the earlier slots", next->get_next_slot());
    }
    FENCELINE_RETURN_IF_ERROR(copied);
    FENCELINE_RETURN_IF_ERROR(writer.write_checkpoint(*next));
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
Result<std::vector<archive::UntrimmedLog>> read_untrimmed_logs(
    ClusterSnapshot& snapshot, const memory::LogPrefix& trim_point) {
  std::vector<archive::UntrimmedLog> logs;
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

std::vector<memory::NodeChange> list_node_changes(const ClusterSnapshot& snapshot) {
  return std::ranges::max_element(
             snapshot.get_views(), {},
             [](const learner::NodeView& view) { return view.get_changes().size(); })
      ->get_changes();
}

Epoch find_highest_epoch(const ClusterSnapshot& snapshot) {
  Epoch epoch;
  for (const learner::NodeView& view : snapshot.get_views()) {
    epoch = std::max(epoch, view.get_table().epoch);
  }
  return epoch;
}

// Copies the history after the writer's last batch, and returns the batch count of the backup.
Result<uint64_t> complete_backup(ClusterSnapshot& snapshot, uint64_t required_batch_count,
                                 BackupWriter& writer) {
  FENCELINE_RETURN_IF_ERROR(copy_trimmed_history(snapshot, required_batch_count, writer));
  const memory::Checkpoint checkpoint = writer.get_checkpoint();
  uint64_t batch_count = checkpoint.batch_count;
  std::vector<archive::UntrimmedLog> logs;
  // Under load, trims could overtake the newest log in every pass.
  if (batch_count <= required_batch_count) {
    batch_count = std::max(batch_count, snapshot.get_preserved_batch_count());
    auto untrimmed_logs = read_untrimmed_logs(snapshot, checkpoint.prefix);
    FENCELINE_RETURN_IF_ERROR(untrimmed_logs);
    logs = std::move(*untrimmed_logs);
    // Only a restore reads the logs, so their decided batches are also written as segments.
    FENCELINE_RETURN_IF_ERROR(snapshot.visit_batches(
        writer.get_batch_count(), std::min(batch_count, snapshot.get_decided_batch_count()),
        [&](ByteView batch) { return writer.write_batch(batch); }));
  }
  FENCELINE_RETURN_IF_ERROR(writer.finish_backup(
      {find_highest_epoch(snapshot), list_node_changes(snapshot), std::move(logs)}));
  return batch_count;
}

tl::unexpected<Error> make_incomplete_error(const ClusterSnapshot& snapshot) {
  std::string failures;
  for (size_t node = 0; node < snapshot.get_sources().size(); ++node) {
    const Result<NodeSource>& source = snapshot.get_sources()[node];
    if (!source) {
      failures += fmt::format("\n  memory-{}: {}", node, source.error().message);
    } else if (source->may_lack_writes || source->may_be_outdated ||
               !snapshot.get_views()[node].is_active()) {
      failures += fmt::format("\n  memory-{}: its store may lack writes, or be an old copy", node);
    }
  }
  return make_error(
      ErrorCode::kUnavailable,
      "no backup was written, because too few intact memory nodes were read, so it could lack "
      "acknowledged orders. Start more nodes, copy their current data directories here and pass "
      "--offline, or accept such a backup with --allow-incomplete{}",
      failures);
}

// Fails if a running node shows that the data directories of `offline` are old copies. An offline
// backup needs neither a key nor a running node; without them, this sets `comparison_error`.
Result<> check_copies_current(const ClusterSnapshot& offline, const SourceOptions& options,
                              std::optional<Error>& comparison_error) {
  auto sources = open_running_sources(offline.get_config(), options);
  if (!sources || std::ranges::none_of(*sources, &Result<NodeSource>::has_value)) {
    comparison_error =
        sources ? Error{ErrorCode::kUnavailable, "no memory node answers"} : sources.error();
    return {};
  }
  const auto running = ClusterSnapshot::create(offline.get_config(), std::move(*sources));
  FENCELINE_RETURN_IF_ERROR(running);
  const uint64_t generation = running->get_generation().statement.number;
  const uint64_t copied_generation = offline.get_generation().statement.number;
  if (std::tuple(generation, running->get_decided_batch_count()) <=
      std::tuple(copied_generation, offline.get_preserved_batch_count())) {
    return {};
  }
  return make_error(
      ErrorCode::kUnavailable,
      "no backup was written, because the data directories here are old copies: they "
      "hold {} batches of generation {}, and the running memory nodes {} of generation "
      "{}. Omit --offline, or accept such a backup with --allow-incomplete",
      offline.get_preserved_batch_count(), copied_generation, running->get_decided_batch_count(),
      generation);
}

Result<BackupSummary> add_history_end(ClusterSnapshot& snapshot, const BackupWriter& writer,
                                      BackupSummary summary) {
  StateReplay replay(snapshot.get_config());
  FENCELINE_RETURN_IF_ERROR(
      snapshot
          .read_checkpoint(CheckpointSelector::kBatchCountAtMost,
                           writer.get_checkpoint().batch_count)
          .and_then([&](const LoadedCheckpoint& last) { return replay.restore_checkpoint(last); }));
  FENCELINE_RETURN_IF_ERROR(
      snapshot.visit_batches(replay.get_batch_count(), summary.batch_count, [&](ByteView batch) {
        replay.apply_batch(batch);
        return Result<>();
      }));
  summary.last_slot = replay.get_state().get_last_slot();
  summary.last_time = replay.get_state().get_timestamp();
  return summary;
}

// Whether a retention rule, and not --from, makes the history start at `origin`.
bool is_expired_before(ClusterSnapshot& snapshot, const LoadedCheckpoint& origin) {
  const uint64_t last_slot = origin.certified.checkpoint.seek_key;
  for (size_t node = 0; last_slot > 0 && node < snapshot.get_sources().size(); ++node) {
    if (snapshot.get_sources()[node] &&
        read_last_expired_slot(snapshot.get_reader(node), snapshot.get_generation().statement) >=
            last_slot) {
      return true;
    }
  }
  return false;
}

// Fails with kOutOfRetention if retention overtakes the copy.
Result<BackupSummary> write_backup(const BackupOptions& options, archive::ObjectStore& store) {
  const uint64_t from_slot = options.from_slot;
  Result<ClusterSnapshot> snapshot = ClusterSnapshot::take(options.source);
  FENCELINE_RETURN_IF_ERROR(snapshot);
  snapshot->remove_undecided_tail();
  const uint64_t required_batch_count = snapshot->get_preserved_batch_count();
  const uint64_t generation = snapshot->get_generation().statement.number;
  std::optional<Error> comparison_error;
  Result<> completeness = options.source.is_offline
                              ? check_copies_current(*snapshot, options.source, comparison_error)
                              : Result<>();
  if (completeness && !snapshot->is_complete()) {
    completeness = make_incomplete_error(*snapshot);
  }
  FENCELINE_RETURN_IF_ERROR(options.can_be_incomplete ? Result<>() : completeness);
  const Result<LoadedCheckpoint> origin = find_history_start(*snapshot, from_slot);
  FENCELINE_RETURN_IF_ERROR(origin);
  if (from_slot == 0 && origin->get_batch_count() > required_batch_count) {
    return make_error(ErrorCode::kOutOfRetention, "the retention rule removed batch {}",
                      required_batch_count);
  }
  BackupWriter writer(store, snapshot->get_config().id, snapshot->get_generation(),
                      list_node_changes(*snapshot));
  FENCELINE_RETURN_IF_ERROR(writer.write_origin(*origin, is_expired_before(*snapshot, *origin)));
  std::vector<config::LostRange> lost_ranges =
      config::LostHistory(snapshot->get_generation().statement).get_ranges();
  std::erase_if(lost_ranges, [&](const config::LostRange& range) {
    return range.end.batch_count <= origin->get_batch_count();
  });

  // A new snapshot shows what the nodes have trimmed since, and reaches those that have restarted.
  // The links of the previous one hold retention off until the new ones have read.
  std::optional<ClusterSnapshot> previous_snapshot;
  for (int stalled_pass_count = 0;;) {
    const uint64_t first_batch = writer.get_batch_count();
    // Nodes can have failed since the first snapshot.
    const bool has_required_batches =
        snapshot->is_complete() || snapshot->get_decided_batch_count() >= required_batch_count;
    const Result<uint64_t> batch_count =
        has_required_batches || options.can_be_incomplete
            ? complete_backup(*snapshot, required_batch_count, writer)
            : make_incomplete_error(*snapshot);
    stalled_pass_count = writer.get_batch_count() > first_batch ? 0 : stalled_pass_count + 1;
    if (batch_count) {
      BackupSummary summary{origin->get_next_slot(), *batch_count,
                            completeness && has_required_batches, lost_ranges};
      summary.comparison_error = comparison_error;
      return options.source.is_offline ? add_history_end(*snapshot, writer, summary) : summary;
    }
    if (writer.has_failed() || batch_count.error().code == ErrorCode::kOutOfRetention ||
        stalled_pass_count == kMaxStalledPassCount) {
      return tl::make_unexpected(batch_count.error());
    }
    previous_snapshot = std::move(*snapshot);
    snapshot = ClusterSnapshot::take(options.source);
    FENCELINE_RETURN_IF_ERROR(snapshot);
    snapshot->remove_undecided_tail();
    if (snapshot->get_generation().statement.number != generation) {
      return make_error(ErrorCode::kHistoryChanged,
                        "the history generation changed during the backup; repeat the command");
    }
  }
}

// A network file system can give this process's files to another user, as NFS does for root.
bool is_owner_of_new_files(uid_t owner, const std::filesystem::path& sibling) {
  std::string probe_path = sibling.string() + ".XXXXXX";
  const FileDescriptor probe(::mkostemp(probe_path.data(), O_CLOEXEC));
  struct stat status {};
  return probe.is_open() && ::unlink(probe_path.c_str()) == 0 &&
         ::fstat(probe.get(), &status) == 0 && status.st_uid == owner;
}

// Another user must not be able to choose the directory that the writer empties.
Result<> create_private_directory(const std::filesystem::path& path) {
  if (::mkdir(path.c_str(), 0700) == 0) {
    return {};
  }
  struct stat status {};
  if (errno != EEXIST || ::lstat(path.c_str(), &status) != 0) {
    return make_system_error("create a directory in " + path.parent_path().string());
  }
  if (!S_ISDIR(status.st_mode) ||
      (status.st_uid != ::geteuid() && !is_owner_of_new_files(status.st_uid, path))) {
    return make_error(ErrorCode::kUnauthorized, "{} is not a directory of this user; remove it",
                      path.string());
  }
  return {};
}

// In ascending order, so that generations/, which marks a finished backup, goes before history/.
Result<> remove_contents(const std::filesystem::path& directory) {
  const auto entries = archive::DirectoryStore(directory).list_directory("");
  FENCELINE_RETURN_IF_ERROR(entries);
  for (const std::string& entry : *entries) {
    std::error_code error;
    if (std::filesystem::remove_all(directory / entry, error); error) {
      return make_error(ErrorCode::kSystem, "cannot remove {}: {}", (directory / entry).string(),
                        error.message());
    }
  }
  return {};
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

Result<BackupSummary> attempt_backup(const BackupOptions& options,
                                     const std::filesystem::path& destination) {
  const std::filesystem::path partial_directory = destination.string() + ".partial-backup";
  FENCELINE_RETURN_IF_ERROR(create_private_directory(partial_directory));
  // The lock covers the rename and the removal.
  const auto lock = storage::PosixDirectory::open_exclusive(partial_directory);
  if (!lock && lock.error().code == ErrorCode::kUnavailable) {
    return make_error(ErrorCode::kUnavailable,
                      "another backup is writing to {}; wait for it, or name another --output",
                      destination.string());
  }
  archive::DirectoryStore store(partial_directory);
  Result<BackupSummary> summary =
      lock.and_then([&](const auto& /*locked*/) { return remove_contents(partial_directory); })
          .and_then([&] { return write_backup(options, store); });
  if (summary) {
    return rename_durably(partial_directory, destination).and_then([&] { return summary; });
  }
  std::error_code ignored;
  std::filesystem::remove_all(partial_directory, ignored);
  return summary;
}

}  // namespace

Result<BackupSummary> create_backup(const BackupOptions& options) {
  std::error_code ignored;
  // Without a trailing separator.
  const std::filesystem::path destination =
      (std::filesystem::absolute(options.output_directory, ignored) / "").parent_path();
  if (std::filesystem::exists(destination, ignored)) {
    return make_error(ErrorCode::kInvalidArgument, "{} exists; name a new output directory",
                      destination.string());
  }
  const auto is_overtaken = [](const Result<BackupSummary>& result) {
    return !result && result.error().code == ErrorCode::kOutOfRetention;
  };
  Result<BackupSummary> summary = attempt_backup(options, destination);
  for (int count = 1; is_overtaken(summary) && options.from_slot == 0 && count < kMaxAttemptCount;
       ++count) {
    summary = attempt_backup(options, destination);
  }
  if (is_overtaken(summary)) {
    return make_error(ErrorCode::kOutOfRetention,
                      "the retention rule removes history faster than the backup copies it; pass a "
                      "later --from, raise the limit, or use a faster disk or link");
  }
  if (!summary && summary.error().code == ErrorCode::kNoSpace) {
    summary.error().message += "; free space on that disk, or name another --output";
  }
  return summary;
}

}  // namespace fenceline::history
