// `fenceline-engine-bench`: runs two copies of an engine on a local cluster under load. It prints
// the delays of their reports, and fails unless each is delivered once and the digests agree.
#include <csignal>
#include <iostream>
#include <thread>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "harness/files.h"
#include "harness/local_cluster.h"
#include "harness/wait.h"
#include "report_checker.h"

namespace fenceline::engine_bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr Duration kTimeout = 120s;

struct Options {
  LoadOptions load;
  uint64_t duration_seconds = 8;
  std::string engine_program = harness::get_program_path("matching-engine");
  bool has_faults = false;
  bool has_restore = false;
};

void print_delays(std::vector<std::vector<Duration>>& delays) {
  for (size_t second = 0; second < delays.size(); ++second) {
    std::vector<Duration>& samples = delays[second];
    std::ranges::sort(samples);
    const auto get_percentile = [&](size_t percent) {
      return samples.empty() ? 0 : Seconds(samples[(samples.size() - 1) * percent / 100]) / 1ms;
    };
    fmt::print("second {}: {} reports, p50 {:.2f} ms, p99 {:.2f} ms, max {:.1f} ms\n", second,
               samples.size(), get_percentile(50), get_percentile(99), get_percentile(100));
  }
}

class Benchmark {
 public:
  Benchmark(const Options& options, harness::LocalCluster& nodes, const Cluster& cluster)
      : options_(options), nodes_(nodes), cluster_(cluster) {}

  Result<> run() {
    FENCELINE_RETURN_IF_ERROR(start_copy("a"));
    if (!harness::wait_until(
            [&] { return read_file("a.log").find("publishing") != std::string::npos; })) {
      return make_error(ErrorCode::kTimeout, "no copy publishes: {}", read_file("a.log"));
    }
    FENCELINE_RETURN_IF_ERROR(start_copy("b"));
    Result<CheckedLog> log = run_load();
    FENCELINE_RETURN_IF_ERROR(log);
    print_delays(log->delays);
    if (options_.has_restore) {
      FENCELINE_RETURN_IF_ERROR(restore_backup());
      log = check_reports(cluster_, options_.load, {}, /*min_order_count=*/1);
      FENCELINE_RETURN_IF_ERROR(log);
      fmt::print("the restore has kept {} orders\n", log->order_count);
    }
    return compare_digests();
  }

 private:
  [[nodiscard]] std::string read_file(const std::string& name) const {
    return harness::read_file_or_empty(nodes_.get_directory() / name);
  }

  Result<> start_copy(const std::string& name, std::optional<uint64_t> last_slot = std::nullopt) {
    const std::filesystem::path& directory = nodes_.get_directory();
    Result<harness::Process> process = harness::Process::start(
        {.arguments = {options_.engine_program, "--cluster", directory, "--client",
                       std::to_string(options_.load.client_count), "--snapshot",
                       directory / (name + ".snapshot"), "--snapshot-period-ms", "1000",
                       "--last-slot", std::to_string(last_slot.value_or(UINT64_MAX))},
         .output_path = directory / (name + ".output"),
         .error_path = directory / (name + ".log")});
    FENCELINE_RETURN_IF_ERROR(process);
    copies_.insert_or_assign(name, *std::move(process));
    return {};
  }

  Result<> run_command(std::vector<std::string> arguments) {
    const Result<harness::CommandResult> result = nodes_.run_cli(std::move(arguments));
    FENCELINE_RETURN_IF_ERROR(result);
    return result->exit_code == 0 ? Result<>()
                                  : make_error(ErrorCode::kSystem, "{}", result->error_output);
  }

  Result<CheckedLog> run_load() {
    OrderLoad load(cluster_, options_.load);
    const TimePoint start_time = load.get_start_time();
    auto log = std::async(std::launch::async, check_reports, cluster_, options_.load, start_time,
                          options_.load.round_count * options_.load.client_count);
    if (options_.has_faults) {
      std::this_thread::sleep_until(start_time + 2200ms);
      copies_.at("a").kill();
      std::this_thread::sleep_until(start_time + 3200ms);
      FENCELINE_RETURN_IF_ERROR(start_copy("a"));
      std::this_thread::sleep_until(start_time + 5200ms);
      copies_.at("b").pause();
      std::this_thread::sleep_until(start_time + 6200ms);
      copies_.at("b").resume();
    }
    if (options_.has_restore) {
      std::this_thread::sleep_until(start_time + (options_.duration_seconds - 1) * 1s);
      FENCELINE_RETURN_IF_ERROR(run_command({"backup", "--output", get_backup_path()}));
    }
    FENCELINE_RETURN_IF_ERROR(load.wait_for_end());
    return log.get();
  }

  [[nodiscard]] std::string get_backup_path() const { return nodes_.get_directory() / "backup"; }

