// `fenceline admin record-registry`: adds to the operator's log the keys and revocations that are
// in effect but not in it, such as those of release 0.1.0, which kept no log.
//
// Invariant: the log never ends with a revoked client's key. Thread: any. The function blocks.
#pragma once

#include "cli/operator_client.h"

namespace fenceline::cli {

[[nodiscard]] Result<> record_registry(const OperatorClient& client,
                                       const std::filesystem::path& directory);

}  // namespace fenceline::cli
