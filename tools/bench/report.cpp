#include "bench/report.h"

#include <cmath>

#include <fmt/core.h>

namespace fenceline::bench {
namespace {

using Json = nlohmann::ordered_json;
using Seconds = std::chrono::duration<double>;

// Rounded to four decimal places; 0 if `divisor` is.
double divide(double dividend, double divisor) {
  constexpr double kPrecision = 1e4;
  return divisor == 0 ? 0 : std::round(dividend / divisor * kPrecision) / kPrecision;
}

double to_microseconds(uint64_t nanoseconds) { return divide(nanoseconds, 1e3); }
double to_milliseconds(Duration duration) { return divide(duration.count(), 1e6); }
double compute_rate(uint64_t count, Duration duration) {
  return divide(count, Seconds(duration).count());
}

Json describe_latency(const Histogram& latency) {
  return {{"p50", to_microseconds(latency.get_quantile(0.5))},
          {"p90", to_microseconds(latency.get_quantile(0.9))},
          {"p99", to_microseconds(latency.get_quantile(0.99))},
          {"p999", to_microseconds(latency.get_quantile(0.999))},
          {"max", to_microseconds(latency.get_maximum())}};
}

Json describe_path(const Histogram& counts) {
  return {{"p50", counts.get_quantile(0.5)}, {"max", counts.get_maximum()}};
}

Json describe_replay(const std::optional<CatchUp>& replay) {
  if (!replay) {
    return nullptr;
  }
  return {{"orders", replay->slot_count},
          {"duration_ms", to_milliseconds(replay->duration)},
          {"orders_per_second", compute_rate(replay->slot_count, replay->duration)}};
}

Json describe_gateway(const GatewayResult& gateway) {
  Json description = {{"login_ms", to_milliseconds(gateway.login_duration)},
                      {"replays", Json::array()}};
  for (const auto& [message_count, duration] : gateway.replays) {
    description["replays"].push_back(
        {{"messages", message_count},
         {"messages_per_second", compute_rate(message_count, duration)}});
  }
  if (gateway.usage) {
    description["cpu_ms"] = to_milliseconds(gateway.usage->cpu_time);
    description["peak_rss_mib"] = divide(gateway.usage->peak_resident_bytes, kMiB);
  }
  return description;
}

void add_load_fields(Json& report, const Workload& workload, const LoadResult& load) {
  const OrderStatistics& orders = load.history.orders;
  report["violations"] = Json::array();
  for (const Violation& violation : load.history.violations) {
    report["violations"].push_back(
        {{"promise", violation.promise}, {"evidence", violation.evidence}});
  }
  report["offered"] = orders.latency.get_count();
  report["acknowledged"] = orders.acknowledged_count;
  report["refused"] = orders.refused_count;
  report["held_by_back_pressure"] = orders.held_count;
  report["achieved_orders_per_second"] =
      compute_rate(orders.acknowledged_count,
                   std::max(workload.get_duration(), orders.last_ack_time - orders.start_time));
  report["ack_latency_us"] = describe_latency(orders.latency);
  report["generator_delay_us"] = describe_latency(orders.generator_delay);
  report["delivery_latency_us"] = describe_latency(load.history.delivery_latency);
  if (workload.mirror_subscriber_count > 0) {
    report["mirror_delivery_latency_us"] = describe_latency(load.mirror_delivery_latency);
  }
  report["quiet_client_ack_latency_us"] = describe_latency(orders.quiet_client_latency);
  report["connected_client_ack_latency_us"] = describe_latency(orders.connected_client_latency);
  report["lowest_fair_share"] = divide(compute_lowest_fair_share(orders.clients), 1);
  report["memory_round_trips_per_commit"] = describe_path(orders.memory_round_trips);
  report["message_delays_per_ack"] = describe_path(orders.message_delays);
  report["longest_ack_gap_ms"] = to_milliseconds(orders.acks.find_longest_gap());
  report["longest_wait_ms"] = Json::object();
  for (const auto& [operation, wait_time] : load.longest_wait_times) {
    report["longest_wait_ms"][std::string(get_operation_name(operation))] =
        to_milliseconds(wait_time);
  }
  report["reads"] = {{"issued", orders.issued_read_count},
                     {"answered", orders.answered_read_count}};
  report["concurrent_replay"] = describe_replay(load.concurrent_replay);
  report["final_replay"] = describe_replay(load.final_replay);
  report["generator_threads"] = load.thread_count;
}

uint64_t sum_metric(const harness::ClusterMetrics& totals, std::string_view name) {
  uint64_t sum = 0;
  for (const auto& [node, metrics] : totals) {
    sum += metrics.get_value(name);
  }
  return sum;
}

uint64_t find_maximum(const harness::ClusterMetrics& totals, Role role, std::string_view name,
                      std::string_view label_value = {}) {
  uint64_t maximum = 0;
  for (const auto& [node, metrics] : totals) {
    if (node.role == role) {
      maximum = std::max(maximum, metrics.get_value(name, label_value));
    }
  }
  return maximum;
}

void add_server_fields(Json& report, const ServerStatistics& servers) {
  const harness::ClusterMetrics totals = servers.get_totals();
  const auto describe_largest = [&](std::string_view name, double unit) -> Json {
    return {{"replica", divide(find_maximum(totals, Role::kReplica, name), unit)},
            {"memory", divide(find_maximum(totals, Role::kMemoryNode, name), unit)}};
  };
  // Every replica counts each order and leader change; only the leader counts an abort.
  const uint64_t fast_count = find_maximum(totals, Role::kReplica, "decided_orders_total", "fast");
  const uint64_t backup_count =
      find_maximum(totals, Role::kReplica, "decided_orders_total", "backup");
  report["fast_path_share"] = divide(fast_count, fast_count + backup_count);
  report["aborts"] = sum_metric(totals, "aborts_total");
  report["leader_changes"] = find_maximum(totals, Role::kReplica, "leader_changes_total");
  report["fenced_writes"] = sum_metric(totals, "fenced_writes_total");
  const std::chrono::duration<double, std::micro> sampled_time =
      servers.get_resources().back().time - servers.get_resources().front().time;
  report["peak_rss_mib"] = describe_largest("peak_resident_bytes", kMiB);
  report["cpu_cores"] = describe_largest("cpu_microseconds_total", sampled_time.count());
  report["server_cpu_cores"] =
      divide(sum_metric(totals, "cpu_microseconds_total"), sampled_time.count());
}

Json describe_counters(const ServerStatistics& servers) {
  Json counters = Json::object();
  for (const auto& [node, metrics] : servers.get_totals()) {
    for (const MetricSample& sample : metrics.samples) {
      if (sample.kind == MetricKind::kCounter && sample.value > 0) {
        const std::string suffix = sample.label.value.empty() ? "" : ":" + sample.label.value;
        counters[sample.name + suffix][to_string(node)] = sample.value;
      }
    }
  }
  return counters;
}

Json describe_histograms(const ServerStatistics& servers) {
  Json histograms = Json::object();
  for (const auto& [node, metrics] : servers.get_totals()) {
    for (const auto& [name, buckets] : servers.get_histograms(node)) {
      if (!buckets.empty() && buckets.rbegin()->second > 0) {
        histograms[name][to_string(node)] = {{"count", buckets.rbegin()->second},
                                             {"p50", std::round(estimate_quantile(buckets, 0.5))},
                                             {"p90", std::round(estimate_quantile(buckets, 0.9))},
                                             {"p99", std::round(estimate_quantile(buckets, 0.99))}};
      }
    }
  }
  return histograms;
}

Json describe_phases(const Workload& workload, const OrderStatistics& orders) {
  Json phases = Json::array();
  for (size_t index = 0; index < workload.phases.size(); ++index) {
    const PhaseStatistics& phase = orders.phases[index];
    const Duration duration = workload.phases[index].duration;
    phases.push_back(
        {{"duration_ms", to_milliseconds(duration)},
         {"offered", phase.scheduled_count},
         {"acknowledged", phase.acknowledged_count},
         {"achieved_orders_per_second", compute_rate(phase.acknowledged_count, duration)},
         {"ack_latency_us", describe_latency(phase.latency)},
         {"connected_client_ack_latency_us", describe_latency(phase.connected_client_latency)}});
  }
  return phases;
}

Json describe_timeline(const OrderStatistics& orders) {
  Json timeline = Json::array();
  uint64_t backlog = 0;
  for (const IntervalStatistics& interval : orders.timeline) {
    backlog += interval.scheduled_count - interval.acknowledged_count;
    timeline.push_back(
        {{"at_ms", to_milliseconds(timeline.size() * kTimelineInterval)},
         {"orders_per_second", compute_rate(interval.acknowledged_count, kTimelineInterval)},
         {"backlog", backlog},
         {"p99_us", to_microseconds(interval.latency.get_quantile(0.99))}});
  }
  return timeline;
}

Json describe_faults(const std::vector<InjectedFault>& faults, TimePoint start_time) {
  Json list = Json::array();
  for (const InjectedFault& fault : faults) {
    Json& entry = list.emplace_back(Json{{"at_ms", to_milliseconds(fault.time - start_time)},
                                         {"action", get_action_name(fault.action)},
                                         {"targets", Json::array()}});
    for (const Principal node : fault.nodes) {
      entry["targets"].push_back(to_string(node));
    }
    if (!fault.behavior.empty()) {
      entry["behavior"] = fault.behavior;
    }
  }
  return list;
}

Json describe_resources(const ServerStatistics& servers, TimePoint start_time) {
  Json list = Json::array();
  for (const ResourceSample& sample : servers.get_resources()) {
    Json& entry = list.emplace_back(Json{{"at_ms", to_milliseconds(sample.time - start_time)},
                                         {"sent_bytes", sample.sent_bytes},
                                         {"batches", sample.batch_count}});
    for (const auto& [node, resident_bytes] : sample.resident_bytes) {
      entry["rss_mib"][to_string(node)] = divide(resident_bytes, kMiB);
    }
  }
  return list;
}

}  // namespace

Json make_report(const Workload& workload, const BenchmarkResult& result) {
  const OrderStatistics& orders = result.load.history.orders;
  Json report = {{"name", workload.name}};
  add_load_fields(report, workload, result.load);
  if (!result.servers.get_resources().empty()) {
    add_server_fields(report, result.servers);
  }
  if (result.gateway) {
    report["gateway"] = describe_gateway(*result.gateway);
    // SoupBinTCP does not carry the causal path.
    report["memory_round_trips_per_commit"] = report["message_delays_per_ack"] = nullptr;
  }
  report["steal_percent"] = divide(result.steal_percent, 1);
  report["phases"] = describe_phases(workload, orders);
  report["faults"] = describe_faults(result.faults, orders.start_time);
  report["counters"] = describe_counters(result.servers);
  report["histograms"] = describe_histograms(result.servers);
  report["timeline"] = describe_timeline(orders);
  report["resources"] = describe_resources(result.servers, orders.start_time);
  return report;
}

std::string format_summary(const Json& report) {
  std::string summary;
  for (const char* field : {"name",
                            "offered",
                            "acknowledged",
                            "held_by_back_pressure",
                            "achieved_orders_per_second",
                            "ack_latency_us",
                            "generator_delay_us",
                            "delivery_latency_us",
                            "mirror_delivery_latency_us",
                            "memory_round_trips_per_commit",
                            "message_delays_per_ack",
                            "longest_ack_gap_ms",
                            "longest_wait_ms",
                            "fast_path_share",
                            "aborts",
                            "leader_changes",
                            "fenced_writes",
                            "peak_rss_mib",
                            "server_cpu_cores",
                            "gateway",
                            "steal_percent"}) {
    if (report.contains(field)) {
      summary += fmt::format("{:30} {}\n", field, report[field].dump());
    }
  }
  summary += fmt::format("{:30} {}\n", "violations", report["violations"].size());
  for (const Json& violation : report["violations"]) {
    summary += fmt::format("  {}: {}\n", violation["promise"].get<std::string>(),
                           violation["evidence"].get<std::string>());
  }
  return summary;
}

}  // namespace fenceline::bench
