// The message for a command line that does not parse.
#pragma once

#include "cli/command.h"

namespace fenceline::cli {

// For CLI::App::failure_message. It names an unknown subcommand, and the nearest known one.
[[nodiscard]] std::string describe_usage_error(const CLI::App* app, const CLI::Error& error);

}  // namespace fenceline::cli
