// Finds the decided batches among the logs that trims have removed, and indexes them as history.
//
// A checkpoint names one decided range, and the certificate of each range names the one before it.
// A node that lacks a range cannot follow the chain past it, yet may hold the only surviving copy
// of an earlier one. So nodes exchange the ranges that they could not resolve.
// Invariant: a removed log is kept while it may fill a gap that q other nodes cannot.
// Thread: the memory node's.
#pragma once

#include <list>
#include <vector>

#include "memory/history/history_index.h"
#include "memory/regions/log_region.h"

namespace fenceline::memory {

class RangeResolver {
 public:
  // With this many retired logs or unresolved ranges, the node installs no further checkpoint, so
  // its window fills and it refuses writes. Only a gap that outlasts many incomplete trims reaches
  // it.
  static constexpr size_t kMaxRetained = 256;

  RangeResolver(HistoryIndex& history, ChunkPool& pool) : history_(history), pool_(pool) {}

  // Indexes the batches below `checkpoint`, the last in the history index. They are in `live_log`,
  // which is null unless it holds the checkpoint's prefix, and in `removed_logs`.
  void resolve_trim(const Checkpoint& checkpoint, const LogRegion* live_log,
                    std::vector<LogRegion> removed_logs);
  // These fill gaps from the retired logs, with what a peer knows to be decided.
  void resolve_checkpoint(const Checkpoint& checkpoint);
  void resolve_range(DecidedRange range);
  // Fills gaps likewise, but a log that is not retired adds no unresolved range.
  void resolve_witnessed_ranges(const std::vector<DecidedRange>& ranges);
  // Call when this node has all batches below its checkpoint.
  void release_logs();
  // Call when each of q other nodes has them. The logs that end after `min_position` stay while
  // there are few: if those q disks are lost, they hold the last copy of their batches.
  void release_replicated_logs(storage::Position min_position);

  [[nodiscard]] const std::vector<DecidedRange>& get_unresolved_ranges() const {
    return unresolved_ranges_;
  }
  [[nodiscard]] bool is_full() const {
    return std::max(retired_logs_.size(), unresolved_ranges_.size()) >= kMaxRetained;
  }
  [[nodiscard]] size_t get_retired_log_count() const { return retired_logs_.size(); }

  // The first batches of `batches` in the highest retired log from `first_term` on that holds the
  // first one. Nothing proves them decided.
  [[nodiscard]] std::optional<Extent> locate_retired_batches(BatchRange batches,
                                                             uint64_t first_term) const;

  [[nodiscard]] ResolverSnapshot make_snapshot() const;
  // Adds a retired log, into which the caller reloads the registers.
  LogRegion& restore_log(const LogSnapshot& snapshot);
  void add_unresolved_range(const DecidedRange& range);

 private:
  // Follows the anchors from `range`. Returns the first range that no retired log holds, if any.
  std::optional<DecidedRange> index_ranges(DecidedRange range);
  void index_batches(const DecidedRange& range, const LogRegion& log);
  void drop_newest_logs(size_t count);

  HistoryIndex& history_;
  ChunkPool& pool_;
  std::list<LogRegion> retired_logs_;
  std::vector<DecidedRange> unresolved_ranges_;
};

}  // namespace fenceline::memory
