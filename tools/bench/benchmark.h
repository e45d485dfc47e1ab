// One run of a workload from start to end: cluster, load, faults and checks.
//
// Thread: the caller's, which also injects the faults.
#pragma once

#include "bench/fault_injector.h"
#include "bench/gateway_transport.h"
#include "bench/server_statistics.h"

namespace fenceline::bench {

struct BenchmarkOptions {
  // With a cluster_directory, the run uses that running cluster and ignores the next four.
  LoadOptions load;
  config::ClusterOptions cluster;
  // Runs echo servers in place of the replicas. Of the faults, only reconnect_clients applies.
  bool is_echo = false;
  // History that each memory node keeps; 0 is no limit.
  uint64_t retention_bytes = 0;
  // Cores for the mirrors and their subscribers alone. With 0, all processes share all cores.
  uint32_t consumer_core_count = 0;
  // If not empty, receives a copy of each node's log.
  std::filesystem::path log_directory;
  // Runs each client as a SoupBinTCP member: of `gateway_addresses` in a running cluster, and
  // otherwise of one gateway that the run starts.
  bool is_gateway = false;
  std::vector<wire::Address> gateway_addresses;
  // See GatewayTarget::should_replay.
  bool should_replay_on_reconnect = false;
  // When one more subscriber starts to replay the history, from the start of the first phase.
  std::optional<Duration> replay_offset;
  Duration drain_timeout = std::chrono::seconds(10);
  Duration resume_limit = checker::kMaxWaitTime;
};

struct GatewayResult {
  // From the start of the gateway, or of the run, until all members were logged in.
  Duration login_duration{};
  std::vector<GatewayReplay> replays;
  // Over the lifetime of the last gateway process, if the run started it and did not kill it.
  std::optional<harness::ResourceUsage> usage;
};

struct BenchmarkResult {
  // Its violations are those of all checks.
  LoadResult load;
  std::vector<InjectedFault> faults;
  // Up to the end of the last phase.
  ServerStatistics servers;
  double steal_percent = 0;
  std::optional<GatewayResult> gateway;
};

// Fails only if the run cannot be carried out; a broken promise is a violation in the result.
[[nodiscard]] Result<BenchmarkResult> run_benchmark(Workload workload,
                                                    const BenchmarkOptions& options);

}  // namespace fenceline::bench
