#include "config/cluster_config.h"

#include <arpa/inet.h>

#include <map>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/error.h"
#include "config/standby.h"
#include "config/tuning_settings.h"

namespace fenceline::config {
namespace {

Result<> validate_range(std::string_view name, uint64_t value, uint64_t min_value,
                        uint64_t max_value) {
  if (value < min_value || value > max_value) {
    return make_error(ErrorCode::kInvalidArgument, "{} is {}; use a value from {} to {}", name,
                      value, min_value, max_value);
  }
  return {};
}

Result<> validate_tuning(const Tuning& tuning) {
  for (const TuningSetting& setting : kTuningSettings) {
    FENCELINE_RETURN_IF_ERROR(validate_range(setting.name, setting.get_value(tuning),
                                             setting.min_value, setting.max_value));
  }
  const uint64_t min_window_bytes =
      tuning.checkpoint_interval_bytes +
      std::max(tuning.checkpoint_interval_bytes, 2 * tuning.max_batch_bytes);
  if (tuning.region_window_bytes < min_window_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "region_window_bytes is {}, so the log would fill before it is trimmed; use "
                      "at least {}, or lower checkpoint_interval_bytes and max_batch_bytes",
                      tuning.region_window_bytes, min_window_bytes);
  }
  if (tuning.segment_bytes < 8 * tuning.max_batch_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment_bytes is {}; use at least 8 times max_batch_bytes ({})",
                      tuning.segment_bytes, tuning.max_batch_bytes);
  }
  return {};
}

bool is_name_character(char character) {
  return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
}

bool is_valid_host(const std::string& host) {
  in6_addr ipv6_address{};
  return (absl::ascii_isalnum(host[0]) &&
          std::all_of(host.begin(), host.end(), is_name_character)) ||
         ::inet_pton(AF_INET6, host.c_str(), &ipv6_address) == 1;
}

Result<> validate_addresses(const ClusterConfig& config) {
  std::map<std::string, Principal> owners;
  for (const Principal principal : config.list_servers()) {
    const NodeConfig& node = config.get_node(principal);
    if (!is_valid_host(node.host)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the host of {} is \"{}\"; give a host name or an IP address, without a port",
          to_string(principal), node.host);
    }
    if (!std::ranges::all_of(node.zone, is_name_character)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the zone of {} is {:?}; use only letters, digits, '.', '-' and '_'",
                        to_string(principal), node.zone);
    }
    for (const uint16_t port : {node.port, node.client_port, node.metrics_port}) {
      const auto [owner, is_new] =
          owners.emplace(to_string(wire::Address{node.host, port}), principal);
      if (!is_new && port != 0) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} and {} both listen on {}; give each listener its own port",
                          to_string(owner->second), to_string(principal), owner->first);
      }
    }
  }
  return {};
}

Result<> validate_distinct_keys(const ClusterConfig& config) {
  std::map<Principal, crypto::PublicKey> keys = {{kOperatorPrincipal, config.operator_key},
                                                 {kSubscriberPrincipal, config.stream_key}};
  for (const Principal principal : config.list_servers()) {
    keys[principal] = config.get_node(principal).key;
  }
  for (uint32_t index = 0; index < config.initial_client_keys.size(); ++index) {
    keys[{Role::kClient, index}] = config.initial_client_keys[index];
  }
  std::map<crypto::PublicKey, Principal> owners;
  for (const auto& [principal, key] : keys) {
    const auto [owner, is_new] = owners.emplace(key, principal);
    if (!is_new) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} and {} have the same key; give each principal its own key",
                        to_string(owner->second), to_string(principal));
    }
  }
  for (size_t number = 0; number < config.former_memberships.size(); ++number) {
    const Membership& former = config.former_memberships[number];
    for (const auto* former_keys : {&former.replica_keys, &former.memory_node_keys}) {
      for (const crypto::PublicKey& key : *former_keys) {
        if (const auto owner = owners.find(key); owner != owners.end()) {
          return make_error(ErrorCode::kInvalidArgument,
                            "{} has the key of a node of former membership {}; give it a new key",
                            to_string(owner->second), number);
        }
      }
    }
  }
  return {};
}

