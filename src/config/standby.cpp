#include "config/standby.h"

#include <absl/strings/ascii.h>

#include "base/check.h"
#include "base/error.h"

namespace fenceline::config {

ClusterConfig get_standby_config(const ClusterConfig& config) {
  FENCELINE_CHECK(config.standby.has_value());
  const Standby& standby = *config.standby;
  ClusterConfig successor = config;
  successor.site = standby.site;
  successor.max_byzantine_replicas = standby.max_byzantine_replicas;
  successor.replicas = standby.replicas;
  successor.memory_nodes = standby.memory_nodes;
  successor.former_memberships.push_back(standby.predecessor);
  successor.signature = standby.signature;
  successor.standby.reset();
  return successor;
}

bool is_promotion(const ClusterConfig& config, const SignedGeneration& generation) {
  return config.standby &&
         get_generation_membership(generation.statement.number) ==
             config.get_membership_number() + 1 &&
         generation.is_authentic(config) &&
         validate_membership(get_standby_config(config), generation.statement);
}

Result<ClusterConfig> select_server_config(const ClusterConfig& config, Principal server,
                                           const crypto::PublicKey& key) {
  if (config.standby && server.role != Role::kMirror) {
    if (ClusterConfig successor = get_standby_config(config);
        successor.find_principal(key) == server) {
      return successor;
    }
  }
  for (const Membership& former : config.former_memberships) {
    if (std::ranges::count(former.replica_keys, key) > 0 ||
        std::ranges::count(former.memory_node_keys, key) > 0) {
      return make_error(
          ErrorCode::kOutdatedGeneration,
          "the key of {0} in this directory belongs to a site that has been replaced, "
          "so the node must stay stopped. The nodes of site {1} run from sites/{1}; "
          "`fenceline admin add-standby` makes these hosts its standby",
          to_string(server), config.site);
    }
  }
  return config;
}

Result<> validate_site_name(const std::string& name) {
  constexpr size_t kMaxLength = 63;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (name.size() > kMaxLength || !absl::ascii_isalnum(name[0]) ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the site name is {:?}; use 1 to {} letters, digits, '-' and '_', starting "
                      "with a letter or digit",
                      name, kMaxLength);
  }
  return {};
}

}  // namespace fenceline::config
