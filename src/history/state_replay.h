// Recomputes the history digest and the replicated state from a checkpoint and the batches after
// it.
//
// Thread: that of its owner.
#pragma once

#include "history/node_reader.h"
#include "session/state_machine.h"

namespace fenceline::history {

class StateReplay {
 public:
  // `config` must outlive the replay.
  explicit StateReplay(const config::ClusterConfig& config) : state_(config) {}

  [[nodiscard]] Result<> restore_checkpoint(const LoadedCheckpoint& loaded);
  void apply_batch(ByteView batch_register);
  void apply_batch(ByteView batch_register, session::StateObserver& observer);
  // Fails with kCorrupt unless `loaded` is the checkpoint of the batches so far.
  [[nodiscard]] Result<> check_checkpoint(const LoadedCheckpoint& loaded) const;

  [[nodiscard]] const session::StateMachine& get_state() const { return state_; }
  [[nodiscard]] uint64_t get_batch_count() const { return batch_count_; }
  [[nodiscard]] const crypto::Digest& get_history_digest() const { return history_digest_; }

 private:
  session::StateMachine state_;
  uint64_t term_ = 0;
  uint64_t batch_count_ = 0;
  crypto::Digest history_digest_{};
};

}  // namespace fenceline::history
