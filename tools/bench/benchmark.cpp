#include "bench/benchmark.h"

#include "base/error.h"
#include "base/files.h"
#include "bench/fence_checker.h"
#include "bench/plaintext_check.h"
#include "config/cluster_directory.h"
#include "config/subscriber_key_file.h"
#include "gateway/logins.h"
#include "harness/wait.h"

namespace fenceline::bench {
namespace {

using Clock = std::chrono::steady_clock;

// Only a run with faults is sampled between its start and its end.
constexpr Duration kSampleInterval = std::chrono::seconds(1);
// A sample this long before each fault keeps the counters of a node that the fault kills.
constexpr Duration kSampleLeadTime = std::chrono::milliseconds(50);
constexpr Duration kLinkPollInterval = std::chrono::milliseconds(200);

// A proxy adds latency, so only the links that the workload can cut lead through one.
harness::ProxyScope choose_proxy_scope(const Workload& workload) {
  harness::ProxyScope scope = harness::ProxyScope::kNone;
  for (const Fault& fault : workload.faults) {
    for (const FaultTarget& target : fault.targets) {
      const auto* node = std::get_if<Principal>(&target);
      const bool is_memory_node = node != nullptr && node->role == Role::kMemoryNode;
      if (fault.action == FaultAction::kPartition) {
        scope = std::max(scope, is_memory_node ? harness::ProxyScope::kNodePorts
                                               : harness::ProxyScope::kAllPorts);
      }
    }
  }
  return scope;
}

harness::LocalClusterOptions make_cluster_options(const Workload& workload,
                                                  const BenchmarkOptions& options) {
  harness::LocalClusterOptions local{.cluster = options.cluster,
                                     .proxy_scope = choose_proxy_scope(workload)};
  local.cluster.client_count = workload.client_count;
  local.cluster.mirror_count = options.is_echo ? 0 : workload.mirror_count;
  if (options.is_echo) {
    local.replica_program = harness::ReplicaProgram::kEcho;
  } else if (workload.has_action(FaultAction::kLie)) {
    local.replica_program = harness::ReplicaProgram::kFaulty;
  }
  return local;
}

bool is_restart(FaultAction action) {
  return action == FaultAction::kRestart || action == FaultAction::kRestartEmpty ||
         action == FaultAction::kRestartOld || action == FaultAction::kUpgrade;
}

// Drives a connected LoadRun through the workload's phases and faults.
class BenchmarkRun {
 public:
  BenchmarkRun(const Workload& workload, const BenchmarkOptions& options,
               harness::LocalCluster* cluster, const harness::ClusterObserver& observer,
               LoadRun& load, LocalGateway* gateway)
      : workload_(workload),
        options_(options),
        observer_(observer),
        load_(load),
        injector_(cluster, observer, load, gateway) {}

  Result<BenchmarkResult> run() {
    wait_for_standby_links();
    sample_nodes();
    const Result<MachineCpuTime> start_cpu = read_machine_cpu_time();
    const TimePoint start_time = load_.start_arrivals();
    for (const auto& [offset, step] : plan_steps()) {
      std::this_thread::sleep_until(start_time + offset);
      FENCELINE_RETURN_IF_ERROR(step());
    }
    const Result<double> steal_percent = measure_steal_percent(start_cpu);
    FENCELINE_RETURN_IF_ERROR(steal_percent);
    LoadResult load =
        load_.finish_run(options_.drain_timeout, injector_.get_periods(), options_.resume_limit);
    append_violations(load.history.violations, fence_checker_.get_violations());

    return BenchmarkResult{std::move(load), injector_.get_faults(), std::move(servers_),
                           *steal_percent};
  }

 private:
  using Step = std::function<Result<>()>;

  std::multimap<Duration, Step> plan_steps() {
    const Step sample_step = [this] {
      sample_nodes();
      return Result<>();
    };
    std::map<Duration, Step> samples = {{workload_.get_duration(), sample_step}};
    std::multimap<Duration, Step> steps;
    for (const Fault& fault : workload_.faults) {
      samples.emplace(fault.offset - kSampleLeadTime, sample_step);
      steps.emplace(fault.offset, [this, &fault] { return inject_fault(fault); });
    }
    for (Duration offset = kSampleInterval / 2;
         !workload_.faults.empty() && offset < workload_.get_duration();
         offset += kSampleInterval) {
      samples.emplace(offset, sample_step);
    }
    if (options_.replay_offset) {
      steps.emplace(*options_.replay_offset, [this] { return load_.start_replay(); });
    }
    steps.merge(samples);
    return steps;
  }

