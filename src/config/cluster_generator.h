// Generates the configuration and the keys of a new cluster or membership, without I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/mirror_key.h"

namespace fenceline::config {

// The ports of a cluster's nodes lie in [base_port, base_port + kPortRangeSize).
inline constexpr uint16_t kPortRangeSize = 50;

struct ClusterOptions {
  uint32_t replica_count = 5;
  uint32_t memory_node_count = 5;
  uint32_t max_byzantine_replicas = 2;
  uint32_t client_count = 16;
  Durability durability = Durability::kDisk;
  uint16_t base_port = 7400;
  // One host for all nodes of the kind, or one per node.
  std::vector<std::string> replica_hosts = {"127.0.0.1"};
  std::vector<std::string> memory_hosts = {"127.0.0.1"};
  Tuning tuning;
  // Node i of each kind is in zone i modulo their number.
  std::vector<std::string> zones;
  // Mirrors on loopback, from identifier 0.
  uint32_t mirror_count = 0;
  // Of the mirrors' keys.
  uint64_t grant_number = MirrorGrant::kMinNumber;
};

struct GeneratedCluster {
  ClusterConfig config;
  std::map<Principal, crypto::PrivateKey> keys;
};

// The cluster identifier and all keys derive from `seed`, so a simulation can repeat them.
[[nodiscard]] Result<GeneratedCluster> generate_cluster(const ClusterOptions& options,
                                                        const crypto::Secret& seed);

// Mirror `id` of `config` on `host`, with the default ports and without a key. Those ports are
// within 100 of the base port.
[[nodiscard]] MirrorConfig make_default_mirror(const ClusterConfig& config, MirrorId id,
                                               const std::string& host);

// The cluster of `predecessor` with its next membership, whose nodes `options` describes. The
// result holds only their keys, which derive from `seed`; ClusterOptions::client_count has no
// effect. `predecessor` must be the cluster's latest membership, so that no two get the same
// number.
[[nodiscard]] Result<GeneratedCluster> generate_successor(const ClusterConfig& predecessor,
                                                          const ClusterOptions& options,
                                                          const crypto::Secret& seed,
                                                          const crypto::PrivateKey& operator_key);

// `active` with a standby at `site`, whose nodes and mirror count `options` describes. The mirrors
// take the lowest free identifiers and the hosts of the first memory nodes, and replace those of an
// earlier site of that name. The result holds only the standby's keys.
[[nodiscard]] Result<GeneratedCluster> generate_standby(const ClusterConfig& active,
                                                        const std::string& site,
                                                        ClusterOptions options,
                                                        const crypto::Secret& seed,
                                                        const crypto::PrivateKey& operator_key);

}  // namespace fenceline::config