  Result<> restore_backup() {
    const auto node_count = static_cast<uint32_t>(nodes_.get_config().memory_nodes.size());
    for (uint32_t id = 0; id < node_count; ++id) {
      nodes_.kill_nodes({to_principal(MemoryNodeId{id})});
      FENCELINE_RETURN_IF_ERROR(nodes_.erase_disk({id}));
    }
    for (uint32_t id = 0; id < node_count; ++id) {
      FENCELINE_RETURN_IF_ERROR(
          run_command({"restore", "--id", std::to_string(id), "--input", get_backup_path()}));
      FENCELINE_RETURN_IF_ERROR(nodes_.start_node(to_principal(MemoryNodeId{id})));
    }
    return run_command({"admin", "accept-loss", "--keep-unproven"});
  }

  Result<nlohmann::json> wait_for_summary(const std::string& name) {
    harness::Process& process = copies_.at(name);
    const harness::ResourceUsage usage = process.get_resource_usage();
    const std::optional<int> exit_code = process.wait_for_exit(kTimeout);
    fmt::print("{}", read_file(name + ".log"));
    if (exit_code != 0) {
      return make_error(ErrorCode::kSystem, "copy {} has failed", name);
    }
    const std::string output = read_file(name + ".output");
    nlohmann::json summary = nlohmann::json::parse(output.substr(output.rfind('{')));
    fmt::print("copy {}: {:.1f} s of CPU time, {}\n", name, Seconds(usage.cpu_time).count(),
               summary.dump());
    return summary;
  }

  // With a third copy, which replays the log from its start.
  Result<> compare_digests() {
    std::this_thread::sleep_for(2s);
    std::vector<nlohmann::json> summaries;
    for (const char* name : {"a", "b"}) {
      copies_.at(name).send_signal(SIGTERM);
      const Result<nlohmann::json> summary = wait_for_summary(name);
      FENCELINE_RETURN_IF_ERROR(summary);
      summaries.push_back(*summary);
    }
    const Result<CheckedLog> log = check_reports(cluster_, options_.load, {}, 1);
    FENCELINE_RETURN_IF_ERROR(log);
    const TimePoint start_time = Clock::now();
    FENCELINE_RETURN_IF_ERROR(start_copy("replay", log->last_slot));
    std::ignore = copies_.at("replay").wait_for_exit(kTimeout);
    const double seconds = Seconds(Clock::now() - start_time).count();
    const Result<nlohmann::json> expected = wait_for_summary("replay");
    FENCELINE_RETURN_IF_ERROR(expected);
    for (const nlohmann::json& summary : summaries) {
      if (summary.at("digest") != expected->at("digest")) {
        return make_error(ErrorCode::kCorrupt, "the digests differ");
      }
    }
    fmt::print(
        "each report is delivered once, the digests agree, and a replay applies {:.0f} "
        "orders/s ({:.0f} slots/s)\n",
        static_cast<double>(log->order_count) / seconds,
        static_cast<double>(log->last_slot) / seconds);
    return {};
  }

  Options options_;
  harness::LocalCluster& nodes_;
  Cluster cluster_;
  std::map<std::string, harness::Process> copies_;
};

Result<> run_benchmark(Options options) {
  LoadOptions& load = options.load;
  // An even count leaves no order resting.
  load.round_count = options.duration_seconds * load.orders_per_second / load.client_count / 2 * 2;
  harness::LocalClusterOptions cluster_options;
  cluster_options.cluster.client_count = load.client_count + 1;
  const auto nodes = harness::LocalCluster::create(cluster_options);
  FENCELINE_RETURN_IF_ERROR(nodes);
  FENCELINE_RETURN_IF_ERROR((*nodes)->start_all_nodes());
  const Result<Cluster> cluster = Cluster::load((*nodes)->get_directory());
  FENCELINE_RETURN_IF_ERROR(cluster);
  return Benchmark(options, **nodes, *cluster).run();
}

}  // namespace
}  // namespace fenceline::engine_bench

int main(int argc, char** argv) {
  fenceline::engine_bench::Options options;
  CLI::App app("Measures two copies of a matching engine on a local cluster with 2,000 clients");
  app.option_defaults()->always_capture_default();
  app.add_option("--rate", options.load.orders_per_second, "Orders per second")
      ->check(CLI::Range(4000, 5'000'000));
  app.add_option("--seconds", options.duration_seconds, "Duration of the load")
      ->check(CLI::Range(1, 600));
  app.add_option("--trade-interval", options.load.trade_interval,
                 "One in this many orders trades and gets a report")
      ->check(CLI::PositiveNumber);
  app.add_option("--engine", options.engine_program, "A program with the example's options");
  app.add_flag("--faults", options.has_faults,
               "Kill the publisher in second 2, and pause the next one in second 5");
  app.add_flag("--restore", options.has_restore,
               "Take a backup in the last second, and restore it afterwards");
  CLI11_PARSE(app, argc, argv);
  if (const auto result = fenceline::engine_bench::run_benchmark(options); !result) {
    std::cerr << "error: " << result.error().message << '\n';
    return EXIT_FAILURE;
  }
}
