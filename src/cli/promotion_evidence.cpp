#include "cli/promotion_evidence.h"

#include <fmt/format.h>

#include "base/error.h"
#include "config/latest_generation.h"
#include "config/membership.h"

namespace fenceline::cli {
namespace {

bool is_promotion(const config::ClusterConfig& config, uint64_t generation) {
  return !config.has_membership(config::get_generation_membership(generation));
}

}  // namespace

std::optional<std::string> find_promoted_server(const OperatorClient& client) {
  const ClusterStatus& status = client.get_status();
  for (const auto* servers : {&status.standby_nodes, &status.nodes, &status.mirrors}) {
    for (const NodeStatus& server : *servers) {
      // A replica may lie.
      const uint64_t number = server.metrics && server.node.role != Role::kReplica
                                  ? server.metrics->get_value("history_generation")
                                  : 0;
      if (is_promotion(client.get_config(), number)) {
        return fmt::format("{}{} is in history generation {}", to_string(server.node),
                           servers == &status.standby_nodes ? " of the standby" : "", number);
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> find_started_promotion(const OperatorClient& client) {
  if (std::optional<std::string> server = find_promoted_server(client)) {
    return server;
  }
  const uint64_t number =
      config::LatestGeneration({client.get_directory()}, client.get_config().id).load_number();
  if (is_promotion(client.get_config(), number)) {
    return fmt::format("{} records history generation {}",
                       (client.get_directory() / "generations").string(), number);
  }
  return std::nullopt;
}

Result<> require_active_site(const OperatorClient& client) {
  const auto& standby = client.get_config().standby;
  if (const auto evidence = standby ? find_started_promotion(client) : std::nullopt) {
    return make_error(ErrorCode::kOutdatedGeneration,
                      "nothing was changed, because site {0} was promoted: {1}. Run `fenceline "
                      "admin promote --site {0}` here, which updates cluster.toml",
                      standby->site, *evidence);
  }
  return {};
}

}  // namespace fenceline::cli
