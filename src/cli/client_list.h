// Reads the clients' keys, controls and activity from the replicas.
// Thread: any. The function blocks.
#pragma once

#include "session/client_protocol.h"

namespace fenceline::cli {

// Returns as soon as a witness quorum agrees on the registry. Each activity is the median of that
// quorum's, which a correct replica need not have stated.
[[nodiscard]] Result<session::ClientList> read_client_list(const config::ClusterConfig& config,
                                                           const crypto::PrivateKey& operator_key);

}  // namespace fenceline::cli
