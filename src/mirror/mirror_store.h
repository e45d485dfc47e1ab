// A mirror's copy of the decided history: the batches, numbered from 0, and the checkpoints. It
// uses the store, records and history index of a memory node. The batches of one generation are the
// registers of one log, so a scan never matches an abandoned batch.
//
// Invariants: everything that it returns belongs to get_generation(). Its state after a restart is
// the snapshot with all later records applied, which is a prefix of what it held. Every batch that
// is not yet in the store is in the cache.
// Thread: the mirror's. Views in a callback's argument are valid only during the call.
#pragma once

#include "learner/batch_fingerprint.h"
#include "learner/register_queue.h"
#include "memory/protocol/history_summary.h"
#include "memory/record_reader.h"
#include "mirror/mirror_snapshot.h"

namespace fenceline::mirror {

class MirrorStore {
 public:
  // The newest batches stay in RAM up to this size. All readers share them.
  static constexpr size_t kCacheBytes = 32 * kMiB;

  // The options for the store of mirror `id`. No memory node opens such a store.
  [[nodiscard]] static storage::StoreOptions make_store_options(const config::ClusterConfig& config,
                                                                MirrorId id);
  // `store` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<MirrorStore>> recover(storage::Store& store,
                                                                    size_t cache_bytes);

  // Reading.

  [[nodiscard]] const config::SignedGeneration& get_generation() const { return generation_; }
  // The number of the next batch.
  [[nodiscard]] uint64_t get_batch_count() const { return cache_.get_end_index(); }
  // One interval for each stored checkpoint. A checkpoint arrives after the batches that it covers,
  // and usually after some later ones. Batches are missing only where the source had removed them.
  [[nodiscard]] const memory::HistoryIndex& get_history() const { return history_; }
  // The seek key after which no batch is missing.
  [[nodiscard]] uint64_t get_retained_seek_key() const;
  [[nodiscard]] memory::HistorySummary summarize_history() const;
  [[nodiscard]] bool has_disk_fault() const {
    return store_.get_fault() != storage::DiskFault::kNone;
  }
  // Of the last written batch that has one. Absent after generation 0.
  [[nodiscard]] const std::optional<learner::BatchFingerprint>& get_last_batch() const {
    return last_batch_;
  }
  [[nodiscard]] bool is_cached(uint64_t batch) const { return cache_.contains(batch); }
  // Reads at least one batch from `first_batch`, which must be below get_batch_count(), and stops
  // after about `max_bytes`. `callback` runs at once unless the disk is needed, and otherwise
  // inside poll. Fails with kOutOfRetention if the batch is not retained, and with kHistoryChanged
  // if the generation changes during the read.
  void read_batches(uint64_t first_batch, size_t max_bytes,
                    memory::RecordReader::ValueCallback callback);
  // The same for the checkpoint of `interval`. That of the empty history is the default value.
  void read_checkpoint(const memory::Interval& interval,
                       memory::RecordReader::CheckpointCallback callback);

  // Writing. The methods that return false find the disk full or busy; repeat them after a poll.

  // Whether the disk is so far behind that the caller should pause append_batch.
  [[nodiscard]] bool is_backlogged() const;
  void append_batch(ByteView value);
  // `stored` must follow the newest checkpoint. If it is beyond get_batch_count(), the history
  // continues there.
  [[nodiscard]] bool add_checkpoint(const memory::StoredCheckpoint& stored);
  // Discards what the later `generation` does not share with the current one.
  [[nodiscard]] bool enter_generation(const config::SignedGeneration& generation);

  // The lowest membership whose nodes may get permission to vote. See SiteFence.
  [[nodiscard]] uint32_t get_fence() const { return fence_; }
  void raise_fence(uint32_t membership);
  [[nodiscard]] bool is_fence_durable() const {
    return store_.get_durable_metadata_version() >= fence_version_;
  }

  // The highest that the mirror has reported. It outlasts a loss of the nodes' holds.
  [[nodiscard]] const std::optional<memory::ArchiveHold>& get_archive_watermark() const {
    return archive_watermark_;
  }
  void raise_archive_watermark(const memory::ArchiveHold& watermark);

  // Retention keeps `batch` and all later ones. A restart forgets the hold.
  void set_held_batch(uint64_t batch);
  void apply_retention(const memory::RetentionRule& rule, WallTime now);
  // Removes the history up to `seek_key`, which the cluster's rule has expired.
  void expire_through(uint64_t seek_key);

  TimePoint poll(TimePoint now);
  void collect_metrics(Metrics& metrics) const;

 private:
  MirrorStore(storage::Store& store, size_t cache_bytes)
      : store_(store), cache_bytes_(cache_bytes), reader_(store, history_) {}

  // The records of a checkpoint that the store has refused in part.
  struct PartialCheckpoint {
    memory::Checkpoint checkpoint;
    Bytes encoded;
    size_t written_bytes = 0;
    memory::RecordSpan parts;
  };

  struct PendingSnapshot {
    storage::MetadataVersion version = 0;
    // Earlier segments can go once the snapshot is durable.
    storage::Position first_position = 0;
  };

  [[nodiscard]] Result<> load_state();
  [[nodiscard]] uint64_t get_written_count() const;
  // Raises the store's format to the log's at `stored`. Ends the process if this release lacks it.
  void follow_active_format(const memory::StoredCheckpoint& stored);
  // Appends and applies `record`.
  std::optional<storage::Position> write_record(
      const memory::NodeRecord& record,
      storage::AppendPriority priority = storage::AppendPriority::kNormal);
  void write_batches();
  void apply_record(const memory::NodeRecord& record, storage::Position position);
  void apply_batch(const memory::RegisterRecord& record, storage::Position position);
  void record_last_batch(const memory::RegisterRecord& record, storage::Position position);
  void apply_checkpoint(const memory::TrimRecord& record, storage::Position position);
  void apply_generation(const config::SignedGeneration& generation);
  // Wraps the callback of a disk read.
  template <typename Callback>
  [[nodiscard]] Callback require_same_generation(Callback callback) const;
  void save_snapshot();

  storage::Store& store_;
  size_t cache_bytes_;
  config::SignedGeneration generation_;
  memory::HistoryIndex history_;
  // The consecutive written batches after the newest checkpoint, in short extents so that a read
  // scans little.
  std::vector<memory::Extent> tail_;
  learner::RegisterQueue cache_;
  memory::RecordReader reader_;
  std::optional<PartialCheckpoint> partial_checkpoint_;
  storage::Position accounted_position_ = 0;
  uint64_t held_batch_ = UINT64_MAX;
  uint64_t saved_history_version_ = 0;
  std::optional<PendingSnapshot> pending_snapshot_;
  std::optional<memory::ArchiveHold> archive_watermark_;
  std::optional<learner::BatchFingerprint> last_batch_;
  // The records of those two, which a snapshot does not reflect. A replay starts no later.
  storage::Position watermark_position_ = UINT64_MAX;
  storage::Position last_batch_position_ = UINT64_MAX;
  uint32_t fence_ = 0;
  // Of the first snapshot that holds `fence_`.
  storage::MetadataVersion fence_version_ = 0;
  Bytes record_buffer_;
};

}  // namespace fenceline::mirror
