// The steps that accept-loss and promote share to start a generation on the memory nodes.
//
// Thread: any. The functions block.
#pragma once

#include "history/generation_plan.h"

namespace fenceline::history {

// One line for each node that has failed.
[[nodiscard]] std::string describe_failures(const NodeSources& nodes);
[[nodiscard]] size_t count_nodes(const NodeSources& nodes);
[[nodiscard]] Result<> check_node_count(const NodeSources& nodes, size_t required_count);

// The highest generation number that `log` or one of `nodes` shows to be in use.
[[nodiscard]] uint64_t find_highest_number(const OperatorLog& log, const NodeSources& nodes);
// Fails if `log` may lack changes that a new generation would have to repeat.
[[nodiscard]] Result<> check_log_baseline(const OperatorLog& log);
// Passes to `save_record` what the operator's log must hold before a node enters plan.generation.
[[nodiscard]] Result<> save_plan(const GenerationPlan& plan, const config::ClusterConfig& config,
                                 const crypto::PrivateKey& operator_key,
                                 const std::function<Result<>(const OperatorRecord&)>& save_record);

// Repeats `request` for a bounded time while the node refuses it.
[[nodiscard]] Result<> send_command(NodeSource& node, const memory::OperatorRequest& request);
// The same for the seal, which cannot be undone. The node refuses it if it has left the generation
// that `node` shows.
[[nodiscard]] Result<> seal_node(NodeSource& node, uint64_t next_number);

// Gives each node of `run_step`, which is sealed, the checkpoints and batches of `plan` that follow
// its own checkpoint.
[[nodiscard]] Result<> copy_history(const StepRunner& run_step, SurvivingHistory& history,
                                    const GenerationPlan& plan);

}  // namespace fenceline::history
