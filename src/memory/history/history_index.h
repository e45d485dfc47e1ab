// Where the retained history lies on this node's disk: one Interval per retained checkpoint.
//
// Invariants: intervals ascend strictly by batch_count. The first is the origin, at which the
// retained history starts, and has no batches. The last belongs to the installed checkpoint. Data
// whose read has failed is suspect, but keeps its location until a verified copy replaces it.
// Thread: the memory node's.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "config/lost_history.h"
#include "memory/records.h"

namespace fenceline::memory {

// The records of the checkpoints and extents of `intervals`.
[[nodiscard]] std::vector<RecordSpan> list_record_spans(std::span<const Interval> intervals);

class HistoryIndex {
 public:
  // Beyond this, the smallest adjacent intervals in the older half merge. That bounds the index,
  // and with it the RAM, the snapshot and the restart time.
  static constexpr size_t kMaxIntervals = 4096;

  HistoryIndex() : intervals_(1) {}
  // Returns false if `intervals` violates the invariants.
  [[nodiscard]] bool restore_intervals(std::vector<Interval> intervals,
                                       IndexAnnotations annotations = {});

  // Adds a checkpoint at the end, splits an interval at it, or replaces the stored checkpoint with
  // the same batch_count. One below the origin is ignored.
  void add_checkpoint(const Checkpoint& checkpoint, RecordSpan parts, uint64_t disk_bytes);
  // Ignores an extent that is not within one gap.
  void add_extent(const Extent& extent, uint64_t disk_bytes = 0);
  // Replaces what the index has for the batches of `extent`, which must lie within one interval.
  void replace_extent(const Extent& extent, uint64_t disk_bytes);
  // These record a failed read, and return false if the data was already suspect.
  bool mark_batch_suspect(uint64_t batch);
  bool mark_checkpoint_suspect(uint64_t batch_count);
  // Records a failed read of untrimmed registers. Their extent is suspect once a trim adds it.
  void mark_records_suspect(RecordSpan span);
  // These record that the data has since been verified.
  void clear_suspect_batches(BatchRange batches);
  void clear_suspect_checkpoint(uint64_t batch_count);
  // Removes the checkpoint at `batch_count`, unless it is the last. Later batches stay if an
  // earlier checkpoint leads to them.
  void remove_checkpoint(uint64_t batch_count);
  // Makes the newest checkpoint at or below `batch_count` the origin.
  void remove_before(uint64_t batch_count);
  // The same, for history that retention has removed on other nodes.
  void expire_before(uint64_t batch_count);
  // Raises the newest interval's timestamp to the local time `now`. One slow clock among a bare
  // witness quorum keeps the log's time in the past, so that time alone must not give an age.
  void raise_newest_timestamp(WallTime now);
  // No expiry, for whatever cause, removes a stored batch from `batch` on.
  void set_held_batch(uint64_t batch) { held_batch_ = batch; }
  // An interval is too old only if it is so at both the local time `now` and at `log_time`.
  void apply_retention(const RetentionRule& rule, WallTime now, WallTime log_time);
  // What `rule` removes once the log's time, which lags after a shutdown, has reached `now`.
  [[nodiscard]] RetentionEstimate estimate_retention(const RetentionRule& rule, WallTime now) const;
  // Starts the history at a peer's earlier `origin`. All that this adds is missing.
  void extend_origin(const Interval& origin);
  // Starts the history at a peer's later `origin`, if that is within a first interval of which
  // nothing is stored.
  void skip_missing_prefix(const Interval& origin);
  // The lost ranges of `generation` no longer count as missing. What is stored of them stays.
  void set_generation(const config::Generation& generation);
  // Whether `rule` can keep batches before the origin. It is false once the size limit has removed
  // them, unless less than half of the limit is left, so nodes do not copy them back and forth.
  [[nodiscard]] bool can_retain_more(const RetentionRule& rule, WallTime log_time) const;
  // Whether the batches before `interval` may be younger than RetentionRule::min_age at `time`.
  [[nodiscard]] bool is_protected(const Interval& interval, const RetentionRule& rule,
                                  WallTime time) const;

