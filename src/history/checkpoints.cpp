#include "history/checkpoints.h"

#include "base/error.h"

namespace fenceline::history {

Result<consensus::CheckpointState> decode_state(const LoadedCheckpoint& loaded) {
  const std::optional<consensus::CheckpointState> state =
      loaded.state.empty() ? consensus::CheckpointState{}
                           : consensus::decode_checkpoint_state(loaded.state);
  if (!state) {
    return make_error(ErrorCode::kCorrupt,
                      "the checkpoint has an unknown format; use the cluster's release");
  }
  return *state;
}

}  // namespace fenceline::history