Result<> validate_memberships(const ClusterConfig& config) {
  const uint64_t number = config.get_membership_number();
  FENCELINE_RETURN_IF_ERROR(
      validate_range("the membership count", number + 1, 1, kMaxMembershipCount));
  for (const Membership& former : config.former_memberships) {
    FENCELINE_RETURN_IF_ERROR(validate_sizes(former.replica_keys.size(),
                                             former.memory_node_keys.size(),
                                             former.max_byzantine_replicas, /*client_count=*/0));
  }
  for (const Principal node : config.list_nodes()) {
    if (const uint64_t version = config.get_node(node).key_version;
        get_key_membership(version) != number) {
      return make_error(ErrorCode::kInvalidArgument,
                        "key_version {} of {} belongs to membership {}, but the file describes "
                        "membership {}; copy the operator's cluster.toml",
                        version, to_string(node), get_key_membership(version), number);
    }
  }
  return {};
}

Result<> validate_mirrors(const ClusterConfig& config) {
  for (const auto& [id, mirror] : config.mirrors) {
    if (const std::string& location = mirror.archive_location;
        !location.empty() && !location.starts_with('/') && !location.starts_with("s3://")) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the archive of mirror-{} is '{}'; name an absolute directory or s3://BUCKET/PREFIX",
          id.value, location);
    }
    if (!mirror.archive_location.empty() && !mirror.upstream_ids.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "mirror-{} has an archive, so it must follow the memory nodes, whose "
                        "retention it holds; remove its upstreams",
                        id.value);
    }
    for (const MirrorId upstream : mirror.upstream_ids) {
      if (upstream >= id || !config.mirrors.contains(upstream)) {
        return make_error(
            ErrorCode::kInvalidArgument,
            "mirror-{} cannot follow mirror-{}; name an existing mirror with a lower id", id.value,
            upstream.value);
      }
    }
  }
  return {};
}

std::optional<wire::Address> find_shared_address(const NodeConfig& left, const NodeConfig& right) {
  for (const uint16_t port : {left.port, left.client_port, left.metrics_port}) {
    if (left.host == right.host && port != 0 &&
        (port == right.port || port == right.client_port || port == right.metrics_port)) {
      return wire::Address{left.host, port};
    }
  }
  return std::nullopt;
}

Result<> validate_standby(const ClusterConfig& config) {
  if (!config.standby) {
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(validate_site_name(config.standby->site));
  if (config.standby->site == config.site) {
    return make_error(ErrorCode::kInvalidArgument,
                      "site {} is the active site; give the standby another name", config.site);
  }
  if (config.list_standby_mirrors().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "standby site {} would have no mirror; add another one first, or run "
                      "`fenceline admin remove-standby`",
                      config.standby->site);
  }
  for (const MirrorId id : config.list_standby_mirrors()) {
    if (const MirrorConfig& mirror = config.mirrors.at(id);
        mirror.retention_max_bytes != 0 || mirror.retention_max_age != Duration::zero()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "mirror-{} belongs to the standby, so it must keep all that the active site "
          "keeps; omit --max-bytes and --max-age",
          id.value);
    }
  }
  const ClusterConfig successor = get_standby_config(config);
  FENCELINE_RETURN_IF_ERROR(validate_config(successor).map_error([](const Error& error) {
    return Error{error.code, "in the standby site, " + error.message};
  }));
  for (const Principal node : config.list_nodes()) {
    for (const Principal standby_node : successor.list_nodes()) {
      if (const auto address =
              find_shared_address(config.get_node(node), successor.get_node(standby_node))) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{} and the standby's {} both listen on {}; give the standby other hosts "
                          "or another --base-port",
                          to_string(node), to_string(standby_node), to_string(*address));
      }
    }
  }
  return {};
}

std::vector<crypto::PublicKey> list_keys(const std::vector<NodeConfig>& nodes) {
  std::vector<crypto::PublicKey> keys;
  std::ranges::transform(nodes, std::back_inserter(keys), &NodeConfig::key);
  return keys;
}

std::vector<NodeConfig> make_former_nodes(const std::vector<crypto::PublicKey>& keys,
                                          uint64_t membership_number) {
  std::vector<NodeConfig> nodes;
  nodes.reserve(keys.size());
  for (const crypto::PublicKey& key : keys) {
    nodes.push_back({.key = key, .key_version = membership_number * kKeyVersionsPerMembership});
  }
  return nodes;
}

}  // namespace

