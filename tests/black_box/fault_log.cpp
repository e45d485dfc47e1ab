#include "fault_log.h"

#include <algorithm>
#include <array>
#include <set>
#include <stdexcept>

#include "summary.h"

namespace fenceline::black_box {
namespace {

using NodeNames = std::set<std::string>;

NodeNames make_node_names(std::string_view role, size_t node_count) {
  NodeNames names;
  while (names.size() < node_count) {
    names.insert(fmt::format("{}-{}", role, names.size()));
  }
  return names;
}

void validate_fault(const Fault& fault, const NodeNames& replicas, const NodeNames& memory_nodes) {
  const auto reject_fault = [&](const std::string& reason) {
    throw std::invalid_argument(fmt::format("the fault at {} ms {}", fault.start_ms, reason));
  };
  if (fault.effect != "down" && fault.effect != "unreachable" && fault.effect != "impaired") {
    reject_fault("has the effect '" + fault.effect +
                 "'; expected 'down', 'unreachable' or 'impaired'");
  }
  const std::array times = {fault.start_ms, fault.certain_start_ms, fault.certain_end_ms,
                            fault.end_ms};
  if (!std::is_sorted(times.begin(), times.end())) {
    reject_fault("needs start_ms <= certain_start_ms <= certain_end_ms <= end_ms");
  }
  for (const std::string& node : fault.nodes) {
    if (!replicas.contains(node) && !memory_nodes.contains(node)) {
      reject_fault("names '" + node + "', which is not a node of the cluster");
    }
  }
}

checker::NodeCounts count_nodes(const NodeNames& nodes, const FaultLog& log, int64_t time_ms) {
  NodeNames reachable_nodes = nodes;
  NodeNames correct_nodes = nodes;
  for (const Fault& fault : log.faults) {
    for (const std::string& node : fault.nodes) {
      if (fault.start_ms <= time_ms && time_ms < fault.end_ms) {
        correct_nodes.erase(node);
      }
      if (fault.effect != "impaired" && fault.certain_start_ms <= time_ms &&
          time_ms < fault.certain_end_ms) {
        reachable_nodes.erase(node);
      }
    }
  }
  return {nodes.size(), reachable_nodes.size(), correct_nodes.size()};
}

}  // namespace

std::vector<checker::ServicePeriod> derive_service_periods(const FaultLog& log) {
  const NodeNames replicas = make_node_names("replica", log.replica_count);
  const NodeNames memory_nodes = make_node_names("memory", log.memory_node_count);
  std::set<int64_t> change_times_ms = {0};
  for (const Fault& fault : log.faults) {
    validate_fault(fault, replicas, memory_nodes);
    change_times_ms.insert(
        {fault.start_ms, fault.certain_start_ms, fault.certain_end_ms, fault.end_ms});
  }
  std::vector<checker::ServicePeriod> periods;
  periods.reserve(change_times_ms.size());
  for (const int64_t time_ms : change_times_ms) {
    periods.push_back(
        {to_time_point(time_ms), get_service_expectation(count_nodes(replicas, log, time_ms),
                                                         count_nodes(memory_nodes, log, time_ms),
                                                         log.max_byzantine_replicas)});
  }
  return periods;
}

}  // namespace fenceline::black_box
