// The operator's side of a change of history generation: seal a memory majority, read the longest
// surviving history, copy its end to the sealed nodes, and let them vote in the new generation.
//
// Invariant: a node votes in the new generation only with that history on its own disk, so nothing
// that is acknowledged afterwards depends on a node that stalls. After a failure at any step, the
// operator repeats the whole procedure. What only the operator can decide is checked before the
// first node is sealed.
// Thread: any. The function blocks.
#pragma once

#include "history/loss_planner.h"

namespace fenceline::history {

struct AcceptLossOptions {
  const config::ClusterConfig& config;
  const crypto::PrivateKey& operator_key;
  OperatorLog log;
  WallTime now;
  // Whether to give up the history of the nodes that do not answer.
  bool can_omit_nodes = false;
  PlannerOptions planner;
  LinkOpener open_link;
  TaskRunner run_tasks = run_in_sequence;
  // Adds to the operator's log durably.
  std::function<Result<>(const OperatorRecord&)> save_record;
};

// Changes nothing if a memory majority votes and has lost nothing. It then returns the report that
// `options.log` has for the current generation, or nullopt.
[[nodiscard]] Result<std::optional<LossReport>> accept_loss(const AcceptLossOptions& options);

}  // namespace fenceline::history
