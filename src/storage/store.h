// A memory node's persistent state: one append-only log of opaque records, copy files of such
// records, one atomic metadata value, and the high-water mark that shows whether the disk is
// current.
//
// Invariants:
//  - After any crash the log is a prefix of what was appended. The prefix includes every record
//    below the durable position and, unless the machine rebooted, below the committed position.
//    Otherwise get_condition() is not kCurrent.
//  - Saved metadata becomes durable only after every record appended before it.
//  - Every byte returned has passed a checksum. Damage is an error, never the end of the log.
//
// Thread: one, the memory node's. Only format_store, open_store and replay block.
// Callbacks run inside poll(), may call its other methods, and are discarded when it is destroyed.
#pragma once

#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/metrics.h"
#include "base/time.h"
#include "config/cluster_config.h"
#include "storage/disk.h"
#include "storage/metadata_page.h"
#include "storage/record.h"

namespace fenceline::storage {

// What open_store found, in ascending order of severity. A condition other than kCurrent persists
// across restarts, and can only become more severe, until renew_mark completes.
enum class DiskCondition : uint8_t {
  kCurrent,      // The mark is present and the disk reaches it: only the process restarted.
  kFormatted,    // The first start after format_store.
  kMarkMissing,  // The disk is intact, but nothing shows that it is current: a reboot.
  kOld,          // The mark or the key version shows that the disk is outdated.
  kDamaged,      // The metadata, or records that replay needs, are lost.
  kEmpty,        // There was no store; open_store created one.
  kMaxValue = kEmpty
};

// "current", "formatted", "mark_missing", "old", "damaged" or "empty".
[[nodiscard]] std::string_view to_string(DiskCondition condition);

// Why a running store cannot use its disk, in ascending order of severity.
enum class DiskFault : uint8_t {
  kNone,
  kFull,    // The file system has no room for the next segment.
  kHung,    // A request has been in flight for RetryState::kRequestTimeout.
  kFailed,  // A request fails for another reason, such as an I/O error or a deleted directory.
};

struct StoreOptions {
  // open_store refuses the disk of another cluster or node.
  config::ClusterId cluster_id{};
  MemoryNodeId node;
  // A disk that was written under another key is old: the node has run elsewhere since.
  uint64_t key_version = 0;
  config::Durability durability = config::Durability::kDisk;
  // Stands in for the statement that a manifest of format version 1 or 2 lacks.
  config::Durability assumed_durability = config::Durability::kDisk;
  // Rounded up to kPageBytes. An existing store keeps the size with which it was created.
  uint64_t segment_bytes = 64 * kMiB;
  // Seeds the checksums of a new store. If it is random, no payload can imitate a record.
  uint64_t salt = 0;
  // Makes a page of the log that cannot be read damage instead of an error. The log then ends
  // before it for good, so set this only if other disks hold its records, or on an OverlayDisk.
  bool should_skip_unreadable_data = false;
  // Keeps a SpaceReserve, which a copy-on-write file system needs.
  bool should_reserve_space = false;
};

[[nodiscard]] StoreOptions make_store_options(const config::ClusterConfig& config, MemoryNodeId id);

enum class AppendPriority : uint8_t {
  kNormal,
  // The same, but nothing waits for it: its commit may wait up to 25 ms for another record's sync.
  kDeferred,
  // May use three quarters of the half segment that kNormal leaves free on a full disk.
  kCheckpoint,
  // May use all of it. For fences and operator commands.
  kReserved,
};

// Consecutive records. The payloads point into `buffer`, so move this value instead of copying it.
struct RecordRun {
  Bytes buffer;
  std::vector<Record> records;
  // The `begin` of the read that continues this one. At or past `end` when the range is complete.
  Position next_position = 0;
};

struct CopyFile {
  // The spans of consecutive files are adjacent, and one read can cover several.
  RecordSpan span;
  uint64_t disk_bytes = 0;
};

// Identifies a call to save_metadata or renew_mark. Versions ascend.
using MetadataVersion = uint64_t;

class Store {
 public:
  using ReadCallback = std::function<void(Result<RecordRun>)>;
  using PositionCallback = std::function<void(Position)>;
  using CopyCallback = std::function<void(const CopyFile&)>;

  virtual ~Store() = default;

  // Startup.

  [[nodiscard]] virtual DiskCondition get_condition() const = 0;
  // Whether this recovery found damage. The condition of a restored backup is kDamaged without any.
  [[nodiscard]] virtual bool has_found_damage() const = 0;
  // Whether the disk was written with Durability::kMemory and not stopped cleanly. Without its mark
  // it may then lack committed records.
  [[nodiscard]] virtual bool may_lack_commits() const = 0;
  // The size with which the store was created.
  [[nodiscard]] virtual uint64_t get_segment_bytes() const = 0;
  // The value last passed to save_metadata; empty if there is none.
  [[nodiscard]] virtual ByteView get_metadata() const = 0;
  [[nodiscard]] virtual std::vector<MetadataPage> get_metadata_pages() const = 0;
  // Visits the records from the saved replay position on, in order. Call it before append. After
  // kDamaged, the records between the damage and that restart are absent, in later replays too.
  [[nodiscard]] virtual Result<> replay(const std::function<void(const Record&)>& visit) = 0;
  // Gives the disk and the mark a new random `identifier` and makes the condition kCurrent, once
  // all earlier records and metadata are durable. From then on the store maintains the mark.
  // Report nothing to peers before that. A store that is already current keeps its identifier.
  virtual MetadataVersion renew_mark(uint64_t identifier) = 0;
  // Syncs the log, and then states on a current disk that it lacks no commit. Append nothing after
  // it.
  virtual MetadataVersion record_clean_stop() = 0;

