#include "bench/server_statistics.h"

#include <cmath>
#include <fstream>

#include "base/error.h"

namespace fenceline::bench {
namespace {

// A counter falls when someone else restarts the node.
uint64_t compute_increase(uint64_t previous, uint64_t current) {
  return current >= previous ? current - previous : current;
}

Histograms parse_histograms(const Metrics& metrics) {
  Histograms histograms;
  BucketCounts buckets;
  for (const MetricSample& sample : metrics.samples) {
    if (sample.kind == MetricKind::kHistogramBucket) {
      buckets[std::stod(sample.label.value)] = sample.value;
    } else if (sample.kind == MetricKind::kHistogramSum) {
      const std::string suffix = sample.label.value.empty() ? "" : ":" + sample.label.value;
      histograms[sample.name + suffix] = std::exchange(buckets, {});
    }
  }
  return histograms;
}

}  // namespace

double estimate_quantile(const BucketCounts& buckets, double fraction) {
  const double rank = buckets.empty() ? 0 : fraction * buckets.rbegin()->second;
  double lower_bound = 0;
  double lower_count = 0;
  for (const auto& [bound, count] : buckets) {
    if (std::isinf(bound)) {
      break;
    }
    if (count >= rank && count > 0) {
      return std::lerp(lower_bound, bound, (rank - lower_count) / (count - lower_count));
    }
    lower_bound = bound;
    lower_count = count;
  }
  return lower_bound;
}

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
        total.value += compute_increase(
            history.last_metrics.get_value(sample.name, sample.label.value), sample.value);
      }
    }
    Histograms previous = parse_histograms(history.last_metrics);
    for (const auto& [name, buckets] : parse_histograms(current)) {
      for (const auto& [bound, count] : buckets) {
        history.histograms[name][bound] += compute_increase(previous[name][bound], count);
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
