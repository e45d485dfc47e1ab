#include "bench/fault_state.h"

namespace fenceline::bench {

ServiceExpectation get_service_expectation(const FaultState& state,
                                           const config::Quorums& quorums) {
  std::map<Role, checker::NodeCounts> counts;
  for (const auto& [node, faults] : state) {
    ++counts[node.role].total_count;
    counts[node.role].reachable_count += faults.is_reachable() ? 1 : 0;
    counts[node.role].correct_count += faults.is_correct() ? 1 : 0;
  }
  return checker::get_service_expectation(counts[Role::kReplica], counts[Role::kMemoryNode],
                                          /*max_byzantine_replicas=*/quorums.witness - 1);
}

}  // namespace fenceline::bench
