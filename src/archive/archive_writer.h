// Adds one generation's decided history to an archive. It skips what the archive already holds, so
// a restarted writer, or a second one, needs no coordination.
//
// Invariant: write_checkpoint succeeds only if the archive lists every batch since the previous
// checkpoint, and those batches hash to the new one. So each checkpoint is a contiguous watermark.
// After a failure, only start_at and resume_at are valid.
// Limit: it keeps 32 bytes for each batch after the last checkpoint.
// Thread: one at a time. Every call blocks.
#pragma once

#include <deque>

#include "archive/catalog.h"
#include "archive/objects.h"

namespace fenceline::archive {

// Callers collect batches up to about this size for one call of write_batches.
inline constexpr size_t kSegmentBytes = 16 * kMiB;

class ArchiveWriter {
 public:
  // `store` must outlive the writer.
  ArchiveWriter(ObjectStore& store, const config::ClusterId& cluster_id,
                const config::SignedGeneration& generation)
      : store_(store),
        cluster_id_(cluster_id),
        generation_(generation),
        catalog_(store, generation.statement) {}

  // These write nothing.

  // Fails if the archive belongs to another cluster.
  [[nodiscard]] Result<> check_cluster();
  // Whether the archive holds a checkpoint of any generation, also of an abandoned history.
  [[nodiscard]] Result<bool> has_any_checkpoint();
  [[nodiscard]] Result<std::optional<CheckpointName>> find_last_checkpoint(
      uint64_t max_batch_count = kMaxBatchCount);
  // The first batch in [first_batch, end_batch) that the archive lacks.
  [[nodiscard]] Result<std::optional<uint64_t>> find_missing_batch(uint64_t first_batch,
                                                                   uint64_t end_batch);

  // Makes the generation visible to readers. Fails as check_cluster does.
  [[nodiscard]] Result<> write_generation(const std::optional<BackupManifest>& backup = {});
  // The same without that check, for an object that a lifecycle rule may have removed since.
  [[nodiscard]] Result<> put_generation(const std::optional<BackupManifest>& backup = {});

  // Stores `checkpoint`, and continues after it. Returns whether the archive lacks the batch before
  // it although it has an earlier checkpoint.
  [[nodiscard]] Result<bool> start_at(CheckpointObject checkpoint);
  // Continues after the archive's checkpoint `name`. Fails unless that has `history_digest`.
  [[nodiscard]] Result<> resume_at(const CheckpointName& name,
                                   const crypto::Digest& history_digest);
  // `batches` follow get_batch_count().
  [[nodiscard]] Result<> write_batches(memory::PackedRegisters batches);
  // `checkpoint` lies between the last one and get_batch_count().
  [[nodiscard]] Result<> write_checkpoint(CheckpointObject checkpoint);

  [[nodiscard]] uint64_t get_batch_count() const {
    return checkpoint_.batch_count + digests_.size() - 1;
  }
  [[nodiscard]] const CheckpointName& get_last_checkpoint() const { return checkpoint_; }

 private:
  [[nodiscard]] const crypto::Digest& get_digest(uint64_t batch_count) const {
    return digests_.at(batch_count - checkpoint_.batch_count);
  }
  // The first batch from `batch` on that the archive lacks, up to get_batch_count().
  [[nodiscard]] Result<uint64_t> skip_stored_batches(uint64_t batch);
  // Returns the archive's previous checkpoint, or the same one if that was stored already.
  [[nodiscard]] Result<std::optional<CheckpointName>> store_checkpoint(CheckpointObject checkpoint);

  ObjectStore& store_;
  config::ClusterId cluster_id_;
  config::SignedGeneration generation_;
  Catalog catalog_;
  CheckpointName checkpoint_;
  // The history digest at that checkpoint, and after each later batch.
  std::deque<crypto::Digest> digests_{1};
};

}  // namespace fenceline::archive
