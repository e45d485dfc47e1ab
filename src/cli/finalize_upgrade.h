// `fenceline admin finalize-upgrade`.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

// Activates this program's format in the log, and then on the memory nodes. Until the log has it,
// the call fails if a process outside `ignored_names` lacks that format or does not answer. A
// repetition completes an interrupted call.
[[nodiscard]] Result<> finalize_upgrade(const OperatorClient& client,
                                        const std::vector<std::string>& ignored_names);

}  // namespace fenceline::cli
