// What the decided log delivers to the layer above it. Batches and checkpoint states are opaque
// bytes here. Every callback runs on the core thread, inside the poll of the object that makes it.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/time.h"
#include "fenceline/result.h"
#include "wire/message.h"

namespace fenceline::learner {

class RegisterQueue;

struct DecidedBatch {
  // The position in the decided history, from 1.
  uint64_t number = 0;
  // The term in which the batch was first proposed. It never decreases, and no leader can name a
  // term above its own.
  uint64_t term = 0;
  // Untrusted, and valid only during the callback. Empty in a heartbeat.
  ByteView payload;
  // The causal path up to the decision; zero for a batch that was not decided as it arrived.
  wire::CausalPath path;
  // During a replay, the registers of this batch and of the following ones that have arrived,
  // indexed by `number` - 1. Otherwise null.
  const RegisterQueue* buffered_batches = nullptr;
  // The register that holds `payload`, as the history digest covers it.
  ByteView value;
};

class LearnerListener {
 public:
  virtual ~LearnerListener() = default;

  // Replaces the listener's state by the one after `batch_count` batches. `state` is that of a
  // certified Snapshot, or empty at the start of the log. It precedes the first batch, and recurs
  // when a learner skips ahead.
  virtual void on_restore(uint64_t batch_count, ByteView state) = 0;
  // Called once for each batch, in order and without gaps.
  virtual void on_batch(const DecidedBatch& batch) = 0;
  // The learner has stopped for good, because retention removed the history that it needs.
  virtual void on_learner_error(const Error& /*error*/) {}
};

// The listener's state after the last delivered batch: a deterministic function of the history.
struct Snapshot {
  // Never decreases along the history. LearnerOptions::start_before_seek_key searches by it.
  uint64_t seek_key = 0;
  // For retention by age.
  WallTime timestamp;
  // Appends the next part of the state as it was at the snapshot. Returns whether more remains. It
  // is not called after the next snapshot or restore.
  std::function<bool(Bytes&)> append_state;
};

class ReplicaListener : public LearnerListener {
 public:
  [[nodiscard]] virtual Snapshot create_snapshot() = 0;
  // The signatures that a replay of the delivered history checks: a function of that history.
  [[nodiscard]] virtual uint64_t get_signature_count() const = 0;
  // How many times the configured interval should lie between two checkpoints, from 1: a function
  // of the delivered history too.
  [[nodiscard]] virtual uint64_t get_checkpoint_interval_factor() const { return 1; }
  // A memory node has entered `term`. All suspicions are cleared.
  virtual void on_term_change(uint64_t term) = 0;
  // This process may propose. Every batch that precedes its first proposal has been delivered, and
  // until on_leadership_lost its proposals are decided in order, once each, across aborts too.
  virtual void on_leadership_gained() = 0;
  // Each undelivered proposal is either decided later or dropped.
  virtual void on_leadership_lost() = 0;
};

}  // namespace fenceline::learner
