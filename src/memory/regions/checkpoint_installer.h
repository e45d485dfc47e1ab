// Verifies the state of one checkpoint and appends it to the log, both in small timed steps, so
// that no register waits for the hash or the write of several megabytes.
//
// Invariant: nothing is appended before the whole state has matched its digest.
// Thread: the memory node's.
#pragma once

#include "memory/node_context.h"

namespace fenceline::memory {

class CheckpointInstaller {
 public:
  enum class Status { kInProgress, kInstalled, kBadState, kRefused };

  // `encoded` is a StoredCheckpoint of `checkpoint` with a state of `state_size` bytes, and
  // outlives this object.
  CheckpointInstaller(NodeContext& context, const Checkpoint& checkpoint, ByteView encoded,
                      size_t state_size);

  // Runs the steps that are due. The checkpoint must be newer than the installed one.
  [[nodiscard]] Status poll();
  [[nodiscard]] TimePoint get_deadline() const { return next_step_time_; }
  // Hashes the rest of the state at once, and returns whether it matches its digest.
  [[nodiscard]] bool verify_state();

 private:
  NodeContext& context_;
  Checkpoint checkpoint_;
  crypto::Hasher hasher_;
  ByteView unhashed_bytes_;
  std::optional<bool> is_state_valid_;
  ByteView encoded_;
  size_t appended_size_ = 0;
  RecordSpan parts_;
  TimePoint next_step_time_;
};

}  // namespace fenceline::memory
