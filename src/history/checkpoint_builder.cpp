#include "history/checkpoint_builder.h"

#include "base/error.h"
#include "learner/formats.h"

namespace fenceline::history {

Result<> CheckpointBuilder::restore_checkpoint(const LoadedCheckpoint& base) {
  const auto state = base.state.empty() ? learner::CheckpointState{}
                                        : learner::decode_checkpoint_state(base.state);
  if (!state || !machine_.restore_checkpoint(state->listener_state)) {
    return make_error(ErrorCode::kCorrupt,
                      "the checkpoint has an unknown format; use the cluster's release");
  }
  checkpoint_ = base.certified.checkpoint;
  term_ = state->term;
  history_bytes_ = state->history_bytes;
  return {};
}

void CheckpointBuilder::apply_batch(ByteView value) {
  const learner::BatchRegister batch = learner::decode_batch_register(value);
  term_ = std::max(term_, batch.term);
  history_bytes_ += value.size() + memory::kRegisterOverheadBytes;
  ++checkpoint_.batch_count;
  checkpoint_.history_digest = crypto::extend_digest(checkpoint_.history_digest, value);
  session::StateObserver observer;
  machine_.apply_batch(term_, batch.payload, observer);
}

LoadedCheckpoint CheckpointBuilder::make_checkpoint(Epoch epoch) const {
  const Bytes machine_state = machine_.encode_checkpoint();
  LoadedCheckpoint result{
      {checkpoint_},
      wire::encode(learner::CheckpointState{
          .term = term_, .history_bytes = history_bytes_, .listener_state = machine_state})};
  memory::Checkpoint& checkpoint = result.certified.checkpoint;
  checkpoint.certificate = wire::encode(learner::Certificate{
      .opening = {.epoch = epoch, .anchor_batch_count = checkpoint.batch_count}});
  checkpoint.prefix = {
      epoch, 1,
      crypto::extend_digest(memory::compute_log_seed(config_.id, epoch), checkpoint.certificate)};
  checkpoint.state_digest = crypto::compute_digest(result.state);
  checkpoint.seek_key = machine_.get_last_slot();
  checkpoint.timestamp = machine_.get_timestamp();
  return result;
}

}  // namespace fenceline::history
