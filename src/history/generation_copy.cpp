#include "history/generation_copy.h"

#include <atomic>
#include <thread>

#include "base/error.h"
#include "history/batch_copier.h"

namespace fenceline::history {
namespace {

// A store refuses appends while it creates a segment.
constexpr int kMaxAttemptCount = 1000;
constexpr std::chrono::milliseconds kRetryDelay(2);

Result<> copy_range(const StepRunner& run_step, SurvivingHistory& history,
                    const GenerationPlan& plan, const SurvivingHistory::CopyRange& range) {
  const uint64_t generation = plan.generation.statement.number;
  const Result<LoadedCheckpoint> base = history.reload_checkpoint(range.first_batch);
  FENCELINE_RETURN_IF_ERROR(base);
  FENCELINE_RETURN_IF_ERROR(run_step([&](NodeSource& node) {
    return send_command(
        node, {memory::CopyCheckpoint{generation, plan.parent, base->certified, base->state}});
  }));
  // A node skips the batches before its checkpoint.
  BatchCopier copier(run_step, generation, range.first_batch);
  const uint64_t first_tail_batch = plan.start.get_batch_count() - plan.tail.size();
  FENCELINE_RETURN_IF_ERROR(
      history.visit_batches(range.first_batch, std::min(first_tail_batch, range.end_batch),
                            std::bind_front(&BatchCopier::add_batch, &copier)));
  for (uint64_t batch = first_tail_batch; batch < range.end_batch; ++batch) {
    FENCELINE_RETURN_IF_ERROR(copier.add_batch(plan.tail[batch - first_tail_batch]));
  }
  return copier.flush_batches();
}

}  // namespace

std::string describe_failures(const NodeSources& nodes) {
  std::string failures;
  for (size_t id = 0; id < nodes.size(); ++id) {
    failures += nodes[id] ? "" : fmt::format("\n  memory-{}: {}", id, nodes[id].error().message);
  }
  return failures;
}

size_t count_nodes(const NodeSources& nodes) {
  return std::ranges::count_if(nodes, [](const auto& node) { return node.has_value(); });
}

Result<> check_node_count(const NodeSources& nodes, size_t required_count) {
  if (count_nodes(nodes) >= required_count) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "the command needs {} memory nodes; resolve these and repeat it:{}",
                    required_count, describe_failures(nodes));
}

uint64_t find_highest_number(const OperatorLog& log, const NodeSources& nodes) {
  uint64_t highest = log.generations.empty() ? 0 : log.generations.rbegin()->first;
  if (!log.changes.empty()) {
    highest = std::max(highest, log.changes.rbegin()->first / config::kMaxTermsPerSecond);
  }
  for (const Result<NodeSource>& node : nodes) {
    if (node) {
      highest = std::max({highest, node->reader.get_generation_report().generation.min_next_number,
                          node->view.get_table().epoch.term / config::kMaxTermsPerSecond});
    }
  }
  return highest;
}

Result<> check_log_baseline(const OperatorLog& log) {
  if (log.has_baseline) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "nothing was changed, because operator-log may be incomplete: `init` did not create it, "
      "and `admin record-registry` has not completed it. A revocation or key replacement that "
      "both it and the surviving history lack would be undone. Run the command in a directory "
      "with the complete log, or pass --allow-incomplete-operator-log and make those changes "
      "again");
}

Result<> save_plan(const GenerationPlan& plan, const config::ClusterConfig& config,
                   const crypto::PrivateKey& operator_key,
                   const std::function<Result<>(const OperatorRecord&)>& save_record) {
  FENCELINE_RETURN_IF_ERROR(save_record(plan.start_change));
  FENCELINE_RETURN_IF_ERROR(save_record(plan.generation));
  return save_record(config::sign_statement(plan.report, config.id, operator_key));
}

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

Result<> seal_node(NodeSource& node, uint64_t next_number) {
  const uint64_t current_number = node.reader.get_generation_report().generation.get_number();
  return send_command(node, {memory::SealGeneration{next_number, current_number}});
}

Result<> copy_history(const StepRunner& run_step, SurvivingHistory& history,
                      const GenerationPlan& plan) {
  FENCELINE_RETURN_IF_ERROR(run_step([&](NodeSource& node) -> Result<> {
    if (!can_enter_generation(node, plan.generation.statement)) {
      return make_error(ErrorCode::kHistoryChanged, "{}", kAbandonedCheckpointMessage);
    }
    return {};
  }));
  for (const SurvivingHistory::CopyRange& range : plan.copies) {
    FENCELINE_RETURN_IF_ERROR(copy_range(run_step, history, plan, range));
  }
  // A node takes only the batches after its checkpoint, and some node must have taken all.
  const uint64_t first_batch = plan.copies.front().first_batch;
  std::atomic<bool> is_stored = plan.copies.size() == 1;
  FENCELINE_RETURN_IF_ERROR(run_step([&](NodeSource& node) {
    if (node.view.get_checkpoint().batch_count <= first_batch) {
      is_stored = true;
    }
    return Result<>();
  }));
  if (!is_stored) {
    return make_error(ErrorCode::kUnavailable,
                      "each memory node that could take the batches from {} on has failed; repeat "
                      "the command",
                      first_batch);
  }
  return {};
}

}  // namespace fenceline::history
