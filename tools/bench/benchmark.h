// One run of a workload from start to end: cluster, load, faults and checks.
//
// Thread: the caller's, which also injects the faults.
#pragma once

#include "bench/fault_injector.h"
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
  // If not empty, receives a copy of each node's log.
  std::filesystem::path log_directory;
  // When one more subscriber starts to replay the history, from the start of the first phase.
  std::optional<Duration> replay_offset;
  Duration drain_timeout = std::chrono::seconds(10);
  Duration resume_limit = checker::kMaxWaitTime;
};

struct BenchmarkResult {
  // Its violations are those of all checks.
  LoadResult load;
  std::vector<InjectedFault> faults;
  // Up to the end of the last phase.
  ServerStatistics servers;
  double steal_percent = 0;
};

// Fails only if the run cannot be carried out; a broken promise is a violation in the result.
[[nodiscard]] Result<BenchmarkResult> run_benchmark(Workload workload,
                                                    const BenchmarkOptions& options);

}  // namespace fenceline::bench
