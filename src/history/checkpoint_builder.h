// Applies batches to a checkpoint, to compute a later one as a replica would.
//
// Thread: one.
#pragma once

#include "history/node_reader.h"
#include "session/state_machine.h"

namespace fenceline::history {

class CheckpointBuilder {
 public:
  // `config` must outlive this object.
  explicit CheckpointBuilder(const config::ClusterConfig& config)
      : config_(config), machine_(config) {}

  [[nodiscard]] Result<> restore_checkpoint(const LoadedCheckpoint& base);
  void apply_batch(ByteView value);
  // The checkpoint at an opening of `epoch` that no replica has signed.
  [[nodiscard]] LoadedCheckpoint make_checkpoint(Epoch epoch) const;

  [[nodiscard]] const session::StateMachine& get_machine() const { return machine_; }
  [[nodiscard]] uint64_t get_term() const { return term_; }
  [[nodiscard]] uint64_t get_batch_count() const { return checkpoint_.batch_count; }
  [[nodiscard]] const crypto::Digest& get_history_digest() const {
    return checkpoint_.history_digest;
  }

 private:
  const config::ClusterConfig& config_;
  session::StateMachine machine_;
  memory::Checkpoint checkpoint_;
  uint64_t term_ = 0;
  uint64_t history_bytes_ = 0;
};

}  // namespace fenceline::history
