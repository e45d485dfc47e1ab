// What the consensus layer adds to the opaque batches and checkpoint states that it stores.
// Thread: any; these are values and pure functions.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/fields.h"
#include "fenceline/result.h"

namespace fenceline::learner {

// Every log register after the certificate: a uint64 term, then the payload up to the end. Memory
// nodes refuse a term above the epoch's.
struct BatchRegister {
  uint64_t term = 0;
  ByteView payload;
};

// Replaces the contents of `output`.
void encode_batch_register(const BatchRegister& batch, Bytes& output);
// A register that is too short decodes as an empty batch of term 0.
[[nodiscard]] BatchRegister decode_batch_register(ByteView bytes);

// The state that a checkpoint's digest covers.
struct CheckpointState {
  static constexpr uint8_t kVersion = 1;

  uint8_t version = kVersion;
  // The highest term of any batch in the history.
  uint64_t term = 0;
  // The size of the history, with memory::kRegisterOverheadBytes for each batch.
  uint64_t history_bytes = 0;
  // What Snapshot::append_state yields. It is the last field, so it can be appended in parts.
  ByteView listener_state;
  FENCELINE_FIELDS(version, term, history_bytes, listener_state)
};

[[nodiscard]] std::optional<CheckpointState> decode_checkpoint_state(ByteView bytes);

// The log's active format at a checkpoint, which is the first byte of its `listener_state`; 0 for
// the empty state. Fails if this release lacks that format.
[[nodiscard]] Result<FormatLevel> read_active_format(ByteView listener_state);

}  // namespace fenceline::learner
