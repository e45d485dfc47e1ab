// `fenceline admin vote-without-standby`: the operator's statement that the standby site was not
// promoted, for a restarted site that cannot ask it.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

// Fails without a change if the cluster directory or a reachable node shows a promotion.
// Otherwise it withdraws the generations that interrupted promotions have signed.
[[nodiscard]] Result<> vote_without_standby(const OperatorClient& client,
                                            const memory::VoteWithoutStandby& command);

}  // namespace fenceline::cli
