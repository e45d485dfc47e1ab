#include "bench/fault_injector.h"

#include <absl/algorithm/container.h>

#include "base/error.h"

namespace fenceline::bench {

using Clock = std::chrono::steady_clock;

Result<> validate_faults(const Workload& workload, const config::ClusterConfig& config,
                         bool is_local, bool has_gateway) {
  for (const Fault& fault : workload.faults) {
    if (!is_local && fault.action != FaultAction::kReconnectClients) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the action {} needs control of the processes; run without --cluster",
                        get_action_name(fault.action));
    }
    if (fault.has_target(DynamicTarget::kGateway) &&
        (!has_gateway || !LocalGateway::can_apply_fault(fault.action))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the fault target gateway needs --target gateway, and the action kill, "
                        "restart, restart_empty, pause or resume");
    }
    for (const FaultTarget& target : fault.targets) {
      const auto* node = std::get_if<Principal>(&target);
      if (node != nullptr && !absl::c_linear_search(config.list_nodes(), *node)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "the fault target {} does not exist; raise --replicas or --memory-nodes",
                          to_string(*node));
      }
    }
  }
  return {};
}

FaultInjector::FaultInjector(harness::LocalCluster* cluster,
                             const harness::ClusterObserver& observer, LoadRun& load,
                             LocalGateway* gateway)
    : cluster_(cluster), observer_(observer), load_(load), gateway_(gateway) {
  for (const Principal node : observer.get_config().list_nodes()) {
    state_[node] = {};
  }
  periods_.push_back({Clock::now(), ServiceExpectation::kRequired});
}

Result<> FaultInjector::inject_fault(const Fault& fault) {
  const Result<std::vector<Principal>> nodes = resolve_targets(fault);
  FENCELINE_RETURN_IF_ERROR(nodes);
  faults_.push_back({Clock::now(), fault.action, fault.behavior, *nodes});
  FENCELINE_RETURN_IF_ERROR(apply_fault(fault, *nodes));
  const bool is_gateway_target =
      fault.has_target(DynamicTarget::kGateway) ||
      (fault.has_target(DynamicTarget::kPrevious) && is_gateway_previous_target_);
  if (is_gateway_target && LocalGateway::can_apply_fault(fault.action)) {
    FENCELINE_RETURN_IF_ERROR(gateway_->apply_fault(fault.action));
  }
  if (fault.action == FaultAction::kKill || fault.action == FaultAction::kPause) {
    is_gateway_previous_target_ = is_gateway_target;
    previous_targets_ = *nodes;
  }
  update_periods(faults_.back().time);
  return {};
}

Result<std::vector<Principal>> FaultInjector::resolve_targets(const Fault& fault) const {
  std::vector<Principal> nodes;
  for (const FaultTarget& target : fault.targets) {
    if (const auto* named_node = std::get_if<Principal>(&target)) {
      nodes.push_back(*named_node);
    } else if (target == FaultTarget(DynamicTarget::kPrevious)) {
      nodes.insert(nodes.end(), previous_targets_.begin(), previous_targets_.end());
    } else if (target != FaultTarget(DynamicTarget::kGateway)) {
      const Result<Principal> node =
          target == FaultTarget(DynamicTarget::kLeader) ? find_leader() : find_follower(nodes);
      FENCELINE_RETURN_IF_ERROR(node);
      nodes.push_back(*node);
    }
  }
  return nodes;
}

Result<Principal> FaultInjector::find_leader() const {
  std::vector<Principal> nodes = list_responsive_nodes();
  // A liar's report of the term is not trusted.
  std::erase_if(nodes, [this](Principal node) { return state_.at(node).is_lying; });
  return observer_.find_leader(nodes);
}

