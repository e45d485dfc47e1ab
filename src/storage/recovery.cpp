#include "storage/recovery.h"

#include <algorithm>

#include "base/error.h"
#include "migration/manifests.h"
#include "storage/log_scanner.h"
#include "storage/partial_page.h"

namespace fenceline::storage {
namespace {

// Its presence in a directory without a store permits a first start. A formatted directory holds no
// other file, so copying it over a directory that is in use overwrites nothing.
constexpr const char* kFirstStartFileName = "first-start";

bool holds_store(const FileSizes& files) {
  return std::any_of(files.begin(), files.end(), [](const auto& file) {
    return file.first == get_manifest_file_name(0) || file.first == get_manifest_file_name(1) ||
           parse_segment_file_name(file.first);
  });
}

// The manifest of an empty log that starts after any segments among `files`.
Manifest make_manifest(const StoreOptions& options, const FileSizes& files,
                       DiskCondition condition) {
  Manifest manifest{.cluster_id = options.cluster_id,
                    .node = options.node,
                    .layout = {align_up(options.segment_bytes, kPageBytes), options.salt},
                    .condition = condition};
  for (const auto& [file_name, size] : files) {
    if (const std::optional<uint64_t> segment = parse_segment_file_name(file_name)) {
      if (manifest.end_segment == 0) {
        manifest.first_segment = *segment;
      }
      manifest.end_segment = *segment + 1;
    }
  }
  manifest.replay_position = manifest.get_allocated_end();
  return manifest;
}

Result<LoadedManifest> load_or_make_manifest(Disk& disk, const StoreOptions& options,
                                             const FileSizes& files) {
  Result<std::optional<LoadedManifest>> loaded = load_manifest(disk, files);
  FENCELINE_RETURN_IF_ERROR(loaded);
  if (!holds_store(files)) {
    const bool is_formatted = files.contains(kFirstStartFileName);
    return LoadedManifest{make_manifest(
        options, files, is_formatted ? DiskCondition::kFormatted : DiskCondition::kEmpty)};
  }
  if (!*loaded || migration::is_overwritten((*loaded)->manifest, files)) {
    FENCELINE_RETURN_IF_ERROR(preserve_manifests(disk, files));
    return LoadedManifest{make_manifest(options, files, DiskCondition::kDamaged)};
  }
  const Manifest& manifest = (*loaded)->manifest;
  if (manifest.cluster_id != options.cluster_id || manifest.node != options.node) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory of memory-{} holds the store of memory-{} of {} cluster; "
                      "move it away, and the node rejoins from its peers",
                      options.node.value, manifest.node.value,
                      manifest.cluster_id == options.cluster_id ? "this" : "another");
  }
  return std::move(**loaded);
}

bool is_own_mark(const RecoveredStore& store) {
  return store.mark.get_identifier() != 0 &&
         store.mark.get_identifier() == store.manifest.mark_identifier;
}

DiskCondition compare_with_mark(const RecoveredStore& store) {
  if (is_own_mark(store)) {
    const bool is_reached = store.manifest.sequence >= store.mark.get_manifest_sequence() &&
                            store.log_end >= store.mark.get_committed_position();
    return is_reached ? DiskCondition::kCurrent : DiskCondition::kOld;
  }
  // The process crashed between the last two steps of a renewal, before it reported anything.
  if (store.manifest.mark_identifier != 0 &&
      store.manifest.mark_identifier == store.mark.get_next_identifier()) {
    return DiskCondition::kCurrent;
  }
  // A mark that this disk has superseded remains in a former runtime directory, and proves nothing.
  const bool is_superseded =
      std::ranges::count(store.manifest.former_mark_identifiers, store.mark.get_identifier()) > 0;
  return store.mark.get_identifier() == 0 || is_superseded ? DiskCondition::kMarkMissing
                                                           : DiskCondition::kOld;
}

// Copies `page` into the log. A missing or unreadable page can have held later records, so it
// remains as evidence of damage.
Result<> restore_page(LogScanner& scanner, const PartialPage& page) {
  const Result<Bytes> stored = scanner.read_bytes(page.begin, kPageBytes);
  FENCELINE_RETURN_IF_ERROR(stored);
  return stored->size() == kPageBytes ? scanner.overwrite_bytes(page.begin, page.records)
                                      : Result<>();
}