  // A session opens before its client's other handshakes finish, and they would disturb the start.
  void wait_for_standby_links() const {
    uint64_t previous_count = 0;
    for (uint64_t link_count = count_links(); link_count > previous_count;
         link_count = count_links()) {
      previous_count = link_count;
      std::this_thread::sleep_for(kLinkPollInterval);
    }
  }

  [[nodiscard]] uint64_t count_links() const {
    uint64_t link_count = 0;
    for (const auto& [node, metrics] :
         observer_.query_metrics(observer_.list_nodes(Role::kReplica))) {
      link_count += metrics.get_value("open_links");
    }
    return link_count;
  }

  void sample_nodes() {
    std::vector<Principal> nodes = injector_.list_responsive_nodes();
    const harness::ClusterMetrics metrics = observer_.query_metrics(nodes);
    servers_.add_sample(Clock::now(), metrics);
    injector_.record_health(metrics);
    std::erase_if(nodes, [&](Principal node) {
      return node.role != Role::kMemoryNode || !metrics.contains(node);
    });
    for (const auto& [node, summary] : observer_.query_summaries(nodes)) {
      fence_checker_.add_summary(node, summary);
    }
  }

  Result<> inject_fault(const Fault& fault) {
    FENCELINE_RETURN_IF_ERROR(injector_.inject_fault(fault));
    if (is_restart(fault.action)) {
      for (const Principal node : injector_.get_faults().back().nodes) {
        servers_.record_restart(node);
      }
    }
    return {};
  }

