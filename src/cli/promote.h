// `fenceline admin promote`: makes the standby the active site, and prints what it keeps.
//
// Thread: any. The functions block.
#pragma once

#include "cli/loss_flags.h"

namespace fenceline::cli {

struct PromoteOptions {
  std::string site;
  bool is_old_site_stopped = false;
  LossFlags flags;
  bool can_pause_long = false;
};

void add_promote_options(CLI::App& parser, PromoteOptions& options);
// After a success, a repetition changes nothing and prints the report again.
[[nodiscard]] Result<> promote_site(OperatorClient& client, const PromoteOptions& options);

}  // namespace fenceline::cli
