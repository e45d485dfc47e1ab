// `fenceline admin accept-loss`: starts a history generation and prints what it keeps.
//
// Thread: any. The functions block.
#pragma once

#include "cli/command.h"
#include "cli/operator_client.h"
#include "config/generation.h"
#include "history/loss_report.h"

namespace fenceline::cli {

struct LossOptions {
  bool are_absent_disks_erased = false;
  bool should_skip_unreadable_data = false;
  bool can_use_incomplete_log = false;
  bool should_ignore_mirrors = false;
  bool should_keep_unproven_slots = false;
  bool should_drop_unproven_slots = false;
};

void print_loss_report(const history::LossReport& report, const config::Generation& generation);

void add_incomplete_log_option(CLI::App& parser, bool& can_use_incomplete_log);
void add_loss_options(CLI::App& parser, LossOptions& options);
[[nodiscard]] Result<> accept_loss(const OperatorClient& client,
                                   const std::filesystem::path& directory,
                                   const LossOptions& options);

}  // namespace fenceline::cli
