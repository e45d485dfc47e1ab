// A replica's view of the cluster's health: whether it commits, and how many more nodes can fail.
//
// Invariant: the memory nodes judge themselves and say which replicas write and report no stall. An
// open link proves nothing, and the fast path decides batches even when too few replicas can
// acknowledge them. Thread: the core thread.
#pragma once

#include "consensus/replica_context.h"

namespace fenceline::consensus {

// Adds `cluster_committing` and `tolerable_failures`.
void collect_health_metrics(const ReplicaContext& context,
                            std::optional<TimePoint> last_decision_time, Metrics& metrics);

}  // namespace fenceline::consensus
