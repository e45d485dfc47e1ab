#include "config/cluster_generator.h"

#include <algorithm>

#include "base/error.h"
#include "config/config_signatures.h"
#include "config/mirror_key.h"
#include "config/standby.h"
#include "wire/codec.h"

namespace fenceline::config {
namespace {

// Node i listens on base_port + offset + i.
constexpr uint16_t kReplicaPortOffset = 0;
constexpr uint16_t kClientPortOffset = 10;
constexpr uint16_t kMemoryPortOffset = 20;
constexpr uint16_t kReplicaMetricsPortOffset = 30;
constexpr uint16_t kMemoryMetricsPortOffset = 40;
constexpr uint16_t kMirrorPortOffset = 70;
constexpr uint16_t kMirrorMetricsPortOffset = kMirrorPortOffset + kMaxMirrorCount;

Result<> validate_hosts(std::string_view kind, const std::vector<std::string>& hosts,
                        uint32_t node_count) {
  if (hosts.size() != 1 && hosts.size() != node_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} hosts were given for {} {}; give one host for all, or one per node",
                      hosts.size(), node_count, kind);
  }
  return {};
}

Result<> validate_options(const ClusterOptions& options) {
  FENCELINE_RETURN_IF_ERROR(validate_sizes(options.replica_count, options.memory_node_count,
                                           options.max_byzantine_replicas, options.client_count));
  constexpr uint32_t kMaxBasePort = 65536 - kPortRangeSize;
  if (options.base_port == 0 || options.base_port > kMaxBasePort) {
    return make_error(ErrorCode::kInvalidArgument, "the base port is {}; use a value from 1 to {}",
                      options.base_port, kMaxBasePort);
  }
  FENCELINE_RETURN_IF_ERROR(
      validate_hosts("replicas", options.replica_hosts, options.replica_count));
  return validate_hosts("memory nodes", options.memory_hosts, options.memory_node_count);
}

crypto::PublicKey generate_key(Principal principal, const crypto::Secret& seed,
                               GeneratedCluster& cluster) {
  const crypto::PrivateKey key(
      crypto::derive_secret(seed, "fenceline principal key", wire::encode(principal)));
  cluster.keys.emplace(principal, key);
  return key.get_public_key();
}

// Replaces the nodes and their settings, for the membership that follows the former ones.
void generate_nodes(const ClusterOptions& options, const crypto::Secret& seed,
                    GeneratedCluster& cluster) {
  const auto get_port = [&](uint16_t offset, uint32_t index) {
    return static_cast<uint16_t>(options.base_port + offset + index);
  };
  ClusterConfig& config = cluster.config;
  const uint64_t key_version = config.get_membership_number() * kKeyVersionsPerMembership;
  config.max_byzantine_replicas = options.max_byzantine_replicas;
  config.durability = options.durability;
  config.tuning = options.tuning;
  config.replicas.clear();
  for (uint32_t index = 0; index < options.replica_count; ++index) {
    config.replicas.push_back({.host = options.replica_hosts[index % options.replica_hosts.size()],
                               .port = get_port(kReplicaPortOffset, index),
                               .client_port = get_port(kClientPortOffset, index),
                               .metrics_port = get_port(kReplicaMetricsPortOffset, index),
                               .key = generate_key({Role::kReplica, index}, seed, cluster),
                               .key_version = key_version});
  }
  config.memory_nodes.clear();
  for (uint32_t index = 0; index < options.memory_node_count; ++index) {
    config.memory_nodes.push_back(
        {.host = options.memory_hosts[index % options.memory_hosts.size()],
         .port = get_port(kMemoryPortOffset, index),
         .metrics_port = get_port(kMemoryMetricsPortOffset, index),
         .key = generate_key({Role::kMemoryNode, index}, seed, cluster),
         .key_version = key_version});
  }
  if (!options.zones.empty()) {
    for (const Principal node : config.list_nodes()) {
      config.get_node(node).zone = options.zones[node.index % options.zones.size()];
    }
  }
}

}  // namespace

MirrorConfig make_default_mirror(const ClusterConfig& config, MirrorId id,
                                 const std::string& host) {
  const auto get_port = [&](uint16_t offset) {
    return static_cast<uint16_t>(config.memory_nodes.front().port - kMemoryPortOffset + offset +
                                 id.value);
  };
  return {.node = {.host = host,
                   .port = get_port(kMirrorPortOffset),
                   .metrics_port = get_port(kMirrorMetricsPortOffset)},
          .site = config.site};
}

