// `fenceline admin accept-loss`: starts a history generation and prints what it keeps.
//
// Thread: any. The functions block.
#pragma once

#include "cli/loss_flags.h"
#include "config/generation.h"
#include "history/loss_report.h"

namespace fenceline::cli {

struct LossOptions {
  bool are_absent_disks_erased = false;
  LossFlags flags;
};

void print_loss_report(const history::LossReport& report, const config::Generation& generation);

void add_loss_options(CLI::App& parser, LossOptions& options);
[[nodiscard]] Result<> accept_loss(const OperatorClient& client,
                                   const std::filesystem::path& directory,
                                   const LossOptions& options);

}  // namespace fenceline::cli