// The next correct replica in the order of succession, which is the most disruptive choice.
Result<Principal> FaultInjector::find_follower(const std::vector<Principal>& excluded) const {
  const Result<Principal> leader = find_leader();
  FENCELINE_RETURN_IF_ERROR(leader);
  const uint32_t replica_count = observer_.get_config().get_replica_count();
  for (uint32_t distance = 1; distance < replica_count; ++distance) {
    const Principal node = harness::make_replica((leader->index + distance) % replica_count);
    if (state_.at(node).is_correct() && !absl::c_linear_search(excluded, node)) {
      return node;
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "no follower is without a fault; use the target replica:N");
}

Result<> FaultInjector::apply_fault(const Fault& fault, const std::vector<Principal>& nodes) {
  if (fault.action == FaultAction::kReconnectClients) {
    load_.reconnect_clients(fault.fraction);
  } else if (fault.action == FaultAction::kKill) {
    cluster_->kill_nodes(nodes);
  } else if (fault.action == FaultAction::kPartition) {
    move_to_partition(nodes, faults_.size());
  } else if (fault.action == FaultAction::kHeal) {
    const bool has_partitioned_target = absl::c_any_of(
        nodes, [this](Principal node) { return state_.at(node).partition_number != 0; });
    move_to_partition(has_partitioned_target ? nodes : observer_.get_config().list_nodes(), 0);
  }
  for (const Principal node : nodes) {
    FENCELINE_RETURN_IF_ERROR(apply_to_node(fault, node));
  }
  return {};
}

Result<> FaultInjector::apply_to_node(const Fault& fault, Principal node) {
  NodeFaults& faults = state_.at(node);
  switch (fault.action) {
    case FaultAction::kKill:
      faults.is_down = true;
      return {};
    case FaultAction::kRestart:
    case FaultAction::kRestartEmpty:
    case FaultAction::kRestartOld:
      return restart_node(node, fault.action);
    case FaultAction::kUpgrade:
      return upgrade_node(node);
    case FaultAction::kPause:
      cluster_->pause_node(node);
      faults.is_paused = true;
      return {};
    case FaultAction::kResume:
      cluster_->resume_node(node);
      faults.is_paused = false;
      return {};
    case FaultAction::kLie:
      if (node.role != Role::kReplica) {
        return make_error(ErrorCode::kInvalidArgument, "{} cannot lie; name a replica",
                          to_string(node));
      }
      faults.is_lying = true;
      return cluster_->start_lie({node.index}, fault.behavior);
    default:
      return {};
  }
}

Result<> FaultInjector::restart_node(Principal node, FaultAction action) {
  cluster_->kill_nodes({node});
  NodeFaults& faults = state_.at(node);
  faults.is_down = faults.is_paused = faults.is_lying = false;
  // A replica has no disk, so its three kinds of restart are the same.
  if (node.role == Role::kMemoryNode && action != FaultAction::kRestart) {
    faults.is_recovering = true;
    FENCELINE_RETURN_IF_ERROR(action == FaultAction::kRestartOld
                                  ? cluster_->restore_disk({node.index})
                                  : cluster_->erase_disk({node.index}));
  }
  return cluster_->start_node(node);
}

Result<> FaultInjector::upgrade_node(Principal node) {
  FENCELINE_RETURN_IF_ERROR(cluster_->stop_node(node));
  harness::ProcessOptions options = cluster_->get_process_options(node);
  options.arguments.front() = harness::get_program_path("fenceline-next");
  return cluster_->start_node(node, options);
}

void FaultInjector::move_to_partition(const std::vector<Principal>& nodes,
                                      uint32_t partition_number) {
  std::map<Principal, uint32_t> partition_numbers;
  for (auto& [node, faults] : state_) {
    if (absl::c_linear_search(nodes, node)) {
      faults.partition_number = partition_number;
    }
    partition_numbers[node] = faults.partition_number;
  }
  cluster_->get_network().set_partitions(partition_numbers);
}

void FaultInjector::record_health(const harness::ClusterMetrics& metrics) {
  for (const auto& [node, node_metrics] : metrics) {
    if (node_metrics.get_value("healthy") == 1) {
      state_.at(node).is_recovering = false;
    }
  }
  update_periods(Clock::now());
}

void FaultInjector::update_periods(TimePoint change_time) {
  const ServiceExpectation expectation =
      gateway_ != nullptr && !gateway_->is_responsive()
          ? ServiceExpectation::kOptional
          : get_service_expectation(state_, observer_.get_config().get_quorums());
  if (expectation != periods_.back().expectation) {
    periods_.push_back({change_time, ServiceExpectation::kOptional});
    periods_.push_back({Clock::now(), expectation});
  }
}

std::vector<Principal> FaultInjector::list_responsive_nodes() const {
  std::vector<Principal> nodes = observer_.get_config().list_nodes();
  std::erase_if(nodes, [this](Principal node) { return !state_.at(node).is_responsive(); });
  return nodes;
}

}  // namespace fenceline::bench