  // Runs completions, starts a group commit of what was appended, and advances the committed
  // position and the mark. Call it in every round, after the appends and before the replies; it is
  // cheap, so call it again after later requests. The disk wakes the host on each completion.
  // Returns the time of the next retry or delayed write, or kNoDeadline.
  virtual TimePoint poll(TimePoint now) = 0;

  // The log.

  // Appends one record, the concatenation of `parts`, and returns its position. Returns nullopt if
  // no allocated space is left; the store keeps trying to allocate, so retry after a later poll.
  [[nodiscard]] virtual std::optional<Position> append(std::initializer_list<ByteView> parts,
                                                       AppendPriority priority) = 0;
  // Ends the wait of the kDeferred records appended so far.
  virtual void request_commit() = 0;
  // The largest payload that append accepts: a quarter of a segment, and at most kMaxPayloadBytes.
  [[nodiscard]] virtual size_t get_max_payload_bytes() const = 0;
  // Above every appended record, and a valid `begin` or `replay_position` for all later ones.
  [[nodiscard]] virtual Position get_append_position() const = 0;
  // Records below it may be reported under the configured durability. The mark already covers it.
  [[nodiscard]] virtual Position get_committed_position() const = 0;
  // Records below it are synced. Equal to the committed position with Durability::kDisk.
  [[nodiscard]] virtual Position get_durable_position() const = 0;
  // Reads the records that start in [begin, end): about `max_bytes`, and at least one if there is
  // any. `begin` is a record's position or an earlier append position. The read waits until `end`
  // is durable. Fails with kCorrupt if the first record is damaged (a run stops before later
  // damage), with kSystem if the disk fails to read it, and with kOutOfRetention if its segment was
  // removed.
  virtual void read(Position begin, Position end, size_t max_bytes, ReadCallback callback) = 0;
  // Finds where a read can continue after it failed at `position`. The result is above `position`,
  // and at or past `end` if no record is found.
  virtual void find_next_record(Position position, Position end, PositionCallback callback) = 0;
  // Reads the durable records that the next open_store would replay, and fails as `read` does.
  virtual void check_replayed_records(std::function<void(Result<>)> callback) = 0;
  // Releases the segments that lie wholly below both `position` and the saved replay position.
  virtual void remove_before(Position position) = 0;

  // Copy files.

  // Stores `payloads`, at most kCopyFileStride bytes with their headers, as the records of a new
  // file. `callback` runs once that is durable; a failed write is retried. Callers bound the files
  // that they have outstanding.
  virtual void write_copy_file(const std::vector<Bytes>& payloads, CopyCallback callback) = 0;
  // Covers every file whose callback has not run yet.
  [[nodiscard]] virtual RecordSpan get_unwritten_copy_span() const = 0;
  // Removes the copy files that none of `retained_spans` overlaps.
  virtual void remove_copy_files(std::vector<RecordSpan> retained_spans) = 0;

  // Metadata.

  // The format in which the manifest is written, and in which the store's user writes. It is the
  // previous release's until raise_format, so that release can still open the store.
  [[nodiscard]] virtual FormatLevel get_format() const = 0;
  // Does nothing unless `format` is higher. It is capped at wire::kCurrentFormat.
  virtual void raise_format(FormatLevel format) = 0;

  // Atomically replaces the metadata and the position at which replay starts, which never
  // decreases. Takes two syncs, and two for each run of new pages; calls in the meantime are
  // coalesced. Up to segment_bytes / 64 fit even on a full disk.
  virtual MetadataVersion save_paged_metadata(Bytes metadata, std::vector<MetadataPage> pages,
                                              Position replay_position) = 0;
  MetadataVersion save_metadata(Bytes metadata, Position replay_position) {
    return save_paged_metadata(std::move(metadata), {}, replay_position);
  }
  // Calls up to this version are durable, and the mark covers them.
  [[nodiscard]] virtual MetadataVersion get_durable_metadata_version() const = 0;

  // Status.

  // The failure of a request that the store is retrying; kNoSpace on a full disk.
  [[nodiscard]] virtual const std::optional<Error>& get_error() const = 0;
  // As of the last poll.
  [[nodiscard]] virtual DiskFault get_fault() const = 0;
  // Adds the metrics whose names start with "disk_" or "storage_".
  virtual void collect_metrics(Metrics& metrics) const = 0;
};

// Lets open_store create a store in the condition kFormatted. Refuses a disk that holds a store.
[[nodiscard]] Result<> format_store(Disk& disk, const StoreOptions& options);

// Recovers the store on `disk`, which must outlive it. An old, damaged or empty disk is a
// condition, not an error.
[[nodiscard]] Result<std::unique_ptr<Store>> open_store(Disk& disk, const StoreOptions& options);

}  // namespace fenceline::storage
