// fenceline-nats-bench: runs a workload's load, and its kills of the leader, on five local NATS
// JetStream servers. It writes the same report as fenceline-bench, and checks nothing.
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "base/error.h"
#include "base/files.h"
#include "bench/nats/nats_stream.h"
#include "bench/nats/nats_transport.h"
#include "bench/report.h"
#include "harness/wait.h"

namespace fenceline::bench {
namespace {

constexpr uint32_t kServerCount = 5;

// By name, which is the server's client port.
using Servers = std::map<std::string, harness::Process>;

std::string make_url(const auto& port) {
  return fmt::format("nats://{}:{}", harness::kLoopbackHost, port);
}

Result<Servers> start_servers(const std::filesystem::path& directory, uint16_t base_port) {
  std::vector<std::string> routes;
  for (uint32_t index = 0; index < kServerCount; ++index) {
    routes.push_back(make_url(base_port + kServerCount + index));
  }
  Servers servers;
  for (uint32_t index = 0; index < kServerCount; ++index) {
    const std::string port = std::to_string(base_port + index);
    Result<harness::Process> server = harness::Process::start(
        {{"nats-server", "--name", port, "--addr", harness::kLoopbackHost, "--port", port,
          "--jetstream", "--store_dir", directory / port, "--cluster_name", "peer", "--cluster",
          routes[index], "--routes", fmt::to_string(fmt::join(routes, ","))}});
    FENCELINE_RETURN_IF_ERROR(server);
    servers.emplace(port, std::move(*server));
  }
  return servers;
}

Result<NatsStream> wait_for_stream(const std::vector<std::string>& urls) {
  Result<NatsStream> stream;
  const auto is_created = [&] {
    stream = NatsStream::connect(urls);
    return stream && stream->create_stream(kServerCount) && stream->find_leader();
  };
  if (!harness::wait_until(is_created)) {
    return make_error(ErrorCode::kTimeout,
                      "the NATS cluster did not start; put nats-server in PATH");
  }
  return stream;
}

Result<BenchmarkResult> run_load(const Workload& workload, Servers& servers) {
  std::vector<std::string> urls;
  for (const auto& [port, server] : servers) {
    urls.push_back(make_url(port));
  }
  Result<NatsStream> stream = wait_for_stream(urls);
  FENCELINE_RETURN_IF_ERROR(stream);
  Result<std::string> leader = stream->find_leader();
  FENCELINE_RETURN_IF_ERROR(leader);
  // Publishing to the leader saves a hop.
  urls.insert(urls.begin(), make_url(*leader));
  const auto load = LoadRun::connect(
      workload,
      {.baseline_transport = std::bind_front(create_nats_transport, urls), .thread_count = 1});
  FENCELINE_RETURN_IF_ERROR(load);

  const Result<MachineCpuTime> start_cpu = read_machine_cpu_time();
  const TimePoint start_time = (*load)->start_arrivals();
  std::vector<InjectedFault> faults;
  for (const Fault& fault : workload.faults) {
    std::this_thread::sleep_until(start_time + fault.offset);
    FENCELINE_RETURN_IF_ERROR(leader = stream->find_leader());
    faults.push_back({std::chrono::steady_clock::now(), fault.action});
    servers.erase(*leader);
  }
  std::this_thread::sleep_until(start_time + workload.get_duration());
  const Result<double> steal_percent = measure_steal_percent(start_cpu);
  FENCELINE_RETURN_IF_ERROR(steal_percent);
  return BenchmarkResult{.load = (*load)->finish_run(BenchmarkOptions().drain_timeout,
                                                     {{start_time, ServiceExpectation::kOptional}}),
                         .faults = std::move(faults),
                         .steal_percent = *steal_percent};
}

Result<> run_program(const std::string& workload_path, const std::string& report_path) {
  const Result<Workload> workload = load_workload(workload_path);
  FENCELINE_RETURN_IF_ERROR(workload);
  for (const Fault& fault : workload->faults) {
    if (fault.action != FaultAction::kKill ||
        fault.targets != std::vector<FaultTarget>{DynamicTarget::kLeader}) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the only supported fault is a kill of the leader");
    }
  }
  const auto directory = harness::TemporaryDirectory::create();
  FENCELINE_RETURN_IF_ERROR(directory);
  const auto ports = harness::PortRange::reserve();
  FENCELINE_RETURN_IF_ERROR(ports);
  Result<Servers> servers = start_servers(directory->get_path(), ports->get_base_port());
  FENCELINE_RETURN_IF_ERROR(servers);
  const Result<BenchmarkResult> result = run_load(*workload, *servers);
  FENCELINE_RETURN_IF_ERROR(result);
  const nlohmann::ordered_json report = make_report(*workload, *result);
  fmt::print("{}", format_summary(report));
  return write_file(report_path, report.dump(1), FileAccess::kPublic);
}

}  // namespace
}  // namespace fenceline::bench

int main(int argc, char** argv) {
  std::string workload_path;
  std::string report_path;
  CLI::App app("Runs a workload on five local NATS JetStream servers.");
  app.add_option("--workload", workload_path, "Workload file")->required();
  app.add_option("--json", report_path, "Output file for the report")->required();
  CLI11_PARSE(app, argc, argv);
  if (const auto result = fenceline::bench::run_program(workload_path, report_path); !result) {
    fmt::print(stderr, "fenceline-nats-bench: {}\n", result.error().message);
    return EXIT_FAILURE;
  }
}