Result<GeneratedCluster> generate_cluster(const ClusterOptions& options,
                                          const crypto::Secret& seed) {
  FENCELINE_RETURN_IF_ERROR(validate_options(options));
  GeneratedCluster cluster;
  ClusterConfig& config = cluster.config;
  const crypto::Secret id_bytes = crypto::derive_secret(seed, "fenceline cluster id", {});
  std::copy_n(id_bytes.begin(), config.id.size(), config.id.begin());
  config.operator_key = generate_key(kOperatorPrincipal, seed, cluster);
  config.stream_key = generate_key(kSubscriberPrincipal, seed, cluster);
  generate_nodes(options, seed, cluster);
  for (uint32_t index = 0; index < options.client_count; ++index) {
    config.initial_client_keys.push_back(generate_key({Role::kClient, index}, seed, cluster));
  }
  for (MirrorId id; id.value < options.mirror_count; ++id.value) {
    config.mirrors[id] = make_default_mirror(config, id, "127.0.0.1");
    config.mirrors[id].node.key = generate_key(to_principal(id), seed, cluster);
    sign_mirror_key(config, id, options.grant_number, cluster.keys.at(kOperatorPrincipal));
  }
  FENCELINE_RETURN_IF_ERROR(validate_config(config));
  sign_config(config, cluster.keys.at(kOperatorPrincipal));
  return cluster;
}

Result<GeneratedCluster> generate_successor(const ClusterConfig& predecessor,
                                            const ClusterOptions& options,
                                            const crypto::Secret& seed,
                                            const crypto::PrivateKey& operator_key) {
  FENCELINE_RETURN_IF_ERROR(validate_options(options));
  GeneratedCluster cluster{predecessor};
  cluster.config.standby.reset();
  cluster.config.former_memberships.push_back(
      predecessor.get_membership(predecessor.get_membership_number()));
  generate_nodes(options, seed, cluster);
  FENCELINE_RETURN_IF_ERROR(validate_config(cluster.config));
  sign_config(cluster.config, operator_key);
  FENCELINE_RETURN_IF_ERROR(verify_config_signatures(cluster.config));
  return cluster;
}

Result<GeneratedCluster> generate_standby(const ClusterConfig& active, const std::string& site,
                                          ClusterOptions options, const crypto::Secret& seed,
                                          const crypto::PrivateKey& operator_key) {
  FENCELINE_RETURN_IF_ERROR(validate_site_name(site));
  options.durability = active.durability;
  options.tuning = active.tuning;
  ClusterConfig config = active;
  std::erase_if(config.mirrors, [&](const auto& entry) {
    return entry.second.site == site && site != active.site;
  });
  Result<GeneratedCluster> cluster = generate_successor(config, options, seed, operator_key);
  FENCELINE_RETURN_IF_ERROR(cluster);
  ClusterConfig successor = cluster->config;
  successor.site = site;
  config.standby = {site,
                    successor.max_byzantine_replicas,
                    successor.replicas,
                    successor.memory_nodes,
                    successor.former_memberships.back(),
                    successor.signature};
  if (config.mirrors.size() + options.mirror_count > kMaxMirrorCount ||
      options.base_port > UINT16_MAX - kMirrorMetricsPortOffset - kMaxMirrorCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} more mirrors do not fit: cluster.toml lists {} of at most {}, and they "
                      "need the ports up to {} + {}; lower --mirrors or --base-port, or run "
                      "`fenceline admin remove-mirror`",
                      options.mirror_count, config.mirrors.size(), kMaxMirrorCount,
                      options.base_port, kMirrorMetricsPortOffset + kMaxMirrorCount);
  }
  MirrorId id;
  for (uint32_t index = 0; index < options.mirror_count; ++index) {
    while (config.mirrors.contains(id)) {
      ++id.value;
    }
    const NodeConfig& neighbor = successor.memory_nodes[index % successor.memory_nodes.size()];
    MirrorConfig& mirror = config.mirrors[id] = make_default_mirror(successor, id, neighbor.host);
    mirror.node.zone = neighbor.zone;
    mirror.node.key = generate_key(to_principal(id), seed, *cluster);
  }
  sign_standby_mirror_keys(config, options.grant_number, operator_key);
  FENCELINE_RETURN_IF_ERROR(validate_config(config));
  cluster->config = std::move(config);
  return cluster;
}

}  // namespace fenceline::config
