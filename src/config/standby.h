// The standby site: the nodes of the next membership, and mirrors that follow the active site. All
// hosts of both sites use one cluster file, in which a node finds its site by its key.
//
// A promotion is the first generation of the next membership. The operator signs it like any other
// generation, and it outranks all that the former membership starts; see membership.h.
// Thread: any; these are pure functions.
#pragma once

#include "config/generation.h"

namespace fenceline::config {

// The cluster after the promotion: the standby's nodes, the same mirrors, and no standby. Requires
// config.standby.
[[nodiscard]] ClusterConfig get_standby_config(const ClusterConfig& config);

// Whether `generation` is authentic and run by the nodes of `config.standby`.
[[nodiscard]] bool is_promotion(const ClusterConfig& config, const SignedGeneration& generation);

// Returns the configuration under which the holder of `key` runs as `server`: that of
// get_standby_config for a node of the standby, and otherwise `config`. Fails for a node of a
// former membership.
[[nodiscard]] Result<ClusterConfig> select_server_config(const ClusterConfig& config,
                                                         Principal server,
                                                         const crypto::PublicKey& key);

// A site's name is also the name of its directory.
[[nodiscard]] Result<> validate_site_name(const std::string& name);

}  // namespace fenceline::config
