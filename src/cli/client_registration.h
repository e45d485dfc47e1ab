// `fenceline admin add-client` and `revoke-client`. Both decide from the cluster's registry, since
// the cluster directory can be an outdated copy.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

struct RegistrationOptions {
  uint32_t client_id = 0;
  // In hexadecimal. Without it, the command creates a key.
  std::optional<std::string> public_key;
  bool should_replace_key = false;
};

// Refuses a key that the replicas, cluster.toml or the operator's log show to be locked out.
[[nodiscard]] Result<> add_client(const OperatorClient& client,
                                  const std::filesystem::path& directory,
                                  const RegistrationOptions& options);
[[nodiscard]] Result<> revoke_client(const OperatorClient& client, ClientId id);

}  // namespace fenceline::cli