  [[nodiscard]] const std::vector<Interval>& get_intervals() const { return intervals_; }
  [[nodiscard]] const IndexAnnotations& get_annotations() const { return annotations_; }
  [[nodiscard]] const Interval& get_origin() const { return intervals_.front(); }
  [[nodiscard]] const config::LostHistory& get_lost_history() const { return lost_history_; }
  // The seek key after which the node stores or mirrors every batch.
  [[nodiscard]] uint64_t get_retained_seek_key() const;
  // The seek key up to which retention has removed history, as far as the index still names it.
  [[nodiscard]] uint64_t get_expired_seek_key() const;
  // The batches of interval `index`, without a lost range in which it ends. They include any other
  // lost range until the checkpoint after that range splits the interval.
  [[nodiscard]] BatchRange get_required_batches(size_t index) const;
  // The index of the first interval whose batch_count exceeds `batch`, which is the one that
  // contains it; 0 below the origin and the number of intervals beyond the last.
  [[nodiscard]] size_t find_interval(uint64_t batch) const;
  // As find_interval, by seek key.
  [[nodiscard]] size_t find_interval_by_key(uint64_t seek_key) const;
  // The rest of the extent that contains `batch`, from `batch` on.
  [[nodiscard]] std::optional<Extent> locate_batch(uint64_t batch) const;
  // Records that a scan for `batch` or a later one of its extent can start at `position`.
  void add_seek_hint(uint64_t batch, storage::Position position);
  // The same for the samples of a new extent, which stay until kMaxSeekSamples later ones follow.
  void add_seek_sample(uint64_t batch, storage::Position position);

  // The missing batches, ascending. No gap crosses a checkpoint.
  [[nodiscard]] const std::vector<BatchRange>& get_gaps() const { return gaps_; }
  // The first missing batches within `batches`.
  [[nodiscard]] std::optional<BatchRange> find_gap(BatchRange batches) const;
  // The batch_count of each checkpoint whose stored copy is absent or suspect, ascending.
  [[nodiscard]] const std::vector<uint64_t>& get_lost_checkpoints() const {
    return lost_checkpoints_;
  }
  // The required batches of each interval with a suspect one, ascending.
  [[nodiscard]] const std::vector<BatchRange>& get_suspect_ranges() const {
    return suspect_ranges_;
  }
  // Whether the required `batches` of an interval have a gap or are suspect.
  [[nodiscard]] bool needs_repair(BatchRange batches) const;
  [[nodiscard]] bool has_all_batches() const { return gaps_.empty() && suspect_ranges_.empty(); }
  [[nodiscard]] bool is_complete() const { return has_all_batches() && lost_checkpoints_.empty(); }
  // The disk space of the retained batches within `batches`. Part of an interval counts pro rata.
  [[nodiscard]] uint64_t measure_disk_bytes(BatchRange batches) const;
  [[nodiscard]] uint64_t get_disk_bytes() const { return disk_bytes_; }
  // The records of every checkpoint and extent.
  [[nodiscard]] std::vector<RecordSpan> list_spans() const { return list_record_spans(intervals_); }
  // Covers the batch_count of each interval that was added, changed or removed since the last call.
  [[nodiscard]] std::vector<BatchRange> take_changed_ranges() {
    return std::exchange(changed_ranges_, {});
  }
  // Rises with every change.
  [[nodiscard]] uint64_t get_version() const { return version_; }

 private:
  struct SeekHint {
    uint64_t batch;
    storage::Position position;
  };

  // Whether the batches up to `interval` are older than `rule` allows at `time`.
  // The empty time if no checkpoint has one.
  [[nodiscard]] WallTime get_timestamp(const Interval& interval) const;
  [[nodiscard]] bool is_expired(const Interval& interval, const RetentionRule& rule,
                                WallTime time) const;
  void merge_into_next(size_t index);
  void merge_smallest_intervals();
  void remove_oldest(size_t count);
  void expire_oldest(size_t count);
  void record_expiry(uint64_t batch_count);
  void update_annotations();
  void limit_timestamps(WallTime limit);
  void add_changed_range(BatchRange batch_counts);
  // Every change to the intervals ends here. Those in [first, end) have replaced all that followed
  // interval `first - 1`, up to the last of them. The cost depends only on that range.
  void record_change(size_t first, size_t end);
  void record_checkpoint_change(uint64_t batch_count);

  std::vector<Interval> intervals_;
  IndexAnnotations annotations_;
  config::LostHistory lost_history_;
  // In RAM only, because a restart reads the untrimmed logs.
  RecordSpan suspect_records_;
  // The oldest is dropped at kMaxSeekHints.
  std::deque<SeekHint> seek_hints_;
  // In ascending batch.
  std::deque<SeekHint> seek_samples_;
  std::vector<BatchRange> gaps_;
  std::vector<BatchRange> suspect_ranges_;
  std::vector<uint64_t> lost_checkpoints_;
  // At kMaxChangedRanges, they become one range that covers everything.
  std::vector<BatchRange> changed_ranges_;
  // At least that of every interval.
  WallTime max_timestamp_;
  uint64_t disk_bytes_ = 0;
  uint64_t version_ = 0;
  uint64_t held_batch_ = UINT64_MAX;
};

}  // namespace fenceline::memory
