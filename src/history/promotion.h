// The operator's side of a promotion: start the next generation on the standby's memory nodes.
//
//   copy    While the old site still trades, they get the mirrors' newest checkpoint and the
//           batches after it. They copy the older history from the mirrors after the promotion;
//           what those lack, they get now.
//   stop    The old site's memory nodes are sealed, and the mirrors are fenced.
//   finish  They get the batches since the copy, and the registry changes that only the operator's
//           log holds.
//   enter   One record makes each of them vote.
//
// Invariants: a promotion is lossless only if it keeps the recovery base of a sealed majority of
// the old site, and then all of that is shared. Otherwise LossPlanner chooses the history, and
// copies it after the stop. Directly before a trading site is sealed, the standby has its quorums,
// holds all that this site retains, and has caught up with it. After a failure at any step, the
// operator repeats the whole procedure. Thread: any. The function blocks.
#pragma once

#include "history/loss_planner.h"
#include "history/site_nodes.h"

namespace fenceline::history {

struct PromotionOptions {
  // That of the old site, with its standby.
  const config::ClusterConfig& config;
  const crypto::PrivateKey& operator_key;
  OperatorLog log;
  WallTime now;
  // Whether to continue without an intact majority of the old site, and give up what only it holds.
  bool is_old_site_stopped = false;
  // A planned promotion uses only the two flags that start with `can_`, and the warnings.
  PlannerOptions planner;
  // Whether to seal the old site although the copy has not caught up with it.
  bool can_pause_long = false;
  LinkOpener open_link;
  TaskRunner run_tasks = run_in_sequence;
  // Adds to the operator's log durably.
  std::function<Result<>(const OperatorRecord&)> save_record;
  // Fails unless enough of the standby's replicas answer now to trade.
  std::function<Result<>()> check_standby = [] { return Result<>(); };
  // Keeps the old site from voting after a restart. The argument says whether it is sealed.
  std::function<Result<>(bool)> fence_standby;
  // Receives a description of each step that can take long.
  std::function<void(const std::string&)> report_progress = [](const std::string& /*step*/) {};
  std::function<TimePoint()> get_time = std::chrono::steady_clock::now;
};

// Returns the generation in which the standby's nodes vote. `save_record` has received its report,
// unless an earlier call started it.
[[nodiscard]] Result<config::Generation> promote_standby(const PromotionOptions& options);

}  // namespace fenceline::history
