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
