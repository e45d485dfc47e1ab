// Connects a replica's QueryService to its history and its read barriers.
//
// Thread: the core's. The arguments must outlive the results.
#pragma once

#include "consensus/replicated_log.h"
#include "query/query_service.h"

namespace fenceline::replica {

[[nodiscard]] query::HistorySource make_history_source(learner::MemoryClient& memory);
[[nodiscard]] query::BarrierSource make_barrier_source(consensus::ReplicatedLog& log);

}  // namespace fenceline::replica
