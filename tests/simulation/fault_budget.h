// Keeps random disk faults inside the fault model: at least q memory nodes stay healthy while
// any node has lost data, except that any number may reboot beside one rolled-back disk. Crashes,
// pauses and cuts lose nothing, so they need no budget.
#pragma once

#include "simulation/simulation.h"

namespace fenceline::simulation {

// In ascending order of severity.
enum class DiskFault {
  kNone,
  // The disk is complete, but the node cannot prove it.
  kReboot,
  // The disk was rolled back during a reboot.
  kRollback,
  // The disk is old or empty, or lacks unsynced writes that were reported.
  kDataLoss,
  // The node still runs, but can be locked out at any time.
  kPendingReplacement,
  // Latent damage, which can show at any later time.
  kPermanent,
};

class FaultBudget {
 public:
  explicit FaultBudget(Simulation& simulation)
      : simulation_(simulation), faults_(simulation.get_config().get_memory_node_count()) {}

  // Records `fault` on the node with `node_index` and returns true, if the fault model allows it.
  // Below kPendingReplacement, the caller must then stop or restart the node at once.
  [[nodiscard]] bool reserve_fault(uint32_t node_index, DiskFault fault);
  // The pending replacement, if there is one, has started with an empty disk.
  void complete_replacement();
  [[nodiscard]] bool are_all_nodes_healthy();
  // The node that has not yet recovered from a kRollback.
  [[nodiscard]] std::optional<uint32_t> find_rolled_back_node();

 private:
  void clear_repaired_faults();

  Simulation& simulation_;
  std::vector<DiskFault> faults_;
};

}  // namespace fenceline::simulation
