#include "history/state_replay.h"

#include "base/error.h"
#include "history/checkpoints.h"

namespace fenceline::history {

Result<> StateReplay::restore_checkpoint(const LoadedCheckpoint& loaded) {
  const Result<learner::CheckpointState> decoded = decode_state(loaded);
  FENCELINE_RETURN_IF_ERROR(decoded);
  FENCELINE_RETURN_IF_ERROR(learner::read_active_format(decoded->listener_state));
  term_ = decoded->term;
  batch_count_ = loaded.certified.checkpoint.batch_count;
  history_digest_ = loaded.certified.checkpoint.history_digest;
  if (!state_.restore_checkpoint(decoded->listener_state)) {
    return make_error(ErrorCode::kCorrupt, "the checkpoint after {} batches is malformed",
                      batch_count_);
  }
  return {};
}

void StateReplay::apply_batch(ByteView batch_register) {
  session::StateObserver observer;
  apply_batch(batch_register, observer);
}

void StateReplay::apply_batch(ByteView batch_register, session::StateObserver& observer) {
  const learner::BatchRegister batch = learner::decode_batch_register(batch_register);
  term_ = std::max(term_, batch.term);
  state_.apply_batch(term_, batch.payload, observer);
  ++batch_count_;
  history_digest_ = crypto::extend_digest(history_digest_, batch_register);
}

Result<> StateReplay::check_checkpoint(const LoadedCheckpoint& loaded) const {
  const memory::Checkpoint& checkpoint = loaded.certified.checkpoint;
  const Result<learner::CheckpointState> decoded = decode_state(loaded);
  FENCELINE_RETURN_IF_ERROR(decoded);
  if (checkpoint.history_digest != history_digest_ ||
      checkpoint.seek_key != state_.get_last_slot() ||
      !state_.matches_checkpoint(decoded->listener_state)) {
    return make_error(ErrorCode::kCorrupt,
                      "the checkpoint after {} batches differs from the result of replaying them",
                      checkpoint.batch_count);
  }
  return {};
}

}  // namespace fenceline::history
