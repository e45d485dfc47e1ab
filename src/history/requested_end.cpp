#include "history/requested_end.h"

#include "base/error.h"

namespace fenceline::history {
namespace {

const memory::GenerationState& get_generation_state(const NodeSource& node) {
  return node.reader.get_generation_report().generation;
}

uint64_t count_stored_batches(const learner::NodeView& view) {
  uint64_t batch_count = view.get_checkpoint().batch_count;
  for (const auto& [epoch, log] : view.get_logs()) {
    if (log.status != learner::OpeningStatus::kInvalid) {
      batch_count =
          std::max(batch_count, log.certificate.opening.get_batch_count(log.copy.get_length()));
    }
  }
  return batch_count;
}

}  // namespace

Result<> RequestedEnd::check_history(const config::Generation& kept, uint64_t decided_batch_count,
                                     uint64_t preserved_batch_count) const {
  if (kept.get_shared_prefix(generation).batch_count < batch_count ||
      preserved_batch_count > batch_count) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "`restore --to-slot` or `--until` ended the history of memory-{0} after {1} batches of "
        "generation {2}, but another memory node continues to {3} batches of generation {4}. To go "
        "back to that point, move the data directory of each node that was not restored to it "
        "away. To keep the later orders, move that of memory-{0} away instead",
        node, batch_count, generation, preserved_batch_count, kept.number);
  }
  if (decided_batch_count < batch_count) {
    return make_error(ErrorCode::kCorrupt,
                      "`restore --to-slot` or `--until` ended the history of memory-{} after {} "
                      "batches, but the memory nodes prove only {} decided; restore them again",
                      node, batch_count, decided_batch_count);
  }
  return {};
}

Result<std::optional<RequestedEnd>> find_requested_end(
    const std::vector<Result<NodeSource>>& nodes) {
  uint64_t latest_generation = 0;
  for (const Result<NodeSource>& node : nodes) {
    latest_generation =
        std::max(latest_generation, node ? get_generation_state(*node).get_number() : 0);
  }
  std::optional<RequestedEnd> end;
  for (size_t id = 0; id < nodes.size(); ++id) {
    if (!nodes[id]) {
      continue;
    }
    const memory::GenerationState& state = get_generation_state(*nodes[id]);
    const uint64_t batch_count = state.requested_end.value_or(kNoRequestedEnd);
    const bool has_successor =
        state.first_operator_seal != 0 && state.first_operator_seal <= latest_generation;
    if (batch_count == kNoRequestedEnd || has_successor ||
        count_stored_batches(nodes[id]->view) > batch_count) {
      continue;
    }
    if (end && end->batch_count != batch_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "`restore` ended the history of memory-{} after {} batches, and that of "
                        "memory-{} after {}; restore all nodes with the same --to-slot or --until",
                        end->node, end->batch_count, id, batch_count);
    }
    end = end.value_or(RequestedEnd{id, state.get_number(), batch_count});
  }
  return end;
}

}  // namespace fenceline::history
