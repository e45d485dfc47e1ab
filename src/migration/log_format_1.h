// Reads the batches and checkpoints of format version 1, which stored histories still hold.
//
// Invariant: the rules here never change. Replaying version 1 batches yields exactly the state that
// decoding the checkpoint after them yields. Thread: any.
#pragma once

#include "session/log_state.h"

namespace fenceline::migration::log_format_1 {

using session::LogState;
using session::StateObserver;

// Whether the batch or checkpoint `bytes` states version 1.
[[nodiscard]] inline bool has_version(ByteView bytes) { return !bytes.empty() && bytes[0] == 1; }

// A malformed batch is empty.
void apply_batch(const config::ClusterConfig& config, uint64_t term, ByteView batch,
                 LogState& state, StateObserver& observer);

[[nodiscard]] std::optional<LogState> decode_checkpoint(const config::ClusterConfig& config,
                                                        ByteView checkpoint);

}  // namespace fenceline::migration::log_format_1
