// Everything that a memory node keeps across restarts. It checks no permission and needs no
// network, so offline tools read a stopped node through it too.
//
// Invariants: each change to the regions, the control state or the installed checkpoint is one
// record, applied when it is appended and again, by the same code, on a restart. Other changes to
// the history index are saved by snapshot only; a crash repeats that work.
// Thread: the memory node's.
#pragma once

#include <deque>
#include <memory>

#include "memory/history/history_index.h"
#include "memory/history/index_pages.h"
#include "memory/history/range_resolver.h"
#include "memory/regions/region_set.h"
#include "storage/store.h"

namespace fenceline::memory {

// A copy file that is not removed while this pointer exists.
using PinnedCopyFile = std::shared_ptr<const storage::CopyFile>;

class NodeState {
 public:
  // Loads the snapshot of `store`, which must outlive the result, and replays its log.
  [[nodiscard]] static Result<std::unique_ptr<NodeState>> recover(
      const config::ClusterConfig& config, storage::Store& store);

  NodeState(const NodeState&) = delete;
  NodeState& operator=(const NodeState&) = delete;

  // Each of these returns false if the disk is full.
  [[nodiscard]] bool write_register(const RegisterRecord& record, wire::CausalPath path);
  [[nodiscard]] bool write_echo(const EchoRecord& record, wire::CausalPath path);
  bool write_control(const ControlState& control);
  // The same for the operator's settings. If the log has no reserve left, a snapshot stores them in
  // the space that the manifest keeps, because only a retention rule can free the log.
  bool write_settings(const ControlState& control);
  // Trims to a checkpoint that is newer than the installed one, and enters its epoch if need be.
  // `encoded` is what `parts` lacks of its StoredCheckpoint. It also fails while
  // RangeResolver::is_full.
  [[nodiscard]] bool install_checkpoint(const Checkpoint& checkpoint, ByteView encoded,
                                        RecordSpan parts = {});
  // Appends bytes of a StoredCheckpoint for a later install_checkpoint, and fails when that would.
  [[nodiscard]] bool extend_checkpoint(ByteView encoded, RecordSpan& parts);
  // Whether no part of another checkpoint follows `parts`. Both methods above require it.
  [[nodiscard]] bool can_extend_checkpoint(RecordSpan parts) const {
    return parts.is_empty() || parts == last_checkpoint_parts_;
  }
  [[nodiscard]] bool write_generation(const GenerationState& generation,
                                      const ControlState& control);
  // Also trims to `stored` and makes `extent` history, in the same record.
  [[nodiscard]] bool install_generation(const GenerationState& generation,
                                        const ControlState& control, const StoredCheckpoint& stored,
                                        const Extent& extent);
  // Appends the batch that follows `extent`, above the installed checkpoint, and extends it.
  // add_mirrored_extent makes it history.
  [[nodiscard]] bool append_mirrored_batch(ByteView batch, Extent& extent);
  void add_mirrored_extent(const Extent& extent);

  // These store data at or below the installed checkpoint in a copy file, and run `callback` inside
  // poll once that is durable. The checkpoint is then part of the history; the batches are not.
  void add_mirrored_checkpoint(const StoredCheckpoint& stored, std::function<void()> callback);
  void write_mirrored_batches(uint64_t first_batch, PackedRegisters batches,
                              std::function<void(PinnedCopyFile)> callback);

  // Stores the prefix that a witness quorum has reported as decided, whenever `echo` extends it.
  void record_decided_length(ReplicaId replica, const EchoRequest& echo);

  // Remembers, from the next snapshot on, that the disk of `peer` has reached `trim_point`.
  void record_peer_trim_point(MemoryNodeId peer, const LogPrefix& trim_point);
  [[nodiscard]] const LogPrefix& get_peer_trim_point(MemoryNodeId peer) const {
    return peer_trim_points_[peer.value];
  }

  // Replaces the control state in RAM only, at a start with a disk that is not known to be current.
  void override_control(const ControlState& control);
  // Publishes nothing further until the store has a new high-water mark.
  void renew_mark(uint64_t identifier);

  // Polls the store, publishes what it has committed, and saves a snapshot if one is due.
  TimePoint poll(TimePoint now);

