#include "history/unproven_tail.h"

#include "base/error.h"
#include "client/subscriber/stream_decoder.h"
#include "crypto/aead.h"
#include "history/checkpoints.h"
#include "history/state_replay.h"

namespace fenceline::history {

Result<std::optional<UnprovenTail>> make_unproven_tail(const config::ClusterConfig& config,
                                                       uint64_t generation,
                                                       const CheckpointBuilder& builder,
                                                       const std::vector<Bytes>& batches,
                                                       uint64_t max_slot) {
  UnprovenTail tail{generation, builder.make_checkpoint({})};
  StateReplay replay(config);
  FENCELINE_RETURN_IF_ERROR(replay.restore_checkpoint(tail.base));
  for (const Bytes& batch : batches) {
    replay.apply_batch(batch);
    if (replay.get_state().get_last_slot() > max_slot) {
      break;
    }
    tail.batches.push_back(batch);
    tail.last_slot = replay.get_state().get_last_slot();
  }
  return tail.last_slot < tail.get_first_slot() ? std::nullopt : std::optional(std::move(tail));
}

Result<> decrypt_orders(const UnprovenTail& tail, const config::ClusterConfig& config,
                        const config::StreamKeyRing& stream_keys,
                        const std::function<void(const DeliveredOrder&)>& on_order) {
  FENCELINE_RETURN_IF_ERROR(crypto::validate_aead_support());
  const Result<learner::CheckpointState> state = decode_state(tail.base);
  FENCELINE_RETURN_IF_ERROR(state);
  const SubscriberOptions options{.from_slot = tail.get_first_slot(), .on_order = on_order};
  client::StreamDecoder decoder(config, stream_keys, options);
  FENCELINE_RETURN_IF_ERROR(decoder.restore_checkpoint(state->listener_state));
  uint64_t term = state->term;
  for (const Bytes& value : tail.batches) {
    const learner::BatchRegister batch = learner::decode_batch_register(value);
    term = std::max(term, batch.term);
    decoder.apply_batch(term, batch.payload);
  }
  return decoder.validate_stream();
}

}  // namespace fenceline::history
