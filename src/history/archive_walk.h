// Visits the history of an archive or a backup in order, for `restore`, `verify` and `export`.
//
// Invariant: every batch is checked against the history digest, and so is every checkpoint. The
// walk skips no object that exists. It crosses a gap only if the archive continued at the end of a
// range that the operator had accepted as lost; any other missing object ends it with an error.
// Thread: that of the reader. The functions block.
#pragma once

#include "archive/archive_reader.h"
#include "config/lost_history.h"
#include "history/node_reader.h"

namespace fenceline::history {

struct ArchiveOptions {
  // A directory or an s3:// address.
  std::string location;
  // The default is the archive's latest.
  std::optional<uint64_t> generation;
};

// A reader with its store.
struct OpenArchive {
  std::unique_ptr<archive::ObjectStore> store;
  archive::ArchiveReader reader;
};

[[nodiscard]] Result<OpenArchive> open_archive(const ArchiveOptions& options,
                                               const config::ClusterConfig& config);

// Opens it as ArchiveReader::open_history does, unless it belongs to another cluster.
[[nodiscard]] Result<OpenArchive> open_archive_history(const std::string& location,
                                                       const archive::GenerationObject& generation);

class HistoryVisitor {
 public:
  virtual ~HistoryVisitor() = default;

  // The history starts at `loaded`, or continues there after a lost range.
  [[nodiscard]] virtual Result<> on_start(const LoadedCheckpoint& loaded) = 0;
  [[nodiscard]] virtual Result<> on_batch(ByteView batch) = 0;
  // The batches so far lead to `loaded`.
  [[nodiscard]] virtual Result<> on_checkpoint(const LoadedCheckpoint& loaded) = 0;
  // The walk ends once this is true.
  [[nodiscard]] virtual bool is_done() const { return false; }
};

// The oldest checkpoint with `from_slot` 0. Otherwise the last one before that slot, and if
// possible before the session events that precede it.
[[nodiscard]] Result<archive::CheckpointName> find_archive_start(archive::ArchiveReader& reader,
                                                                 uint64_t from_slot);

// Visits `start` and the history after it, up to `end_batch` and its checkpoint.
[[nodiscard]] Result<> walk_archive(archive::ArchiveReader& reader,
                                    const config::ClusterConfig& config,
                                    const archive::CheckpointName& start, uint64_t end_batch,
                                    HistoryVisitor& visitor);
// The same after `position`, which the visitor has reached already.
[[nodiscard]] Result<> continue_walk(archive::ArchiveReader& reader,
                                     const config::ClusterConfig& config,
                                     archive::Position position, uint64_t end_batch,
                                     HistoryVisitor& visitor);

}  // namespace fenceline::history
