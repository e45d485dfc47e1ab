// The stored part of the StreamIndex: chunks in an SQLite file, whose name carries the version.
//
// Invariant: the file describes the log up to IndexState::next_slot exactly. A power cut can lose
// the latest updates, which the log then supplies again.
// Limit: `max_bytes`; beyond it the oldest chunks are deleted, and the numbering continues.
// Thread: one at a time. Every method blocks on the disk.
#pragma once

#include <vector>

#include "gateway/database.h"
#include "gateway/stream_reader.h"

namespace fenceline::gateway {

inline constexpr int kIndexFormatVersion = 1;

struct IndexState {
  // The index has seen the slots from `first_slot` to below `next_slot`.
  uint64_t first_slot = 1;
  uint64_t next_slot = 1;
  uint64_t generation = 0;
};

struct StreamUpdate {
  StreamId id = 0;
  uint64_t end_number = 1;
  // Deletes the stream's stored chunks first.
  bool is_restarted = false;
  std::vector<Chunk> chunks;
};

struct IndexUpdate {
  IndexState state;
  // Deletes all stored streams first.
  bool is_restarted = false;
  std::vector<StreamUpdate> streams;
};

class IndexFile {
 public:
  IndexFile(const std::filesystem::path& path, uint64_t max_bytes);

  // The state and the end of every stream, without chunks.
  [[nodiscard]] Result<IndexUpdate> read_summary();
  // Atomic for whoever opens the file next. After an error, every method fails.
  [[nodiscard]] Result<> write_update(const IndexUpdate& update);
  // Adds stored messages to `reader`, and leaves it suspended or failed. On an error, the caller
  // must fail it.
  [[nodiscard]] Result<> fill_reader(StreamReader& reader);

 private:
  void delete_oldest_chunks();

  Database database_;
  uint64_t max_bytes_;
};

}  // namespace fenceline::gateway
