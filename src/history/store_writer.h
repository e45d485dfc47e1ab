// Builds a memory node's store from checkpoints and batches, through memory::NodeState.
//
// After a failed call, no further one is valid.
// Thread: one. Every call blocks while the disk is behind.
#pragma once

#include "history/node_reader.h"
#include "memory/node_state.h"
#include "storage/posix_disk.h"

namespace fenceline::history {

class StoreWriter {
 public:
  // Locks `directory`, and removes the files that an interrupted writer left in it. Readers judge
  // the logs by the membership of `generation`.
  [[nodiscard]] static Result<StoreWriter> create(const config::ClusterConfig& config,
                                                  uint64_t generation,
                                                  const std::filesystem::path& directory);

  // Writes the checkpoint at which the history starts. It must be the first call. `is_expired`
  // states that a retention rule removed the earlier history.
  [[nodiscard]] Result<> write_origin(const LoadedCheckpoint& origin, bool is_expired = false);
  [[nodiscard]] Result<> write_batch(ByteView batch);
  // Fails unless the batches since the last checkpoint lead to this one.
  [[nodiscard]] Result<> write_checkpoint(const LoadedCheckpoint& loaded);
  // The same without that check, for the checkpoint after a lost range.
  [[nodiscard]] Result<> skip_to_checkpoint(const LoadedCheckpoint& loaded);
  // Writes the registers of `prefix` from `first_index` on, and the proof that its part `decided`
  // is decided.
  [[nodiscard]] Result<> write_log(const memory::LogPrefix& prefix, uint64_t first_index,
                                   memory::PackedRegisters registers,
                                   const memory::LogPrefix& decided);
  // Writes `control` and `generation`, syncs everything, and then sets the mark identifier.
  [[nodiscard]] Result<> finish_store(const memory::ControlState& control,
                                      const memory::GenerationState& generation,
                                      uint64_t mark_identifier);

 private:
  StoreWriter() = default;

  [[nodiscard]] Result<> install_checkpoint(const LoadedCheckpoint& loaded);
  // Polls the store until `write` finds room.
  [[nodiscard]] Result<> retry_write(const std::function<bool()>& write);

  uint32_t replica_count_ = 0;
  std::unique_ptr<storage::PosixDisk> disk_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<memory::NodeState> state_;
  // The batches since the last checkpoint, and the history digest after them.
  memory::Extent extent_;
  crypto::Digest history_digest_{};
};

}  // namespace fenceline::history
