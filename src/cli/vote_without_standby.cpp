#include "cli/vote_without_standby.h"

#include "base/error.h"
#include "cli/promotion_evidence.h"

namespace fenceline::cli {

Result<> vote_without_standby(const OperatorClient& client,
                              const memory::VoteWithoutStandby& command) {
  if (const std::optional<std::string> evidence = find_started_promotion(client)) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "the standby was promoted, since {}. This site must not vote again; use the "
                      "cluster.toml of the promoted site, or repeat `fenceline admin promote`",
                      *evidence);
  }
  return client.command_memory_majority({command});
}

}  // namespace fenceline::cli
