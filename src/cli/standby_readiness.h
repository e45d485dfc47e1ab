// The check with which `admin promote` starts, and which it repeats before the seal. A sealed site
// never trades again, so the standby must be able to trade before the command changes anything.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

// Fails unless this program, a witness quorum of the standby's replicas and a majority of its
// memory nodes read the active format. With `is_old_site_stopped`, no trading is at risk, so
// missing nodes only cause a warning. The config of `client` has a standby, and `status` is recent.
[[nodiscard]] Result<> check_standby_readiness(const OperatorClient& client, ClusterStatus status,
                                               bool is_old_site_stopped);

}  // namespace fenceline::cli
