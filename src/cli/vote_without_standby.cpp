#include "cli/vote_without_standby.h"

#include "base/error.h"
#include "config/latest_generation.h"

namespace fenceline::cli {

Result<> vote_without_standby(const OperatorClient& client,
                              const memory::VoteWithoutStandby& command) {
  const config::ClusterConfig& config = client.get_config();
  uint64_t latest_number =
      config::LatestGeneration({client.get_directory()}, config.id).load_number();
  for (const NodeStatus& node : client.get_status().nodes) {
    latest_number =
        std::max(latest_number, node.metrics ? node.metrics->get_value("history_generation") : 0);
  }
  if (!config.has_membership(config::get_generation_membership(latest_number))) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "the standby was promoted and runs history generation {}, so this site must "
                      "not vote again; use the cluster.toml of the promoted site",
                      latest_number);
  }
  return client.command_memory_majority({command});
}

}  // namespace fenceline::cli
