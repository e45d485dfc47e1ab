#include "history/checkpoints.h"

#include "base/error.h"

namespace fenceline::history {

Result<learner::CheckpointState> decode_state(const LoadedCheckpoint& loaded) {
  const std::optional<learner::CheckpointState> state =
      loaded.state.empty() ? learner::CheckpointState{}
                           : learner::decode_checkpoint_state(loaded.state);
  if (!state) {
    return make_error(ErrorCode::kCorrupt,
                      "the checkpoint has an unknown format; use the cluster's release");
  }
  return *state;
}

}  // namespace fenceline::history
