#include "bench/server_statistics.h"

#include <fstream>

#include "base/error.h"

namespace fenceline::bench {

void ServerStatistics::add_sample(TimePoint time, const harness::ClusterMetrics& metrics) {
  ResourceSample& resources = resources_.emplace_back(ResourceSample{.time = time});
  for (const auto& [node, current] : metrics) {
    NodeHistory& history = nodes_.try_emplace(node, NodeHistory{current}).first->second;
    for (const MetricSample& sample : current.samples) {
      if (sample.kind != MetricKind::kCounter && sample.kind != MetricKind::kGauge) {
        continue;
      }
      MetricSample& total = history.totals
                                .try_emplace({sample.name, sample.label.value},
                                             MetricSample{sample.name, sample.kind, sample.label})
                                .first->second;
      if (sample.kind == MetricKind::kGauge) {
        total.value = std::max(total.value, sample.value);
      } else {
        // A counter falls when someone else restarts the node.
        const uint64_t previous = history.last_metrics.get_value(sample.name, sample.label.value);
        total.value += sample.value >= previous ? sample.value - previous : sample.value;
      }
    }
    history.last_metrics = current;
    resources.resident_bytes[node] = current.get_value("resident_bytes");
  }
  for (const auto& [node, totals] : get_totals()) {
    resources.sent_bytes += totals.get_value("sent_bytes_total");
    resources.batch_count =
        std::max(resources.batch_count, totals.get_value("stored_writes_total"));
  }
}

harness::ClusterMetrics ServerStatistics::get_totals() const {
  harness::ClusterMetrics totals;
  for (const auto& [node, history] : nodes_) {
    for (const auto& [key, sample] : history.totals) {
      totals[node].samples.push_back(sample);
    }
  }
  return totals;
}

Result<MachineCpuTime> read_machine_cpu_time() {
  // The first line is "cpu user nice system idle iowait irq softirq steal ...".
  constexpr int kStealColumn = 8;
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  MachineCpuTime time;
  for (int column = 1; column <= kStealColumn && file >> time.steal_ticks; ++column) {
    time.total_ticks += time.steal_ticks;
  }
  if (!file) {
    return make_system_error("cannot read /proc/stat");
  }
  return time;
}

Result<double> measure_steal_percent(const Result<MachineCpuTime>& start) {
  FENCELINE_RETURN_IF_ERROR(start);
  const Result<MachineCpuTime> end = read_machine_cpu_time();
  FENCELINE_RETURN_IF_ERROR(end);
  return 100.0 * (end->steal_ticks - start->steal_ticks) /
         std::max<uint64_t>(1, end->total_ticks - start->total_ticks);
}

}  // namespace fenceline::bench
