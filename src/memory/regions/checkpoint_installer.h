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

  // `buffer` holds the encoded checkpoint for the lifetime of this object.
  CheckpointInstaller(NodeContext& context, const StoredCheckpoint& stored, Bytes& buffer);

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
