// The flags with which the operator gives history up, for `accept-loss` and `promote`.
//
// Thread: any.
#pragma once

#include "cli/command.h"
#include "cli/operator_client.h"
#include "history/loss_planner.h"

namespace fenceline::cli {

struct LossFlags {
  std::vector<uint32_t> skipped_mirrors;
  std::vector<uint32_t> skipped_archives;
  bool should_ignore_mirrors = false;
  bool should_skip_unreadable_data = false;
  bool can_use_incomplete_log = false;
  bool should_keep_unproven_slots = false;
  bool should_drop_unproven_slots = false;
};

void add_loss_flags(CLI::App& parser, LossFlags& flags);

// The result lists unproven orders on standard output, and saves them in the cluster directory.
// Fails if a flag names a source that cluster.toml lacks.
[[nodiscard]] Result<history::PlannerOptions> make_planner_options(const OperatorClient& client,
                                                                   const LossFlags& flags);

}  // namespace fenceline::cli