  // As applied; permissions are checked against this.
  [[nodiscard]] const ControlState& get_control() const { return control_; }
  [[nodiscard]] const GenerationState& get_generation() const { return generation_; }
  // As committed; readers and peers see this.
  [[nodiscard]] const ControlState& get_published_control() const { return published_control_; }
  // The numbers of control states written and published by this process.
  [[nodiscard]] uint64_t get_control_version() const {
    return published_control_version_ + unpublished_controls_.size();
  }
  [[nodiscard]] uint64_t get_published_control_version() const {
    return published_control_version_;
  }
  [[nodiscard]] const std::optional<Checkpoint>& get_checkpoint() const { return checkpoint_; }
  // The prefix of the installed checkpoint, or the empty history.
  [[nodiscard]] LogPrefix get_trim_point() const {
    return checkpoint_ ? checkpoint_->prefix : LogPrefix{};
  }
  // Whether a checkpoint at `prefix` is newer than the installed one and of this generation. One of
  // an earlier generation can cover abandoned batches.
  [[nodiscard]] bool can_trim_to(const LogPrefix& prefix) const {
    return get_trim_point().is_before(prefix) &&
           prefix.epoch.term >= generation_.current.statement.first_term;
  }
  [[nodiscard]] const RegionSet& get_regions() const { return regions_; }
  [[nodiscard]] HistoryIndex& get_history() { return history_; }
  [[nodiscard]] RangeResolver& get_resolver() { return resolver_; }
  [[nodiscard]] storage::Store& get_store() { return store_; }
  // Whether a restart would find the history index as it is now.
  [[nodiscard]] bool is_history_saved() const {
    return !pending_snapshot_ && saved_history_version_ == history_.get_version();
  }
  [[nodiscard]] bool is_disk_full() const { return is_disk_full_; }
  // Rises whenever is_disk_full changes.
  [[nodiscard]] uint64_t get_disk_full_version() const { return disk_full_version_; }
  [[nodiscard]] size_t get_max_value_bytes() const;

 private:
  struct UnpublishedControl {
    storage::Position position;
    ControlState control;
    // Of the snapshot that stores it in place of a record, or 0.
    storage::MetadataVersion snapshot_version = 0;
  };
  struct PendingSnapshot {
    storage::MetadataVersion version;
    // Other files can go once the snapshot is durable.
    std::vector<RecordSpan> retained_spans;
  };

  NodeState(const config::ClusterConfig& config, storage::Store& store);

  [[nodiscard]] Result<> load_state();
  [[nodiscard]] Result<> replay_records(const NodeSnapshot& snapshot);
  // Appends and applies `record`.
  std::optional<storage::Position> write_record(const NodeRecord& record,
                                                storage::AppendPriority priority,
                                                wire::CausalPath path = {});
  void apply_record(const NodeRecord& record, storage::Position position, wire::CausalPath path);
  void apply_generation(const GenerationRecord& record, storage::Position position);
  void apply_trim(const TrimRecord& record, storage::Position position);
  [[nodiscard]] bool write_checkpoint_parts(ByteView encoded, storage::AppendPriority priority,
                                            RecordSpan& parts);
  // Returns the store's bytes below `position` that no interval counts yet.
  [[nodiscard]] uint64_t account_bytes(storage::Position position);
  void update_disk_full(bool has_refused_append);
  void publish_committed();
  void save_snapshot();
  [[nodiscard]] bool may_remove_files() const;

  storage::Store& store_;
  ChunkPool pool_;
  RegionSet regions_;
  HistoryIndex history_;
  IndexPages index_pages_;
  RangeResolver resolver_;
  std::optional<Checkpoint> checkpoint_;
  GenerationState generation_;
  std::vector<LogPrefix> peer_trim_points_;
  ControlState control_;
  ControlState published_control_;
  std::deque<UnpublishedControl> unpublished_controls_;
  uint64_t published_control_version_ = 0;
  storage::MetadataVersion mark_version_ = 0;
  storage::Position accounted_position_ = 0;
  uint64_t saved_history_version_ = 0;
  std::optional<PendingSnapshot> pending_snapshot_;
  // Those of the durable snapshot, until the other files are removed.
  std::vector<RecordSpan> retained_spans_;
  std::vector<PinnedCopyFile::weak_type> pinned_files_;
  bool is_disk_full_ = false;
  uint64_t disk_full_version_ = 0;
  Bytes record_buffer_;
  RecordSpan last_checkpoint_parts_;
};

}  // namespace fenceline::memory
