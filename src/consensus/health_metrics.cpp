#include "consensus/health_metrics.h"

#include <algorithm>

namespace fenceline::consensus {
namespace {

void add_tolerable_failures(Metrics& metrics, std::string role, learner::NodeSet available,
                            size_t quorum) {
  metrics.add_gauge("tolerable_failures", std::max(available.count(), quorum) - quorum,
                    {"role", std::move(role)});
}

}  // namespace

void collect_health_metrics(const ReplicaContext& context,
                            std::optional<TimePoint> last_decision_time, Metrics& metrics) {
  const config::Quorums quorums = context.get_quorums();
  learner::NodeSet active_replicas;
  for (const learner::NodeView& node : context.remote.get_views()) {
    active_replicas |= node.get_table().health.active_replicas;
  }
  const bool has_recent_decision =
      last_decision_time > context.host.get_time() - memory::kActivityWindow;
  metrics.add_gauge("cluster_committing", has_recent_decision &&
                                              active_replicas[context.self.value] &&
                                              active_replicas.count() >= quorums.witness);

  learner::NodeSet replicas = context.links.get_available_replicas();
  // Without decisions a working follower has nothing to echo.
  if (has_recent_decision) {
    replicas &= active_replicas;
  }
  add_tolerable_failures(metrics, "replica", replicas, quorums.witness);
  const learner::NodeSet memory_nodes = context.remote.select_nodes(
      [](const learner::NodeView& node) { return node.get_table().health.is_healthy; });
  add_tolerable_failures(metrics, "memory", memory_nodes, quorums.memory_majority);

  for (const Principal peer : context.config.list_nodes()) {
    if (peer != to_principal(context.self)) {
      const bool is_up = peer.role == Role::kReplica
                             ? context.links.get_link({peer.index}).has_value()
                             : context.remote.is_connected({peer.index});
      metrics.add_gauge("node_link_up", is_up, {"peer", to_string(peer)});
    }
  }
}

}  // namespace fenceline::consensus