Membership ClusterConfig::get_membership(uint64_t number) const {
  if (number == get_membership_number()) {
    return {max_byzantine_replicas, list_keys(replicas), list_keys(memory_nodes)};
  }
  return former_memberships.at(number);
}

std::vector<Principal> ClusterConfig::list_nodes() const {
  std::vector<Principal> nodes;
  for (uint32_t index = 0; index < get_replica_count(); ++index) {
    nodes.push_back({Role::kReplica, index});
  }
  for (uint32_t index = 0; index < get_memory_node_count(); ++index) {
    nodes.push_back({Role::kMemoryNode, index});
  }
  return nodes;
}

std::vector<Principal> ClusterConfig::list_mirrors() const {
  std::vector<Principal> principals;
  principals.reserve(mirrors.size());
  for (const auto& [id, mirror] : mirrors) {
    principals.push_back(to_principal(id));
  }
  return principals;
}

std::vector<MirrorId> ClusterConfig::list_standby_mirrors() const {
  std::vector<MirrorId> ids;
  for (const auto& [id, mirror] : mirrors) {
    if (is_standby_mirror(id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<Principal> ClusterConfig::list_servers() const {
  std::vector<Principal> servers = list_nodes();
  std::ranges::copy(list_mirrors(), std::back_inserter(servers));
  return servers;
}

Result<> ClusterConfig::validate_node(Principal node) const {
  if (node.role == Role::kMirror) {
    if (!mirrors.contains({node.index})) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not in cluster.toml; add it with `fenceline admin add-mirror`, or "
                        "copy the operator's cluster.toml",
                        to_string(node));
    }
    return {};
  }
  const uint32_t node_count =
      node.role == Role::kReplica ? get_replica_count() : get_memory_node_count();
  if (node.index >= node_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not in cluster.toml; use an id from 0 to {}", to_string(node),
                      node_count - 1);
  }
  return {};
}

std::optional<Principal> ClusterConfig::find_principal(const crypto::PublicKey& key) const {
  if (key == operator_key) {
    return kOperatorPrincipal;
  }
  if (key == stream_key) {
    return kSubscriberPrincipal;
  }
  for (const Principal principal : list_servers()) {
    if (get_node(principal).key == key) {
      return principal;
    }
  }
  return std::nullopt;
}

ClusterConfig select_membership(ClusterConfig config, uint64_t number) {
  if (number != config.get_membership_number()) {
    const Membership former = config.get_membership(number);
    config.max_byzantine_replicas = former.max_byzantine_replicas;
    config.replicas = make_former_nodes(former.replica_keys, number);
    config.memory_nodes = make_former_nodes(former.memory_node_keys, number);
    config.former_memberships.resize(number);
    config.standby.reset();
  }
  return config;
}

Result<> validate_sizes(uint64_t replica_count, uint64_t memory_node_count,
                        uint64_t max_byzantine_replicas, uint64_t client_count) {
  FENCELINE_RETURN_IF_ERROR(
      validate_range("the replica count", replica_count, kMinNodeCount, kMaxNodeCount));
  FENCELINE_RETURN_IF_ERROR(
      validate_range("the memory node count", memory_node_count, kMinNodeCount, kMaxNodeCount));
  if (replica_count < 2 * max_byzantine_replicas + 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "max_byzantine_replicas = {} needs {} replicas, but there are {}; add "
                      "replicas or lower it to {}",
                      max_byzantine_replicas, 2 * max_byzantine_replicas + 1, replica_count,
                      (replica_count - 1) / 2);
  }
  return validate_range("the client count", client_count, 0, kMaxClientCount);
}

Result<> validate_config(const ClusterConfig& config) {
  FENCELINE_RETURN_IF_ERROR(validate_sizes(config.replicas.size(), config.memory_nodes.size(),
                                           config.max_byzantine_replicas,
                                           config.initial_client_keys.size()));
  FENCELINE_RETURN_IF_ERROR(validate_memberships(config));
  FENCELINE_RETURN_IF_ERROR(validate_addresses(config));
  FENCELINE_RETURN_IF_ERROR(validate_mirrors(config));
  FENCELINE_RETURN_IF_ERROR(validate_distinct_keys(config));
  FENCELINE_RETURN_IF_ERROR(config.site.empty() ? Result<>() : validate_site_name(config.site));
  FENCELINE_RETURN_IF_ERROR(validate_tuning(config.tuning));
  return validate_standby(config);
}

}  // namespace fenceline::config
