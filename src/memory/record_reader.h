// Reads registers, batches and checkpoints back from the store, asynchronously.
//
// Invariant: history whose read fails becomes suspect, so that Backfill verifies or replaces it.
// It stays in the index, and is never taken for the end of the history.
// Thread: the memory node's. Callbacks run inside Store::poll, and their views are valid only
// during the call. The store must not be polled after the reader is destroyed.
#pragma once

#include <functional>

#include "memory/history/history_index.h"
#include "storage/store.h"

namespace fenceline::memory {

// Checking and copying this much delays a commit by about 15 microseconds.
inline constexpr size_t kSmallReadBytes = 64 * kKiB;

// At least one value, from one read of the store.
struct ValueRun {
  PackedRegisters values;
  uint64_t count = 0;
  // Where a scan for the next value can start.
  storage::Position next_position = 0;
  // The scan passed over records that are damaged or unreadable.
  bool has_skipped_records = false;
};

class RecordReader {
 public:
  using ValueCallback = std::function<void(const Result<ValueRun>&)>;
  using CheckpointCallback = std::function<void(const Result<StoredCheckpoint>&)>;

  RecordReader(storage::Store& store, HistoryIndex& history) : store_(store), history_(history) {}

  // Reads the first values at `location`: at most `max_count`, and about `max_bytes` at most.
  void read_values(const ValueLocation& location, uint64_t max_count, size_t max_bytes,
                   ValueCallback callback) {
    scan_values({location, max_count, max_bytes, std::move(callback), std::nullopt});
  }
  // The next two fail with kOutOfRetention only if the index no longer names the records.
  // Reads the first batches of `extent`, from HistoryIndex::locate_batch, below `end_batch`.
  void read_batches(const Extent& extent, uint64_t end_batch, size_t max_bytes,
                    ValueCallback callback);
  // Reads a non-empty Interval::checkpoint_parts.
  void read_checkpoint(RecordSpan parts, CheckpointCallback callback);

  // The store reads that have completed.
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }
  // The intervals and checkpoints that have become suspect.
  [[nodiscard]] uint64_t get_damage_count() const { return damage_count_; }

 private:
  struct ValueScan {
    ValueLocation rest;
    uint64_t max_count;
    size_t max_bytes;
    ValueCallback callback;
    // Why the scan has skipped records.
    std::optional<Error> error;
    // The index after the last value in the span, if the scan may still seek.
    std::optional<uint64_t> end_index;
  };
  struct CheckpointRead {
    RecordSpan parts;
    Bytes encoded;
    CheckpointCallback callback;
  };

  void scan_values(ValueScan scan);
  // `run` has none of the values.
  void skip_run(ValueScan scan, const storage::RecordRun& run);
  void continue_scan(ValueScan scan, storage::Position position);
  [[nodiscard]] ValueRun pack_values(const storage::RecordRun& run, const ValueLocation& location,
                                     uint64_t max_count);
  void read_parts(const std::shared_ptr<CheckpointRead>& read, storage::Position begin);
  void fail_checkpoint_read(const CheckpointRead& read, const Error& error);

  storage::Store& store_;
  HistoryIndex& history_;
  Bytes packed_;
  uint64_t read_count_ = 0;
  uint64_t damage_count_ = 0;
};

}  // namespace fenceline::memory
