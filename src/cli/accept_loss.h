// `fenceline admin accept-loss`: starts a history generation and prints what it keeps.
//
// Thread: any. The functions block.
#pragma once

#include "cli/loss_flags.h"
#include "history/operator_log.h"

namespace fenceline::cli {

struct LossOptions {
  bool are_absent_disks_erased = false;
  LossFlags flags;
};

void print_loss_report(const history::LossReport& report, const history::OperatorLog& log);

void add_loss_options(CLI::App& parser, LossOptions& options);
[[nodiscard]] Result<> accept_loss(const OperatorClient& client,
                                   const std::filesystem::path& directory,
                                   const LossOptions& options);

}  // namespace fenceline::cli
