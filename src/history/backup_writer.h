// Writes a backup, batch by batch, in the format of an archive.
//
// Thread: one. Every call blocks.
#pragma once

#include "archive/archive_writer.h"
#include "history/node_reader.h"

namespace fenceline::history {

class BackupWriter {
 public:
  // `store` must be empty, and outlive the writer.
  BackupWriter(archive::ObjectStore& store, const config::ClusterId& cluster_id,
               const config::SignedGeneration& generation,
               std::vector<memory::NodeChange> node_changes)
      : store_(store),
        generation_(generation.statement.number),
        node_changes_(std::move(node_changes)),
        writer_(store, cluster_id, generation) {}

  // The last checkpoint written.
  [[nodiscard]] const memory::Checkpoint& get_checkpoint() const { return checkpoint_; }
  // The end of the batches written.
  [[nodiscard]] uint64_t get_batch_count() const {
    return writer_.get_batch_count() + buffered_count_;
  }
  // After a failed call, no further one is valid.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

  // Writes the checkpoint at which the history starts. It must be the first call. `is_expired`
  // states that a retention rule removed the earlier history.
  [[nodiscard]] Result<> write_origin(const LoadedCheckpoint& origin, bool is_expired);
  [[nodiscard]] Result<> write_batch(ByteView batch);
  // Fails unless the batches since the last checkpoint lead to this one.
  [[nodiscard]] Result<> write_checkpoint(const LoadedCheckpoint& loaded);
  // The same without that check, for the checkpoint after a lost range.
  [[nodiscard]] Result<> skip_to_checkpoint(const LoadedCheckpoint& loaded);
  // Writes `logs`, and then the object without which readers refuse the backup.
  [[nodiscard]] Result<> finish_backup(const archive::UntrimmedLogsObject& logs);

 private:
  // Writes the buffered batches, and then runs `write`.
  [[nodiscard]] Result<> flush_batches(const std::function<Result<>()>& write);

  archive::ObjectStore& store_;
  uint64_t generation_;
  std::vector<memory::NodeChange> node_changes_;
  archive::ArchiveWriter writer_;
  memory::Checkpoint checkpoint_;
  bool is_origin_expired_ = false;
  Bytes buffer_;
  uint64_t buffered_count_ = 0;
  bool has_failed_ = false;
};

}  // namespace fenceline::history
