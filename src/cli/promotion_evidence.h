// What shows that the standby in cluster.toml has been promoted, although that file does not.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

// A sentence that names the server which has entered a generation of the standby, if one answers.
[[nodiscard]] std::optional<std::string> find_promoted_server(const OperatorClient& client);
// The same, or else the record of such a generation in the cluster directory.
[[nodiscard]] std::optional<std::string> find_started_promotion(const OperatorClient& client);
// Fails if either shows a promotion, since a command would then reach only the replaced site.
[[nodiscard]] Result<> require_active_site(const OperatorClient& client);

}  // namespace fenceline::cli
