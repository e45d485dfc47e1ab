// `fenceline admin set-retention`.
#pragma once

#include "cli/command.h"
#include "cli/operator_client.h"

namespace fenceline::cli {

struct RetentionOptions {
  memory::RetentionRule rule;
  bool is_forced = false;
};

// --max-bytes and --max-age.
void add_retention_limit_options(CLI::App& parser, memory::RetentionRule& rule);
void add_retention_options(CLI::App& parser, RetentionOptions& options);
// Prints what the rule removes. Unless forced, it refuses a rule that looks like a typing mistake.
[[nodiscard]] Result<> set_retention(OperatorClient& client, const RetentionOptions& options);
// Stores, logs and confirms `rule` without any check of its effect. `last_number` is that of the
// last confirmation.
[[nodiscard]] Result<> apply_retention_rule(const OperatorClient& client,
                                            const memory::RetentionRule& rule,
                                            uint32_t last_number);

}  // namespace fenceline::cli