// Sets store.log_end, after extending the log with what `page` and the runtime file hold beyond it.
Result<> find_log_end(LogScanner& scanner, RecoveredStore& store, const PartialPage& page) {
  Result<Position> end = scanner.scan_records(store.manifest.replay_position);
  if (end && page.begin <= *end && *end < page.get_end()) {
    FENCELINE_RETURN_IF_ERROR(restore_page(scanner, page));
    end = scanner.scan_records(*end);
  }
  if (end && is_own_mark(store) &&
      store.mark.get_committed_position() <= store.manifest.get_allocated_end()) {
    const Bytes staged = store.mark.read_staged_bytes(*end);
    Result<> written = scanner.overwrite_bytes(*end, staged);
    if (!written && !is_missing_file(written.error())) {
      return written;
    }
    store.restored_bytes = staged.size();
    end = scanner.scan_records(*end);
  }
  return end.map([&](Position position) { store.log_end = position; });
}

// A killed process can leave records that are readable but not synced.
Result<> sync_recent_segments(Disk& disk, const RecoveredStore& store) {
  const LogLayout& layout = store.manifest.layout;
  for (Position position = store.manifest.durable_position; position < store.log_end;
       position = layout.get_segment_end(position)) {
    const std::string file_name = get_segment_file_name(layout.get_segment(position));
    if (store.files.contains(file_name)) {
      FENCELINE_RETURN_IF_ERROR(disk.execute({DiskOperation::kSync, file_name}));
    }
  }
  return {};
}

Result<> save_manifest(Disk& disk, RecoveredStore& store, size_t copy_index) {
  ++store.manifest.sequence;
  return store_manifest(disk, store.files, {store.manifest, copy_index});
}

// Continues the log at `end`.
void add_gap(RecoveredStore& store, Position end) {
  std::vector<LogGap>& gaps = store.manifest.gaps;
  std::erase_if(gaps, [&](const LogGap& gap) { return gap.begin >= store.log_end; });
  gaps.push_back({std::exchange(store.log_end, end), end});
}

// Erases the remains of interrupted writes, which could otherwise reappear behind new records. The
// page in which the log ends can hold committed records, so its rest is skipped and not written.
Result<> erase_tail(Disk& disk, RecoveredStore& store, Position written_end,
                    size_t manifest_copy_index) {
  store.has_erased_torn_write = written_end > store.log_end;
  const Position page_end = align_up(store.log_end, kPageBytes);
  const Bytes zeros(align_up(written_end, kPageBytes) - page_end);
  FENCELINE_RETURN_IF_ERROR(LogScanner(disk, store.manifest).overwrite_bytes(page_end, zeros));
  if (store.log_end == page_end) {
    return {};
  }
  add_gap(store, page_end);
  // No trailer states that the last records are durable.
  store.manifest.durable_position = page_end;
  return save_manifest(disk, store, manifest_copy_index);
}

Result<> add_segment(Disk& disk, Manifest& manifest) {
  FENCELINE_RETURN_IF_ERROR(
      disk.execute(manifest.layout.make_create_request(manifest.end_segment)));
  ++manifest.end_segment;
  return {};
}

// Ends the last gap after all positions that are known to have held records, so that a full disk
// keeps its reserve for the rejoin and for a retention rule.
void reclaim_unwritten_space(RecoveredStore& store, Position written_end) {
  LogGap& gap = store.manifest.gaps.back();
  const Position used_end =
      std::max({written_end, store.manifest.durable_position, store.mark.get_committed_position()});
  // A gap of less than a page would pass for padding.
  gap.end = std::min(gap.end, align_up(used_end, kPageBytes) + kPageBytes);
  store.log_end = gap.end;
}

// A disk that reaches its mark has lost nothing, whatever follows the end of its log.
DiskCondition classify_disk(const RecoveredStore& store, const LogTail& tail,
                            const LoadedPartialPage& partial_page) {
  const DiskCondition condition = compare_with_mark(store);
  const bool is_end_plausible =
      condition == DiskCondition::kCurrent ||
      (tail.is_readable && tail.is_torn_or_empty && !partial_page.is_damaged);
  const Position durable_position =
      std::max(store.manifest.durable_position, partial_page.newest.get_end());
  return is_end_plausible && store.log_end >= durable_position ? condition
                                                               : DiskCondition::kDamaged;
}