  const Workload& workload_;
  const BenchmarkOptions& options_;
  const harness::ClusterObserver& observer_;
  LoadRun& load_;
  FaultInjector injector_;
  FenceChecker fence_checker_;
  ServerStatistics servers_;
};

// Makes the clients of `load_options` members of `target`, if the run asks for that.
void select_gateway_transport(const BenchmarkOptions& options, GatewayTarget& target,
                              LoadOptions& load_options) {
  target.should_replay = options.should_replay_on_reconnect;
  if (options.is_gateway) {
    load_options.transport = std::bind_front(create_gateway_transport, std::ref(target));
  }
}

GatewayResult make_gateway_result(const GatewayTarget& target, TimePoint start_time) {
  return {target.statistics.last_login_time - start_time, target.statistics.replays};
}

Result<BenchmarkResult> run_on_external_cluster(const Workload& workload,
                                                const BenchmarkOptions& options) {
  const auto config = config::load_config(options.load.cluster_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  FENCELINE_RETURN_IF_ERROR(validate_faults(workload, *config, /*is_local=*/false));
  const auto key =
      config::load_subscriber_keys(options.load.cluster_directory, options.load.subscriber_name);
  FENCELINE_RETURN_IF_ERROR(key);
  const harness::ClusterObserver observer(*config, key->get_own_key());
  if (!observer.find_leader()) {
    return make_error(ErrorCode::kUnavailable, "no memory node of {} answers; start the cluster",
                      options.load.cluster_directory.string());
  }
  LoadOptions load_options = options.load;
  load_options.has_retention = true;
  GatewayTarget target{options.gateway_addresses};
  select_gateway_transport(options, target, load_options);
  const TimePoint start_time = Clock::now();
  const auto load = LoadRun::connect(workload, load_options);
  FENCELINE_RETURN_IF_ERROR(load);
  Result<BenchmarkResult> result =
      BenchmarkRun(workload, options, nullptr, observer, **load, nullptr).run();
  if (result && options.is_gateway) {
    result->gateway = make_gateway_result(target, start_time);
  }
  return result;
}

Result<BenchmarkResult> run_on_local_cluster(const Workload& workload,
                                             const BenchmarkOptions& options,
                                             harness::LocalCluster& cluster,
                                             LocalGateway& gateway) {
  FENCELINE_RETURN_IF_ERROR(
      validate_faults(workload, cluster.get_config(), /*is_local=*/true, options.is_gateway));
  const CorePartition core_partition(options.consumer_core_count);
  for (const Principal mirror : cluster.get_config().list_mirrors()) {
    FENCELINE_RETURN_IF_ERROR(
        core_partition.start_consumers([&] { return cluster.start_node(mirror); }));
  }
  FENCELINE_RETURN_IF_ERROR(cluster.start_all_nodes());
  if (options.retention_bytes > 0) {
    FENCELINE_RETURN_IF_ERROR(cluster.set_retention(options.retention_bytes));
  }
  LoadOptions load_options = options.load;
  load_options.cluster_directory = cluster.get_directory();
  load_options.core_partition = &core_partition;
  load_options.has_retention = options.retention_bytes > 0;
  if (options.is_echo) {
    load_options.baseline_transport = create_echo_transport;
  }
  GatewayTarget target{{gateway.get_order_address()}};
  select_gateway_transport(options, target, load_options);
  if (options.is_gateway) {
    FENCELINE_RETURN_IF_ERROR(
        gateway::write_initial_logins(cluster.get_directory(), workload.client_count));
    FENCELINE_RETURN_IF_ERROR(gateway.start_process());
    ++load_options.cores_per_thread;
  }
  const TimePoint start_time = Clock::now();
  const auto load = LoadRun::connect(workload, load_options);
  FENCELINE_RETURN_IF_ERROR(load);
  if (workload.has_action(FaultAction::kRestartOld)) {
    for (uint32_t id = 0; id < cluster.get_config().get_memory_node_count(); ++id) {
      FENCELINE_RETURN_IF_ERROR(cluster.snapshot_disk({id}));
    }
  }
  Result<BenchmarkResult> result = BenchmarkRun(workload, options, &cluster, cluster.get_observer(),
                                                **load, options.is_gateway ? &gateway : nullptr)
                                       .run();
  FENCELINE_RETURN_IF_ERROR(result);

  std::vector<Violation>& violations = result->load.history.violations;
  for (const Principal node : cluster.find_crashed_nodes()) {
    violations.push_back({"crash", fmt::format("{} exited; its log ends:\n{}", to_string(node),
                                               cluster.read_log_tail(node))});
  }
  if (options.is_gateway) {
    GatewayResult& gateway_result =
        result->gateway.emplace(make_gateway_result(target, start_time));
    if (harness::Process* process = gateway.find_process()) {
      gateway_result.usage = process->get_resource_usage();
      if (!process->is_running()) {
        violations.push_back({"crash", "the gateway exited; --log-directory keeps its log"});
      }
    }
  }
  cluster.kill_nodes(cluster.get_config().list_servers());
  append_violations(violations,
                    check_no_plaintext(config::get_data_directory(cluster.get_directory(), {0}),
                                       PayloadGenerator(workload).get_marker()));
  return result;
}

}  // namespace

Result<BenchmarkResult> run_benchmark(Workload workload, const BenchmarkOptions& options) {
  if (!options.load.cluster_directory.empty()) {
    return run_on_external_cluster(workload, options);
  }
  if (options.is_echo) {
    std::erase_if(workload.faults, [](const Fault& fault) {
      return fault.action != FaultAction::kReconnectClients;
    });
  }
  const auto cluster = harness::LocalCluster::create(make_cluster_options(workload, options));
  FENCELINE_RETURN_IF_ERROR(cluster);
  LocalGateway gateway(**cluster);
  Result<BenchmarkResult> result = run_on_local_cluster(workload, options, **cluster, gateway);
  if (!options.log_directory.empty()) {
    if (const Result<std::string> log = read_file(gateway.get_log_path(), FileAccess::kPublic)) {
      FENCELINE_RETURN_IF_ERROR(
          write_file(options.log_directory / "gateway.log", *log, FileAccess::kPublic));
    }
    for (const Principal node : (*cluster)->get_config().list_servers()) {
      FENCELINE_RETURN_IF_ERROR(write_file(options.log_directory / (to_string(node) + ".log"),
                                           (*cluster)->read_log(node), FileAccess::kPublic));
    }
  }
  return result;
}

}  // namespace fenceline::bench
