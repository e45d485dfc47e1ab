#include "simulation/fault_budget.h"

namespace fenceline::simulation {

bool FaultBudget::reserve_fault(uint32_t node_index, DiskFault fault) {
  clear_repaired_faults();
  std::vector<DiskFault> faults = faults_;
  faults[node_index] = std::max(faults[node_index], fault);
  const size_t healthy_count = std::count(faults.begin(), faults.end(), DiskFault::kNone);
  const bool has_data_loss = *std::ranges::max_element(faults) > DiskFault::kRollback ||
                             std::ranges::count(faults, DiskFault::kRollback) > 1;
  if (has_data_loss && healthy_count < simulation_.get_config().get_quorums().memory_majority) {
    return false;
  }
  faults_ = std::move(faults);
  return true;
}

void FaultBudget::complete_replacement() {
  std::replace(faults_.begin(), faults_.end(), DiskFault::kPendingReplacement,
               DiskFault::kDataLoss);
}

bool FaultBudget::are_all_nodes_healthy() {
  clear_repaired_faults();
  return *std::max_element(faults_.begin(), faults_.end()) == DiskFault::kNone;
}

std::optional<uint32_t> FaultBudget::find_rolled_back_node() {
  clear_repaired_faults();
  const auto found = std::ranges::find(faults_, DiskFault::kRollback);
  return found == faults_.end() ? std::nullopt : std::optional<uint32_t>(found - faults_.begin());
}

void FaultBudget::clear_repaired_faults() {
  for (size_t index = 0; index < faults_.size(); ++index) {
    if (faults_[index] < DiskFault::kPendingReplacement &&
        simulation_.get_memory_node(index).is_healthy()) {
      faults_[index] = DiskFault::kNone;
    }
  }
}

}  // namespace fenceline::simulation
