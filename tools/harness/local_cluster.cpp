#include "harness/local_cluster.h"

#include <algorithm>
#include <csignal>

#include "base/check.h"
#include "base/error.h"
#include "config/cluster_directory.h"
#include "harness/wait.h"
#include "history/operator_log.h"
#include "net/status_query.h"
#include "node/memory_process.h"

namespace fenceline::harness {
namespace {

Result<> write_cluster_directory(const std::filesystem::path& directory,
                                 const config::GeneratedCluster& cluster, bool has_memory_nodes) {
  FENCELINE_RETURN_IF_ERROR(create_empty_directory(directory / "logs"));
  FENCELINE_RETURN_IF_ERROR(config::save_config(directory, cluster.config));
  FENCELINE_RETURN_IF_ERROR(config::save_keys(directory, cluster.keys));
  for (uint32_t id = 0; has_memory_nodes && id < cluster.config.get_memory_node_count(); ++id) {
    FENCELINE_RETURN_IF_ERROR(node::format_memory_node(directory, cluster.config, {id}));
  }
  return {};
}

Result<> import_cluster(const std::filesystem::path& source_directory,
                        const std::filesystem::path& directory, config::GeneratedCluster& cluster) {
  Result<config::ClusterConfig> config = config::load_config(source_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const Result<crypto::PrivateKey> key = config::load_key(source_directory, kOperatorPrincipal);
  FENCELINE_RETURN_IF_ERROR(key);
  for (const Principal node : config->list_nodes()) {
    config->get_node(node).port = cluster.config.get_node(node).port;
    config->get_node(node).client_port = cluster.config.get_node(node).client_port;
    config->get_node(node).metrics_port = cluster.config.get_node(node).metrics_port;
  }
  // Concurrent imports have the same cluster identifier, so they cannot share a runtime directory.
  config->runtime_directory = directory;
  cluster.config = *config;
  cluster.keys = {{kOperatorPrincipal, *key}};
  return replace_directory(source_directory / "keys", directory / "keys");
}

Result<> assign_mirror_ports(const PortRange& ports, config::ClusterConfig& config) {
  // A gateway takes the first three spare ports.
  constexpr size_t kMaxCount = (PortRange::kSparePortCount - 3) / 2;
  if (config.mirrors.size() > kMaxCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a local cluster has ports for {} mirrors, but {} are requested", kMaxCount,
                      config.mirrors.size());
  }
  uint16_t index = PortRange::kSparePortCount;
  for (auto& [id, mirror] : config.mirrors) {
    mirror.node.port = ports.get_spare_port(--index);
    mirror.node.metrics_port = ports.get_spare_port(--index);
  }
  return {};
}

// The shell reads until the end of its input, which comes when this process dies. It then gives the
// nodes a second to die too.
Result<Process> start_cleanup_process(const std::filesystem::path& directory,
                                      const config::ClusterConfig& config) {
  ProcessOptions options{
      .arguments = {"setsid", "sh", "-c", R"(read -r _; sleep 1; rm -rf -- "$@")", "sh", directory},
      .can_outlive_parent = true};
  for (uint32_t id = 0; id < config.get_memory_node_count(); ++id) {
    options.arguments.push_back(config::get_runtime_directory(config, {id}));
  }
  return Process::start(options);
}

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::create(LocalClusterOptions options) {
  Result<TemporaryDirectory> directory = TemporaryDirectory::create();
  FENCELINE_RETURN_IF_ERROR(directory);
  Result<PortRange> ports = PortRange::reserve();
  FENCELINE_RETURN_IF_ERROR(ports);
  options.cluster.base_port = ports->get_base_port();
  options.cluster.replica_hosts = options.cluster.memory_hosts = {kLoopbackHost};
  auto generated =
      config::generate_cluster(options.cluster, crypto::PrivateKey::generate().get_seed());
  FENCELINE_RETURN_IF_ERROR(generated);
  FENCELINE_RETURN_IF_ERROR(assign_mirror_ports(*ports, generated->config));
  if (!options.imported_directory.empty()) {
    FENCELINE_RETURN_IF_ERROR(
        import_cluster(options.imported_directory, directory->get_path(), *generated));
  }

  std::unique_ptr<LocalCluster> cluster(
      new LocalCluster(options.replica_program, std::move(*directory), std::move(*ports),
                       {generated->config, generated->keys.at(kOperatorPrincipal)}));
  Result<Process> cleanup = start_cleanup_process(cluster->get_directory(), generated->config);
  FENCELINE_RETURN_IF_ERROR(cleanup);
  cluster->cleanup_process_ = std::move(*cleanup);
  FENCELINE_RETURN_IF_ERROR(write_cluster_directory(
      cluster->get_directory(), *generated, options.replica_program != ReplicaProgram::kEcho));
  if (options.imported_directory.empty()) {
    FENCELINE_RETURN_IF_ERROR(
        history::save_log_baseline(cluster->get_directory(), generated->config,
                                   generated->keys.at(kOperatorPrincipal), /*registry_number=*/0));
  }
  if (options.proxy_scope != ProxyScope::kNone) {
    auto network =
        ProxyNetwork::start(cluster->get_directory(), generated->config, options.proxy_scope);
    FENCELINE_RETURN_IF_ERROR(network);
    cluster->network_ = std::move(*network);
  }
  return cluster;
}

LocalCluster::LocalCluster(ReplicaProgram replica_program, TemporaryDirectory directory,
                           PortRange ports, ClusterObserver observer)
    : replica_program_(replica_program),
      directory_(std::move(directory)),
      ports_(std::move(ports)),
      observer_(std::move(observer)) {}

LocalCluster::~LocalCluster() {
  kill_nodes(get_config().list_servers());
  for (uint32_t id = 0; id < get_config().get_memory_node_count(); ++id) {
    erase_runtime_directory({id});
  }
}

Result<> LocalCluster::start_all_nodes() {
  const std::vector<Principal> nodes = replica_program_ == ReplicaProgram::kEcho
                                           ? observer_.list_nodes(Role::kReplica)
                                           : get_config().list_servers();
  // Replicas start once the memory nodes answer, so that the first term does not time out.
  for (const Role role : {Role::kMemoryNode, Role::kReplica, Role::kMirror}) {
    std::vector<Principal> started_nodes;
    for (const Principal node : nodes) {
      if (node.role == role && find_process(node) == nullptr) {
        FENCELINE_RETURN_IF_ERROR(start_node(node));
        started_nodes.push_back(node);
      }
    }
    FENCELINE_RETURN_IF_ERROR(wait_for_nodes(
        started_nodes, "answer", [](const Metrics& metrics) { return !metrics.samples.empty(); }));
  }
  FENCELINE_RETURN_IF_ERROR(
      wait_for_nodes(observer_.list_nodes(Role::kReplica), "commit",
                     [](const Metrics& metrics) { return metrics.get_value("committing") == 1; }));
  return wait_for_nodes(get_config().list_mirrors(), "catch up",
                        [](const Metrics& metrics) { return metrics.get_value("current") == 1; });
}

Result<> LocalCluster::wait_for_nodes(const std::vector<Principal>& nodes,
                                      std::string_view expected_action,
                                      bool (*is_satisfied)(const Metrics&)) {
  for (const Principal node : nodes) {
    std::vector<Principal> crashed_nodes;
    const bool has_ended = wait_until([&] {
      crashed_nodes = find_crashed_nodes();
      return !crashed_nodes.empty() || is_satisfied(observer_.query_metrics({node})[node]);
    });
    if (!crashed_nodes.empty()) {
      return make_error(ErrorCode::kUnavailable, "{} exited; its log ends:\n{}",
                        to_string(crashed_nodes[0]), read_log_tail(crashed_nodes[0]));
    }
    if (!has_ended) {
      return make_error(ErrorCode::kTimeout, "{} does not {}; its log ends:\n{}", to_string(node),
                        expected_action, read_log_tail(node));
    }
  }
  return {};
}

ProxyNetwork& LocalCluster::get_network() {
  FENCELINE_CHECK(network_ != nullptr);
  return *network_;
}

ProcessOptions LocalCluster::get_process_options(Principal node) const {
  std::vector<std::string> arguments;
  if (node.role != Role::kReplica || replica_program_ == ReplicaProgram::kProduction) {
    arguments = {get_program_path("fenceline"), get_command_name(node.role)};
  } else if (replica_program_ == ReplicaProgram::kFaulty) {
    arguments = {get_program_path("fenceline-faulty")};
  } else {
    arguments = {get_program_path("fenceline-echo")};
  }
  const std::string directory =
      network_ && node.role != Role::kMirror ? network_->get_node_directory(node) : get_directory();
  arguments.insert(arguments.end(), {"--cluster", directory, "--id", std::to_string(node.index)});
  return {.arguments = std::move(arguments),
          .output_path = get_log_path(node),
          .error_path = get_log_path(node)};
}

Result<> LocalCluster::start_node(Principal node) {
  return start_node(node, get_process_options(node));
}

Result<> LocalCluster::start_node(Principal node, const ProcessOptions& options) {
  kill_nodes({node});
  Result<Process> process = Process::start(options);
  FENCELINE_RETURN_IF_ERROR(process);
  processes_.emplace(node, std::move(*process));
  return {};
}

void LocalCluster::kill_nodes(const std::vector<Principal>& nodes) {
  for (const Principal node : nodes) {
    if (Process* process = find_process(node)) {
      process->send_signal(SIGKILL);
    }
  }
  for (const Principal node : nodes) {
    processes_.erase(node);
  }
}

Result<int> LocalCluster::stop_node(Principal node) {
  Process* process = find_process(node);
  if (process == nullptr) {
    return make_error(ErrorCode::kNotFound, "{} is not running", to_string(node));
  }
  process->send_signal(SIGTERM);
  process->resume();
  const std::optional<int> exit_code = process->wait_for_exit(kDefaultTimeout);
  kill_nodes({node});
  if (!exit_code) {
    return make_error(ErrorCode::kTimeout, "{} did not exit after SIGTERM", to_string(node));
  }
  return *exit_code;
}

void LocalCluster::pause_node(Principal node) {
  if (Process* process = find_process(node)) {
    process->pause();
  }
}

void LocalCluster::resume_node(Principal node) {
  if (Process* process = find_process(node)) {
    process->resume();
  }
}

Result<> LocalCluster::start_lie(ReplicaId replica, std::string_view behavior) {
  FENCELINE_CHECK(replica_program_ == ReplicaProgram::kFaulty);
  if (find_process(to_principal(replica)) == nullptr) {
    return make_error(ErrorCode::kNotFound, "replica-{} is not running; restart it before the lie",
                      replica.value);
  }
  return processes_.at(to_principal(replica)).write_input(fmt::format("{}\n", behavior));
}

Result<> LocalCluster::snapshot_disk(MemoryNodeId id) {
  const Process* process = find_process(to_principal(id));
  const bool should_resume = process != nullptr && !process->is_paused();
  pause_node(to_principal(id));
  Result<> result =
      replace_directory(config::get_data_directory(get_directory(), id), get_snapshot_path(id));
  if (should_resume) {
    resume_node(to_principal(id));
  }
  return result;
}

Result<> LocalCluster::restore_disk(MemoryNodeId id) {
  FENCELINE_CHECK(find_process(to_principal(id)) == nullptr);
  return replace_directory(get_snapshot_path(id), config::get_data_directory(get_directory(), id));
}

Result<> LocalCluster::erase_disk(MemoryNodeId id) {
  erase_runtime_directory(id);
  return create_empty_directory(config::get_data_directory(get_directory(), id));
}

void LocalCluster::erase_runtime_directory(MemoryNodeId id) {
  FENCELINE_CHECK(find_process(to_principal(id)) == nullptr);
  std::error_code ignored;
  std::filesystem::remove_all(config::get_runtime_directory(get_config(), id), ignored);
}

Process* LocalCluster::find_process(Principal node) {
  const auto entry = processes_.find(node);
  return entry == processes_.end() ? nullptr : &entry->second;
}

std::vector<Principal> LocalCluster::find_crashed_nodes() {
  std::vector<Principal> nodes;
  for (auto& [node, process] : processes_) {
    if (!process.is_running()) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::string LocalCluster::read_log(Principal node) const {
  return read_file_or_empty(get_log_path(node));
}

std::string LocalCluster::read_log_tail(Principal node) const {
  constexpr size_t kTailBytes = 4 * kKiB;
  const std::string log = read_log(node);
  return log.size() <= kTailBytes ? log : log.substr(log.rfind('\n', log.size() - kTailBytes) + 1);
}

Result<> LocalCluster::set_retention(uint64_t max_bytes) {
  const memory::OperatorRequest request{memory::RetentionRule{.max_bytes = max_bytes}};
  const net::NodeQuery query{observer_.list_nodes(Role::kMemoryNode), wire::encode_message(request),
                             memory::OperatorReply::kType, kDefaultTimeout};
  for (const Result<Bytes>& frame : net::query_nodes(get_config(), observer_.get_key(), query)) {
    FENCELINE_RETURN_IF_ERROR(frame);
    const auto reply = wire::decode_message<std::variant<memory::OperatorReply>>(*frame);
    if (!reply || !std::get<memory::OperatorReply>(*reply).is_accepted) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a memory node refused the retention limit of {} bytes", max_bytes);
    }
  }
  return {};
}

Result<CommandResult> LocalCluster::run_cli(std::vector<std::string> arguments,
                                            std::string_view input) const {
  arguments.insert(arguments.begin(), get_program_path("fenceline"));
  arguments.insert(arguments.end(), {"--cluster", get_directory()});
  return run_command(std::move(arguments), input);
}

std::filesystem::path LocalCluster::get_log_path(Principal node) const {
  return get_directory() / "logs" / (to_string(node) + ".log");
}

std::filesystem::path LocalCluster::get_snapshot_path(MemoryNodeId id) const {
  return get_directory() / fmt::format("snapshot-{}", id.value);
}

}  // namespace fenceline::harness
