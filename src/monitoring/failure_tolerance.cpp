#include "monitoring/failure_tolerance.h"

#include <algorithm>
#include <functional>
#include <map>
#include <vector>

namespace fenceline::monitoring {
namespace {

using NodeSet = ClusterLinks::NodeSet;

constexpr uint32_t kSetCount = 1U << kMaxNodeCount;

// A witness quorum whose members have links to each other, and the memory nodes that they share.
struct ConnectedQuorum {
  NodeSet replicas;
  NodeSet memory_nodes;
};

std::vector<ConnectedQuorum> list_connected_quorums(const ClusterLinks& links,
                                                    const config::Quorums& quorums) {
  std::vector<ConnectedQuorum> connected;
  for (uint32_t mask = 0; mask < kSetCount; ++mask) {
    const NodeSet members(mask);
    ConnectedQuorum quorum{members & links.committing_replicas, NodeSet().set()};
    for (size_t index = 0; index < kMaxNodeCount; ++index) {
      if (members[index]) {
        quorum.replicas &= NodeSet(links.replica_links[index]).set(index);
        quorum.memory_nodes &= links.memory_links[index];
      }
    }
    if (members.count() == quorums.witness && quorum.replicas == members &&
        quorum.memory_nodes.count() >= quorums.memory_majority) {
      connected.push_back(quorum);
    }
  }
  return connected;
}

// The greatest count such that every set of that many failed nodes leaves one of `connected`.
template <typename Predicate>
uint32_t count_tolerable_failures(const std::vector<ConnectedQuorum>& connected,
                                  const Predicate& survives_failures) {
  size_t min_fatal_count = kMaxNodeCount;
  for (uint32_t mask = 0; mask < kSetCount; ++mask) {
    const NodeSet failed(mask);
    const auto survives = [&](const ConnectedQuorum& quorum) {
      return survives_failures(quorum, failed);
    };
    if (std::ranges::none_of(connected, survives)) {
      min_fatal_count = std::min(min_fatal_count, failed.count());
    }
  }
  return std::max<size_t>(min_fatal_count, 1) - 1;
}

bool keeps_replicas(const ConnectedQuorum& quorum, NodeSet failed) {
  return (quorum.replicas & failed).none();
}

bool keeps_memory_majority(const ClusterLinks& links, const config::Quorums& quorums,
                           const ConnectedQuorum& quorum, NodeSet failed) {
  return (quorum.memory_nodes & links.healthy_memory_nodes & ~failed).count() >=
         quorums.memory_majority;
}

}  // namespace

FailureTolerance compute_failure_tolerance(const ClusterLinks& links,
                                           const config::Quorums& quorums) {
  const std::vector<ConnectedQuorum> connected = list_connected_quorums(links, quorums);
  return {
      count_tolerable_failures(connected, keeps_replicas),
      count_tolerable_failures(connected, std::bind_front(keeps_memory_majority, links, quorums))};
}

std::optional<std::vector<std::string>> find_critical_zones(const ClusterLinks& links,
                                                            const config::ClusterConfig& config) {
  std::map<std::string, std::map<Role, NodeSet>> zones;
  for (const Principal node : config.list_nodes()) {
    zones[config.get_node(node).zone][node.role].set(node.index);
  }
  if (zones.contains("")) {
    return std::nullopt;
  }
  const config::Quorums quorums = config.get_quorums();
  const std::vector<ConnectedQuorum> connected = list_connected_quorums(links, quorums);
  std::vector<std::string> critical_zones;
  for (auto& zone : zones) {
    const auto survives = [&](const ConnectedQuorum& quorum) {
      return keeps_replicas(quorum, zone.second[Role::kReplica]) &&
             keeps_memory_majority(links, quorums, quorum, zone.second[Role::kMemoryNode]);
    };
    if (std::ranges::none_of(connected, survives)) {
      critical_zones.push_back(zone.first);
    }
  }
  return critical_zones;
}

}  // namespace fenceline::monitoring
