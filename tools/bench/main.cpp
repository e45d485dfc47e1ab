// fenceline-bench: runs one workload file. See workloads/README.md.
#include <fstream>

#include <absl/strings/numbers.h>
#include <CLI/CLI.hpp>

#include "base/error.h"
#include "bench/report.h"
#include "config/tuning_settings.h"
#include "net/system_limits.h"

namespace fenceline::bench {
namespace {

constexpr int kViolationExitCode = 1;
constexpr int kErrorExitCode = 2;
// With fewer cores, a polling generator would take one from the ten server processes.
constexpr size_t kMinCoreCountToPoll = 16;

struct Arguments {
  std::string workload_path;
  std::string report_path = "/dev/null";
  std::string target = "fenceline";
  std::string durability = "disk";
  std::optional<uint32_t> max_byzantine_replicas;
  std::vector<std::string> tuning_overrides;
  std::optional<uint32_t> replay_offset_ms;
  std::vector<std::string> gateway_addresses;
  BenchmarkOptions options;
};

void define_options(CLI::App& app, Arguments& arguments) {
  BenchmarkOptions& options = arguments.options;
  app.add_option("--workload", arguments.workload_path, "Workload file")->required();
  app.add_option("--json", arguments.report_path, "Output file for the full report");
  app.add_option("--consumer-cores", options.consumer_core_count,
                 "Cores for the mirrors and their subscribers alone")
      ->check(CLI::Range(size_t{0}, net::get_usable_core_count() - 1));
  app.add_option("--threads", options.load.thread_count, "Generator threads [by rate and cores]");
  app.add_option("--replay-at-ms", arguments.replay_offset_ms,
                 "Start a subscriber that replays the history at this time");
  CLI::Option* cluster =
      app.add_option("--cluster", options.load.cluster_directory, "Use this running cluster");
  app.add_option("--subscriber", options.load.subscriber_name, "Read as this named subscriber")
      ->needs(cluster);
  app.add_option("--shard-count", options.load.shard.count, "Load machines that share the workload")
      ->needs(cluster);
  app.add_option("--shard-index", options.load.shard.index, "This load machine, from 0")
      ->needs(cluster);
  app.add_option("--target", arguments.target,
                 "echo measures the latency floor; gateway sends the orders over SoupBinTCP")
      ->check(CLI::IsMember({"fenceline", "echo", "gateway"}));
  app.add_option("--gateway", arguments.gateway_addresses,
                 "Numeric address and order port of a running gateway; repeatable")
      ->type_name("IP:PORT")
      ->needs(cluster);
  app.add_flag("--replay-on-reconnect", options.should_replay_on_reconnect,
               "After reconnect_clients, members log in from sequence number 1");

  for (CLI::Option* local_option : {
           app.add_option("--durability", arguments.durability, "When a write is reported [disk]")
               ->check(CLI::IsMember({"disk", "memory"})),
           app.add_option("--max-byzantine-replicas", arguments.max_byzantine_replicas,
                          "Tolerated liars [the most that --replicas allows]"),
           app.add_option("--replicas", options.cluster.replica_count, "Replicas [5]"),
           app.add_option("--memory-nodes", options.cluster.memory_node_count, "Memory nodes [5]"),
           app.add_option("--tuning", arguments.tuning_overrides,
                          "KEY=VALUE for the [tuning] table"),
           app.add_option("--retention-bytes", options.retention_bytes,
                          "History to keep, as in 2GiB")
               ->transform(CLI::AsSizeValue(/*kb_is_1000=*/true).description("")),
           app.add_option("--log-directory", options.log_directory, "Copy the nodes' logs here"),
       }) {
    local_option->excludes(cluster);
  }
}

Result<> apply_tuning_override(const std::string& text, config::Tuning& tuning) {
  std::string names;
  for (const config::TuningSetting& setting : config::kTuningSettings) {
    const std::string prefix = fmt::format("{}=", setting.name);
    uint64_t value = 0;
    if (text.starts_with(prefix) && absl::SimpleAtoi(text.substr(prefix.size()), &value)) {
      setting.set_value(tuning, value);
      return {};
    }
    names += fmt::format(" {}", setting.name);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "--tuning {} is invalid; write KEY=INTEGER with one of these keys:{}", text,
                    names);
}

Result<BenchmarkOptions> resolve_options(const Arguments& arguments) {
  BenchmarkOptions options = arguments.options;
  if (options.load.shard.index >= options.load.shard.count) {
    return make_error(ErrorCode::kInvalidArgument, "--shard-index must be below --shard-count");
  }
  options.is_echo = arguments.target == "echo";
  options.is_gateway = arguments.target == "gateway";
  for (const std::string& text : arguments.gateway_addresses) {
    const size_t separator = text.rfind(':');
    uint32_t port = 0;
    if (separator == std::string::npos || !absl::SimpleAtoi(text.substr(separator + 1), &port) ||
        port > UINT16_MAX) {
      return make_error(ErrorCode::kInvalidArgument, "--gateway {} is invalid; write IP:PORT",
                        text);
    }
    options.gateway_addresses.push_back({text.substr(0, separator), static_cast<uint16_t>(port)});
  }
  const bool is_local = options.load.cluster_directory.empty();
  if (options.is_echo && !is_local) {
    return make_error(ErrorCode::kInvalidArgument, "--target echo excludes --cluster");
  }
  if ((options.is_gateway && !is_local) == options.gateway_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "with --cluster, give both --target gateway and --gateway, or neither");
  }
  if (net::get_usable_core_count() >= kMinCoreCountToPoll) {
    options.load.busy_poll = config::Tuning().busy_poll;
  }
  options.cluster.durability =
      arguments.durability == "disk" ? config::Durability::kDisk : config::Durability::kMemory;
  options.cluster.max_byzantine_replicas =
      arguments.max_byzantine_replicas.value_or((options.cluster.replica_count - 1) / 2);
  for (const std::string& text : arguments.tuning_overrides) {
    FENCELINE_RETURN_IF_ERROR(apply_tuning_override(text, options.cluster.tuning));
  }
  if (arguments.replay_offset_ms) {
    options.replay_offset = std::chrono::milliseconds(*arguments.replay_offset_ms);
  }
  if (options.is_echo && (options.replay_offset || options.retention_bytes > 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--target echo keeps no history; omit --replay-at-ms and --retention-bytes");
  }
  return options;
}

// Returns the exit code.
Result<int> run_program(const Arguments& arguments) {
  const Result<BenchmarkOptions> options = resolve_options(arguments);
  FENCELINE_RETURN_IF_ERROR(options);
  const Result<Workload> workload = load_workload(arguments.workload_path);
  FENCELINE_RETURN_IF_ERROR(workload);
  // Opened first, so that a wrong path does not waste a long run.
  std::ofstream report_file(arguments.report_path);
  if (!report_file) {
    return make_system_error(fmt::format("create {}", arguments.report_path));
  }
  const Result<BenchmarkResult> result = run_benchmark(*workload, *options);
  FENCELINE_RETURN_IF_ERROR(result);
  const nlohmann::ordered_json report = make_report(*workload, *result);
  fmt::print("{}", format_summary(report));
  // Evidence quotes logs, which need not be UTF-8.
  report_file << report.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) << std::endl;
  if (!report_file) {
    return make_system_error(fmt::format("write {}", arguments.report_path));
  }
  return result->load.history.violations.empty() ? EXIT_SUCCESS : kViolationExitCode;
}

}  // namespace
}  // namespace fenceline::bench

int main(int argc, char** argv) {
  fenceline::bench::Arguments arguments;
  CLI::App app("Runs a workload on a cluster, injects its faults and checks every promise.");
  define_options(app, arguments);
  CLI11_PARSE(app, argc, argv);
  const fenceline::Result<int> exit_code = run_program(arguments);
  if (!exit_code) {
    fmt::print(stderr, "fenceline-bench: {}\n", exit_code.error().message);
  }
  return exit_code.value_or(fenceline::bench::kErrorExitCode);
}
