#include "history/inspect.h"

#include "base/error.h"
#include "client/subscriber/stream_decoder.h"
#include "crypto/aead.h"
#include "history/checkpoints.h"
#include "history/history_start.h"

namespace fenceline::history {
namespace {

using OrderVisitor = std::function<void(const DeliveredOrder&, bool is_decided)>;

// Ends at the first lost batch that no node can read. The summary then has that one range.
Result<InspectionSummary> decode_range(ClusterSnapshot& snapshot,
                                       const config::StreamKeyRing& stream_keys,
                                       const LoadedCheckpoint& start, uint64_t from_slot,
                                       const OrderVisitor& on_order) {
  const memory::Checkpoint& checkpoint = start.certified.checkpoint;
  const Result<learner::CheckpointState> state = decode_state(start);
  FENCELINE_RETURN_IF_ERROR(state);

  bool is_decided = true;
  const SubscriberOptions options{
      .from_slot = std::max(from_slot, start.get_next_slot()),
      .on_order = [&](const DeliveredOrder& order) { on_order(order, is_decided); }};
  client::StreamDecoder decoder(snapshot.get_config(), stream_keys, options);
  FENCELINE_RETURN_IF_ERROR(decoder.restore_checkpoint(state->listener_state));

  InspectionSummary summary{.last_decided_slot = checkpoint.seek_key};
  uint64_t batch_count = checkpoint.batch_count;
  uint64_t term = state->term;
  const auto apply_batch = [&](ByteView value) {
    const learner::BatchRegister batch = learner::decode_batch_register(value);
    term = std::max(term, batch.term);
    is_decided = ++batch_count <= snapshot.get_decided_batch_count();
    decoder.apply_batch(term, batch.payload);
    if (is_decided) {
      summary.last_decided_slot = decoder.get_last_applied_slot();
    }
    return decoder.validate_stream();
  };
  const Result<> result = snapshot.visit_batches(checkpoint.batch_count,
                                                 snapshot.get_preserved_batch_count(), apply_batch);
  summary.last_preserved_slot = decoder.get_last_applied_slot();
  if (!result) {
    const config::LostHistory lost_history(snapshot.get_generation().statement);
    const config::LostRange* lost = lost_history.find_range(batch_count);
    if (lost == nullptr) {
      return tl::make_unexpected(result.error());
    }
    summary.lost_ranges.push_back({{batch_count, summary.last_preserved_slot}, lost->end});
  }
  return summary;
}

Result<InspectionSummary> decode_orders(ClusterSnapshot& snapshot,
                                        const config::StreamKeyRing& stream_keys,
                                        const LoadedCheckpoint& start, uint64_t from_slot,
                                        const OrderVisitor& on_order) {
  const auto decode_from = [&](const LoadedCheckpoint& checkpoint) {
    return decode_range(snapshot, stream_keys, checkpoint, from_slot, on_order);
  };
  std::vector<config::LostRange> lost_ranges;
  Result<InspectionSummary> summary = decode_from(start);
  while (summary && !summary->lost_ranges.empty()) {
    lost_ranges.push_back(summary->lost_ranges.front());
    summary = read_range_end(snapshot, lost_ranges.back()).and_then(decode_from);
  }
  FENCELINE_RETURN_IF_ERROR(summary);
  summary->lost_ranges = std::move(lost_ranges);
  return summary;
}

}  // namespace

Result<InspectionSummary> inspect_orders(ClusterSnapshot& snapshot,
                                         const config::StreamKeyRing& stream_keys,
                                         uint64_t from_slot, const OrderVisitor& on_order) {
  FENCELINE_RETURN_IF_ERROR(crypto::validate_aead_support());
  bool has_visited_order = false;
  const auto visit_order = [&](const DeliveredOrder& order, bool is_decided) {
    has_visited_order = true;
    on_order(order, is_decided);
  };
  // Retention can remove the first interval before it is read.
  for (std::optional<uint64_t> previous_batch_count;;) {
    const Result<LoadedCheckpoint> start = find_history_start(snapshot, from_slot);
    FENCELINE_RETURN_IF_ERROR(start);
    Result<InspectionSummary> summary =
        decode_orders(snapshot, stream_keys, *start, from_slot, visit_order);
    if (summary || summary.error().code != ErrorCode::kOutOfRetention || has_visited_order ||
        previous_batch_count == start->get_batch_count()) {
      return summary;
    }
    previous_batch_count = start->get_batch_count();
  }
}

}  // namespace fenceline::history
