// `admin set-limit`, `suspend-client`, `resume-client` and `list-clients`. None of them waits for a
// node that its quorum does not need, so a hung node does not delay a halt.
#pragma once

#include "cli/command.h"

namespace fenceline::cli {

// `directory` holds the parsed --cluster, and must live as long as `admin`.
void add_client_control_commands(CLI::App& admin, const std::filesystem::path& directory);

}  // namespace fenceline::cli
