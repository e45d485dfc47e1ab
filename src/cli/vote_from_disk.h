// `fenceline admin vote-from-disk`.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

// Lets the reachable memory nodes vote, except those whose store is known to be a former one. Fails
// unless a majority can then open an epoch.
[[nodiscard]] Result<> vote_from_disk(OperatorClient& client, const memory::VoteFromDisk& command);

}  // namespace fenceline::cli
