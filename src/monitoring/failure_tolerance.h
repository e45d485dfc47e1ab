// How many more nodes can fail, whichever they are, before no witness quorum of replicas has links
// to each other and to one memory majority. Thread: any; this is a pure function.
#pragma once

#include <array>
#include <bitset>

#include "config/cluster_config.h"

namespace fenceline::monitoring {

struct ClusterLinks {
  // Indexed by node identifier.
  using NodeSet = std::bitset<kMaxNodeCount>;

  NodeSet committing_replicas;
  NodeSet healthy_memory_nodes;
  // Indexed by replica: the peers to which it reports a link.
  std::array<NodeSet, kMaxNodeCount> replica_links{};
  std::array<NodeSet, kMaxNodeCount> memory_links{};
};

// Each count assumes that no node of the other role fails.
struct FailureTolerance {
  uint32_t replica_count = 0;
  uint32_t memory_node_count = 0;
};

[[nodiscard]] FailureTolerance compute_failure_tolerance(const ClusterLinks& links,
                                                         const config::Quorums& quorums);

// The zones, in alphabetical order, without whose nodes no such quorums remain. Returns nullopt
// unless every node of `config` has a zone.
[[nodiscard]] std::optional<std::vector<std::string>> find_critical_zones(
    const ClusterLinks& links, const config::ClusterConfig& config);

}  // namespace fenceline::monitoring
