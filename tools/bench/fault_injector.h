// Applies a workload's faults, and records which service P5 promises when.
//
// Thread: that of the LocalCluster.
#pragma once

#include "bench/fault_state.h"
#include "bench/load_run.h"
#include "bench/local_gateway.h"
#include "harness/local_cluster.h"

namespace fenceline::bench {

struct InjectedFault {
  TimePoint time;
  FaultAction action = FaultAction::kKill;
  std::string behavior;
  std::vector<Principal> nodes;
};

// Checks that every target exists. A cluster that the benchmark did not start
// supports only reconnect_clients.
[[nodiscard]] Result<> validate_faults(const Workload& workload,
                                       const config::ClusterConfig& config, bool is_local,
                                       bool has_gateway = false);

class FaultInjector {
 public:
  // `cluster` is null for a cluster that the benchmark did not start, and `gateway` likewise.
  FaultInjector(harness::LocalCluster* cluster, const harness::ClusterObserver& observer,
                LoadRun& load, LocalGateway* gateway = nullptr);

  [[nodiscard]] Result<> inject_fault(const Fault& fault);
  // Ends the recovery of the memory nodes that report themselves healthy.
  void record_health(const harness::ClusterMetrics& metrics);

  // The nodes that are neither down nor paused.
  [[nodiscard]] std::vector<Principal> list_responsive_nodes() const;
  [[nodiscard]] const std::vector<ServicePeriod>& get_periods() const { return periods_; }
  [[nodiscard]] const std::vector<InjectedFault>& get_faults() const { return faults_; }

 private:
  [[nodiscard]] Result<std::vector<Principal>> resolve_targets(const Fault& fault) const;
  [[nodiscard]] Result<Principal> find_leader() const;
  [[nodiscard]] Result<Principal> find_follower(const std::vector<Principal>& excluded) const;
  [[nodiscard]] Result<> apply_fault(const Fault& fault, const std::vector<Principal>& nodes);
  [[nodiscard]] Result<> apply_to_node(const Fault& fault, Principal node);
  [[nodiscard]] Result<> restart_node(Principal node, FaultAction action);
  [[nodiscard]] Result<> upgrade_node(Principal node);
  void move_to_partition(const std::vector<Principal>& nodes, uint32_t partition_number);
  // Call it after a change of state_ that began at `change_time`.
  void update_periods(TimePoint change_time);

  harness::LocalCluster* cluster_;
  const harness::ClusterObserver& observer_;
  LoadRun& load_;
  LocalGateway* gateway_;
  FaultState state_;
  std::vector<Principal> previous_targets_;
  bool is_gateway_previous_target_ = false;
  std::vector<ServicePeriod> periods_;
  std::vector<InjectedFault> faults_;
};

}  // namespace fenceline::bench
