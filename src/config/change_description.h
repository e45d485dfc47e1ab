// The text of a registry change in a node's log.
//
// Thread: any; the function is pure.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::config {

// Such as "revoke-client client-7 (registry change 3)".
[[nodiscard]] std::string describe_change(const RegistryChange& change);
[[nodiscard]] std::string describe_access_list(const AccessList& list);

}  // namespace fenceline::config
