#include "history/unproven_tail.h"

#include "base/error.h"
#include "client/subscriber/stream_decoder.h"
#include "crypto/aead.h"
#include "history/checkpoints.h"

namespace fenceline::history {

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
