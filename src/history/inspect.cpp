#include "history/inspect.h"

#include "base/error.h"
#include "client/stream_decoder.h"
#include "crypto/aead.h"
#include "history/checkpoints.h"

namespace fenceline::history {

Result<InspectionSummary> inspect_orders(
    ClusterSnapshot& snapshot, const crypto::PrivateKey& stream_key, uint64_t from_slot,
    const std::function<void(const DeliveredOrder&, bool is_decided)>& on_order) {
  FENCELINE_RETURN_IF_ERROR(crypto::validate_aead_support());
  const Result<LoadedCheckpoint> start = snapshot.read_checkpoint(
      memory::CheckpointSelector::kSeekKeyAtMost, std::max<uint64_t>(from_slot, 1) - 1);
  FENCELINE_RETURN_IF_ERROR(start);
  const memory::Checkpoint& checkpoint = start->certified.checkpoint;
  const Result<consensus::CheckpointState> state = decode_state(*start);
  FENCELINE_RETURN_IF_ERROR(state);

  bool is_decided = true;
  const SubscriberOptions options{
      .from_slot = from_slot == 0 ? checkpoint.seek_key + 1 : from_slot,
      .on_order = [&](const DeliveredOrder& order) { on_order(order, is_decided); }};
  client::StreamDecoder decoder(snapshot.get_config(), stream_key, options);
  FENCELINE_RETURN_IF_ERROR(decoder.restore_checkpoint(state->listener_state));

  InspectionSummary summary{.last_decided_slot = checkpoint.seek_key};
  uint64_t batch_count = checkpoint.batch_count;
  uint64_t term = state->term;
  const auto apply_batch = [&](ByteView value) {
    const consensus::BatchRegister batch = consensus::decode_batch_register(value);
    term = std::max(term, batch.term);
    is_decided = ++batch_count <= snapshot.get_decided_batch_count();
    decoder.apply_batch(term, batch.payload);
    if (is_decided) {
      summary.last_decided_slot = decoder.get_last_applied_slot();
    }
    return Result<>();
  };
  FENCELINE_RETURN_IF_ERROR(snapshot.visit_batches(
      checkpoint.batch_count, snapshot.get_preserved_batch_count(), apply_batch));
  summary.last_preserved_slot = decoder.get_last_applied_slot();
  return summary;
}

}  // namespace fenceline::history
