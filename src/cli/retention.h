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
// Whether a limit of `rule` is so small that it more likely has the wrong unit.
[[nodiscard]] bool has_implausible_limit(const memory::RetentionRule& rule);
// The sentence that names those limits and --force, without its end.
[[nodiscard]] std::string describe_implausible_limits();

}  // namespace fenceline::cli
