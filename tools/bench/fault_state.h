// The faults that are in force on each node, and the service that P5 promises under them.
//
// Thread: one.
#pragma once

#include <map>

#include "bench/history.h"
#include "config/cluster_config.h"

namespace fenceline::bench {

struct NodeFaults {
  bool is_down = false;
  bool is_paused = false;
  // 0 is the partition of the clients.
  uint32_t partition_number = 0;
  bool is_lying = false;
  // It restarted with an old or empty disk and has not reported itself healthy since.
  bool is_recovering = false;

  [[nodiscard]] bool is_responsive() const { return !is_down && !is_paused; }
  [[nodiscard]] bool is_reachable() const { return is_responsive() && partition_number == 0; }
  [[nodiscard]] bool is_correct() const { return is_reachable() && !is_lying && !is_recovering; }
};

// Has an element for every node.
using FaultState = std::map<Principal, NodeFaults>;

[[nodiscard]] ServiceExpectation get_service_expectation(const FaultState& state,
                                                         const config::Quorums& quorums);

}  // namespace fenceline::bench
