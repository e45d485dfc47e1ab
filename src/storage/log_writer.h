// Group commit. Appended records collect in an open group; a trailer closes the group at a page
// boundary, and one synced write stores it. Groups share no page, and one is in flight at a time.
// A group that would leave much of its page empty stays open, and is synced to the partial-page
// file.
//
// Invariant: readable position <= durable position <= committed position <= append position, and
// the mark covers the first three before a getter returns them.
// Thread: the store's.
#pragma once

#include <deque>

#include "base/latency_histogram.h"
#include "storage/high_water_mark.h"
#include "storage/layout.h"
#include "storage/prewriter.h"
#include "storage/retry_state.h"
#include "storage/sector_table.h"
#include "storage/store.h"

namespace fenceline::storage {

class LogWriter {
 public:
  // Appends below AppendPriority::kCheckpoint are refused while this many bytes wait for the disk.
  static constexpr uint64_t kMaxUnsyncedBytes = 128 * kMiB;

  // The log continues at `end`, a page boundary after which the segments hold only zeros and stale
  // sectors.
  LogWriter(Disk& disk, HighWaterMark& mark, const LogLayout& layout, const StoreOptions& options,
            Position end);

  [[nodiscard]] std::optional<Position> append(std::initializer_list<ByteView> parts,
                                               AppendPriority priority, Position allocated_end);
  void request_commit() { requested_commit_position_ = get_append_position(); }
  // Makes the records below `position` readable without delay.
  void request_sync(Position position);
  TimePoint poll(TimePoint now, Position allocated_end);

  [[nodiscard]] size_t get_max_payload_bytes() const;
  [[nodiscard]] Position get_append_position() const { return open_group_.get_end(); }
  [[nodiscard]] Position get_committed_position() const { return committed_position_; }
  [[nodiscard]] Position get_durable_position() const { return durable_position_; }
  // The records below it are durable in the segments.
  [[nodiscard]] Position get_readable_position() const {
    return align_down(durable_position_, kPageBytes);
  }
  [[nodiscard]] const RetryState& get_retry_state() const { return retry_; }
  [[nodiscard]] const Prewriter& get_prewriter() const { return prewriter_; }
  [[nodiscard]] Prewriter& get_prewriter() { return prewriter_; }
  void collect_metrics(Metrics& metrics) const;

 private:
  struct Group {
    Position begin = 0;
    Bytes bytes;

    [[nodiscard]] Position get_end() const { return begin + bytes.size(); }
  };

  [[nodiscard]] Position get_trailer_end() const;
  void close_group(Position end);
  [[nodiscard]] bool is_sync_due(TimePoint now) const;
  // `request` makes the log durable up to `end`.
  void submit_write(TimePoint now, DiskRequest request, Position end);
  void submit_partial_page(TimePoint now);
  void complete_write(const Result<Bytes>& result, Position end);
  void release_oldest_group();
  void stage_groups(TimePoint now);
  // Returns whether all of `group` is committed.
  bool stage_group(const Group& group);

  Disk& disk_;
  HighWaterMark& mark_;
  LogLayout layout_;
  // False with Durability::kMemory, where no reply waits for a sync.
  bool is_sync_urgent_;
  Prewriter prewriter_;
  SectorTableWriter table_writer_;
  // The closed groups that are not durable, in log order.
  std::deque<Group> closed_groups_;
  Group open_group_;
  std::vector<Bytes> spare_buffers_;
  Bytes partial_page_slot_;
  size_t next_slot_index_ = 0;
  bool is_write_in_flight_ = false;
  Position committed_position_;
  Position durable_position_;
  Position requested_commit_position_ = 0;
  Position requested_sync_position_ = 0;
  Duration background_sync_interval_;
  TimePoint next_background_sync_time_;
  RetryState retry_;

  // Set until the poll after the completion of that write.
  std::optional<TimePoint> submit_time_;
  LatencyHistogram sync_latency_;
  uint64_t sync_count_ = 0;
  uint64_t synced_bytes_ = 0;
  uint64_t trailer_bytes_ = 0;
  uint64_t refused_append_count_ = 0;
  uint64_t unstaged_bytes_ = 0;
};

}  // namespace fenceline::storage
