// Decodes the checkpoints that memory nodes store.
//
// Thread: any.
#pragma once

#include "history/node_reader.h"
#include "learner/formats.h"

namespace fenceline::history {

// The result points into `loaded`.
[[nodiscard]] Result<learner::CheckpointState> decode_state(const LoadedCheckpoint& loaded);

}  // namespace fenceline::history