Result<> recover_log(Disk& disk, const StoreOptions& options, RecoveredStore& store,
                     size_t manifest_copy_index) {
  Manifest& manifest = store.manifest;
  LogScanner scanner(disk, manifest, options.should_skip_unreadable_data);
  // The file exists before a manifest lists it, so a listed file that is missing is damage.
  const bool had_partial_page_file = std::exchange(manifest.has_partial_page_file, true);
  if (!had_partial_page_file) {
    FENCELINE_RETURN_IF_ERROR(reset_partial_page_file(disk, store.files, manifest.layout.salt));
  }
  const Result<LoadedPartialPage> partial_page =
      load_partial_page(disk, manifest.layout.salt, options.should_skip_unreadable_data);
  FENCELINE_RETURN_IF_ERROR(partial_page);
  FENCELINE_RETURN_IF_ERROR(find_log_end(scanner, store, partial_page->newest));
  FENCELINE_RETURN_IF_ERROR(sync_recent_segments(disk, store));
  const Result<LogTail> tail = scanner.inspect_tail(store.log_end);
  FENCELINE_RETURN_IF_ERROR(tail);

  const DiskCondition found = classify_disk(store, *tail, *partial_page);
  // A damaged manifest of sequence 0 was never stored: both copies are lost.
  store.has_found_damage =
      found == DiskCondition::kDamaged ||
      (manifest.sequence == 0 && manifest.condition == DiskCondition::kDamaged);
  if (manifest.condition != DiskCondition::kFormatted || found != DiskCondition::kMarkMissing) {
    manifest.condition = std::max(manifest.condition, found);
  }
  if (std::exchange(manifest.key_version, options.key_version).value_or(options.key_version) !=
      options.key_version) {
    manifest.condition = std::max(manifest.condition, DiskCondition::kOld);
  }
  // A current disk now holds every commit. Any other keeps the statement of the process that wrote
  // it, whatever the durability is today.
  if (manifest.condition == DiskCondition::kCurrent) {
    manifest.may_lack_commits = options.durability == config::Durability::kMemory;
  } else if (!manifest.may_lack_commits.has_value()) {
    manifest.may_lack_commits = options.assumed_durability == config::Durability::kMemory;
  }
  const bool is_tail_reusable = found != DiskCondition::kDamaged && tail->is_readable;
  if (!is_tail_reusable) {
    add_gap(store, manifest.get_allocated_end());
  }
  if (store.log_end == manifest.get_allocated_end()) {
    // On a full disk the store opens without a free segment, and SegmentAllocator keeps trying.
    Result<> added = add_segment(disk, manifest);
    if (!added && added.error().code != ErrorCode::kNoSpace) {
      return added;
    }
    if (!added && !is_tail_reusable && tail->is_readable) {
      reclaim_unwritten_space(store, std::max(tail->written_end, partial_page->newest.get_end()));
    }
  }
  // The condition is stored before the evidence for it is erased.
  FENCELINE_RETURN_IF_ERROR(save_manifest(disk, store, manifest_copy_index));
  if (had_partial_page_file) {
    FENCELINE_RETURN_IF_ERROR(reset_partial_page_file(disk, store.files, manifest.layout.salt));
  }
  return is_tail_reusable ? erase_tail(disk, store, tail->written_end, manifest_copy_index)
                          : Result<>();
}

}  // namespace

Result<> format_store(Disk& disk, const StoreOptions& options) {
  const Result<FileSizes> files = disk.list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  if (holds_store(*files) || files->contains(kFirstStartFileName)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the data directory of memory-{} already holds a store; choose another "
                      "directory, or remove it to discard its history",
                      options.node.value);
  }
  FENCELINE_RETURN_IF_ERROR(
      disk.execute({DiskOperation::kCreate, kFirstStartFileName, 0, kPageBytes}));
  return {};
}

Result<RecoveredStore> recover_store(Disk& disk, const StoreOptions& options) {
  const Result<FileSizes> files = disk.list_files();
  FENCELINE_RETURN_IF_ERROR(files);
  const Result<LoadedManifest> loaded = load_or_make_manifest(disk, options, *files);
  FENCELINE_RETURN_IF_ERROR(loaded);
  const bool has_ring = options.durability == config::Durability::kMemory;
  const Result<HighWaterMark> mark = HighWaterMark::open(
      disk, has_ring ? loaded->manifest.layout.get_scaled_size(2, kMaxRingBytes) : 0);
  FENCELINE_RETURN_IF_ERROR(mark);

  RecoveredStore store{loaded->manifest, *mark, *files};
  FENCELINE_RETURN_IF_ERROR(recover_log(disk, options, store, loaded->copy_index));
  if (files->contains(kFirstStartFileName)) {
    FENCELINE_RETURN_IF_ERROR(disk.execute({DiskOperation::kRemove, kFirstStartFileName}));
  }
  const Manifest& manifest = store.manifest;
  if (manifest.condition == DiskCondition::kCurrent) {
    store.mark.activate(manifest.mark_identifier, manifest.sequence, store.log_end);
  }
  return store;
}

}  // namespace fenceline::storage
