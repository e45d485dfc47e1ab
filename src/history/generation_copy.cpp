#include "history/generation_copy.h"

#include <thread>

#include "base/error.h"

namespace fenceline::history {
namespace {

// A store refuses appends while it creates a segment.
constexpr int kMaxAttemptCount = 1000;
constexpr std::chrono::milliseconds kRetryDelay(2);

Result<> copy_range(NodeSource& node, SurvivingHistory& history, const GenerationPlan& plan,
                    const SurvivingHistory::CopyRange& range) {
  const uint64_t generation = plan.generation.statement.number;
  FENCELINE_RETURN_IF_ERROR(send_command(
      node,
      {memory::CopyCheckpoint{generation, plan.parent, range.base.certified, range.base.state}}));
  const uint64_t first_tail_batch = plan.start.get_batch_count() - plan.tail.size();
  uint64_t next_batch =
      std::max(node.view.get_checkpoint().batch_count, range.base.get_batch_count());
  uint64_t first_batch = next_batch;
  Bytes run;
  const auto copy_batch = [&](ByteView value) -> Result<> {
    memory::append_register(run, value);
    if (++next_batch == range.end_batch || run.size() >= memory::kMaxRunBytes) {
      FENCELINE_RETURN_IF_ERROR(
          send_command(node, {memory::CopyBatches{generation, first_batch, run}}));
      first_batch = next_batch;
      run.clear();
    }
    return {};
  };
  FENCELINE_RETURN_IF_ERROR(
      history.visit_batches(next_batch, std::min(first_tail_batch, range.end_batch), copy_batch));
  while (next_batch < range.end_batch) {
    FENCELINE_RETURN_IF_ERROR(copy_batch(plan.tail[next_batch - first_tail_batch]));
  }
  return {};
}

}  // namespace

Result<> send_command(NodeSource& node, const memory::OperatorRequest& request) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<> result = node.reader.send_operator_request(request);
    if (result || result.error().code != ErrorCode::kInvalidArgument ||
        attempt_count == kMaxAttemptCount) {
      return result;
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<> copy_history(NodeSource& node, SurvivingHistory& history, const GenerationPlan& plan) {
  if (!can_enter_generation(node, plan.generation.statement)) {
    return make_error(
        ErrorCode::kHistoryChanged,
        "its checkpoint is not in the surviving history; move its data directory away");
  }
  for (const SurvivingHistory::CopyRange& range : plan.copies) {
    FENCELINE_RETURN_IF_ERROR(copy_range(node, history, plan, range));
  }
  return {};
}

}  // namespace fenceline::history
