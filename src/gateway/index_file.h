// The stored part of the StreamIndex: chunks in an SQLite file, whose name carries the version.
//
// Invariant: the file describes the log up to IndexState::next_slot exactly. A power cut can lose
// the latest updates, which the log then supplies again.
// Every value that it returns has passed a checksum, and a missing row counts as damage.
// No statement visits more chunks than it returns or deletes.
// Limit: `max_bytes`; beyond it the oldest chunks are deleted, and the numbering continues.
// Thread: one at a time. Every method blocks on the disk.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "gateway/database.h"
#include "gateway/log_position.h"
#include "gateway/stream_reader.h"

namespace fenceline::gateway {

inline constexpr int kIndexFormatVersion = 1;
inline constexpr const char* kDiskFullMessage = "the gateway's index disk is full";
inline constexpr const char* kWriteErrorMessage = "writes to the gateway's index disk fail";

struct IndexState {
  // The index has seen the slots from `first_slot` to below `next_slot`.
  uint64_t first_slot = 1;
  uint64_t next_slot = 1;
  uint64_t generation = 0;
  // Session events take no slot, so a drop copy also needs these three of SubscriberOptions.
  uint64_t delivered_batch_count = 0;
  uint64_t last_event_batch = 0;
  // 0 if it is unknown.
  uint64_t session_digest = 0;

  [[nodiscard]] LogPosition get_end_position() const { return {next_slot - 1, last_event_batch}; }

  friend bool operator==(const IndexState&, const IndexState&) = default;
};

struct StreamUpdate {
  StreamId id = 0;
  uint64_t end_number = 1;
  // Unless it is 0, the slot at which the numbers started again. The stored chunks are deleted.
  uint64_t restart_slot = 0;
  std::vector<Chunk> chunks;
};

struct IndexUpdate {
  IndexState state;
  // Deletes all stored streams first.
  bool is_restarted = false;
  // IndexFile::start_update requires ascending identifiers.
  std::vector<StreamUpdate> streams;
};

class IndexFile {
 public:
  // Only a file with `has_session_events` stores the batch numbers of IndexState.
  IndexFile(const std::filesystem::path& path, uint64_t max_bytes, bool has_session_events = false);

  // The state and the end of every stream, without chunks. It precedes all other calls.
  [[nodiscard]] Result<IndexUpdate> read_summary();
  // Completes the previous update, and writes the first transaction of `update`. An update is
  // atomic for whoever opens the file next. After an error, every method fails.
  [[nodiscard]] Result<> start_update(IndexUpdate update);
  // Writes transactions of the incomplete update until `deadline`, but at least one.
  [[nodiscard]] Result<> continue_update(TimePoint deadline);
  [[nodiscard]] bool has_incomplete_update() const { return update_.has_value(); }
  // Why the disk refused the last transaction, or null. That is no error: the update stays
  // incomplete and readable, and continue_update repeats the transaction.
  [[nodiscard]] const char* get_write_problem() const;
  [[nodiscard]] bool is_disk_full() const {
    return write_failure_ == Database::WriteFailure::kDiskFull;
  }
  // Adds the messages of the file and of the incomplete update to `reader`, and leaves it suspended
  // or failed. On an error, the caller must fail it. kCorrupt concerns only a chunk, and the file
  // stays usable.
  [[nodiscard]] Result<> fill_reader(StreamReader& reader);
  // The stored chunks with a wrong checksum. It reads the whole file.
  [[nodiscard]] Result<uint64_t> count_damaged_chunks();
  // Atomically returns to the end of batch `batch_count`, whose last slot is `last_slot`, and drops
  // the incomplete update. The file must have passed that batch. Fails with kHistoryChanged if it
  // cannot count the messages up to there. Only the destructor may follow an error.
  [[nodiscard]] Result<> truncate_history(uint64_t last_slot, uint64_t batch_count);

 private:
  // The file holds a stream's messages from `first_number` to below `end_number`.
  struct StoredRange {
    uint64_t first_number = 1;
    uint64_t end_number = 1;
  };

  // The position of the first unwritten chunk of the incomplete update.
  struct UpdateProgress {
    bool is_prepared = false;
    size_t stream_index = 0;
    size_t chunk_index = 0;
  };

  void create_tables();
  void load_summary();
  [[nodiscard]] Result<> load_verified_summary();
  [[nodiscard]] uint64_t compute_summary_checksum() const;
  void store_range(StreamId id, StoredRange range);
  void store_state(const IndexState& state);
  [[nodiscard]] LogPosition get_truncation_limit() const {
    return truncation_limit_.value_or(state_.get_end_position());
  }
  void raise_truncation_limit(const LogPosition& position);
  void store_summary_checksum();
  [[nodiscard]] Result<> truncate_stream(StreamId id, const LogPosition& end);
  [[nodiscard]] Result<> write_transaction();
  // Deletes the restarted streams. Returns false if it must complete in the same transaction.
  [[nodiscard]] bool prepare_update();
  // Returns true if the update is complete.
  [[nodiscard]] bool write_chunks(size_t max_bytes);
  // Deletes the chunks of an update that an earlier process left incomplete, or else some of the
  // oldest beyond `max_bytes`. Returns false if none was left to delete.
  [[nodiscard]] bool delete_obsolete_chunks();
  [[nodiscard]] uint64_t get_used_bytes();
  // A deletion needs disk space too, so a large file keeps some in reserve.
  void allocate_reserve();

  Database database_;
  std::filesystem::path reserve_path_;
  uint64_t max_bytes_;
  bool has_session_events_;
  bool may_have_stale_chunks_ = true;
  // What the file must hold. The checksum comes from these copies, so it never covers later damage.
  IndexState state_;
  std::map<StreamId, StoredRange> ranges_;
  // All deleted messages, and all without a position, are within it. The first update stores it.
  std::optional<LogPosition> truncation_limit_;
  // The incomplete update.
  std::optional<IndexUpdate> update_;
  UpdateProgress progress_;
  std::optional<Database::WriteFailure> write_failure_;
};

}  // namespace fenceline::gateway
