#include "cli/init.h"

#include <unistd.h>

#include <set>

#include "cli/directory_lock.h"
#include "cli/output.h"
#include "config/cluster_directory.h"
#include "config/standby.h"
#include "gateway/logins.h"
#include "history/operator_log.h"
#include "node/memory_process.h"

namespace fenceline::cli {
namespace {

using KeyTable = std::map<Principal, crypto::PrivateKey>;

// In the order in which they appear, so that an interrupted run never looks like a cluster.
constexpr std::array kEntryNames = {"gateway.toml", "keys",         "data",
                                    "bundles",      "operator-log", "cluster.toml"};

// Writes `keys`, formats the memory nodes among their holders, and writes `config` last.
// `site_config` describes those holders.
Result<> write_cluster_directory(const std::filesystem::path& directory,
                                 const config::ClusterConfig& config,
                                 const config::ClusterConfig& site_config, const KeyTable& keys) {
  FENCELINE_RETURN_IF_ERROR(config::save_keys(directory, keys));
  for (const auto& [principal, key] : keys) {
    if (principal.role == Role::kMemoryNode) {
      FENCELINE_RETURN_IF_ERROR(
          node::format_memory_node(directory, site_config, MemoryNodeId{principal.index}));
    }
  }
  return config::save_config(directory, config);
}

Result<> stage_cluster(const std::filesystem::path& staging_directory,
                       const config::GeneratedCluster& cluster) {
  FENCELINE_RETURN_IF_ERROR(remove_staging_directory(staging_directory));
  FENCELINE_RETURN_IF_ERROR(
      gateway::write_initial_logins(staging_directory, cluster.config.initial_client_keys.size()));
  FENCELINE_RETURN_IF_ERROR(history::save_log_baseline(staging_directory, cluster.config,
                                                       cluster.keys.at(kOperatorPrincipal),
                                                       /*registry_number=*/0));
  return write_site_files(staging_directory, cluster);
}

// Writes `cluster` to a subdirectory and moves its entries up. If an interrupted run has moved some
// entries, it moves the rest of those instead.
Result<> install_cluster(const std::filesystem::path& directory,
                         const config::GeneratedCluster& cluster) {
  std::error_code reported_by_next_step;
  std::filesystem::create_directories(directory, reported_by_next_step);
  const Result<FileDescriptor> lock = lock_cluster_directory(directory);
  FENCELINE_RETURN_IF_ERROR(lock);
  const std::filesystem::path staging_directory = directory / "init.partial";
  const auto has_entry = [&](const std::filesystem::path& parent, const char* name) {
    return std::filesystem::exists(parent / name, reported_by_next_step);
  };
  bool has_moved_entry = false;
  for (const char* name : std::vector(kEntryNames.rbegin(), kEntryNames.rend())) {
    if (!has_entry(directory, name)) {
      continue;
    }
    if (has_entry(staging_directory, name) || !has_entry(staging_directory, kEntryNames.back())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} already exists, and init never overwrites a cluster; name another "
                        "directory",
                        (directory / name).string());
    }
    has_moved_entry = true;
  }
  if (!has_moved_entry) {
    FENCELINE_RETURN_IF_ERROR(stage_cluster(staging_directory, cluster));
  }
  for (const char* name : kEntryNames) {
    if (has_entry(staging_directory, name) &&
        (::rename((staging_directory / name).c_str(), (directory / name).c_str()) != 0 ||
         ::fsync(lock->get()) != 0)) {
      return make_system_error("cannot create " + (directory / name).string());
    }
  }
  std::error_code ignored;
  std::filesystem::remove_all(staging_directory, ignored);
  return {};
}

}  // namespace

Result<> remove_staging_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::remove_all(directory, error);
  if (error) {
    return make_error(ErrorCode::kSystem, "cannot remove {}: {}", directory.string(),
                      error.message());
  }
  return {};
}

Result<> write_site_files(const std::filesystem::path& directory,
                          const config::GeneratedCluster& cluster) {
  const config::ClusterConfig& config = cluster.config;
  const config::ClusterConfig site_config =
      config.standby ? config::get_standby_config(config) : config;
  std::map<std::string, KeyTable> keys_by_host;
  for (const Principal server : site_config.list_servers()) {
    if (const auto key = cluster.keys.find(server); key != cluster.keys.end()) {
      keys_by_host[site_config.get_node(server).host].insert(*key);
    }
  }
  if (keys_by_host.size() > 1) {
    for (const auto& [host, keys] : keys_by_host) {
      FENCELINE_RETURN_IF_ERROR(
          write_cluster_directory(directory / "bundles" / host, config, site_config, keys));
    }
  }
  return write_cluster_directory(directory, config, site_config, cluster.keys);
}

Result<> initialize_cluster(const InitOptions& options) {
  const Result<config::GeneratedCluster> cluster =
      config::generate_cluster(options.cluster, crypto::PrivateKey::generate().get_seed());
  FENCELINE_RETURN_IF_ERROR(cluster);
  FENCELINE_RETURN_IF_ERROR(install_cluster(options.directory, *cluster));
  const Result<config::ClusterConfig> config = config::load_config(options.directory);
  FENCELINE_RETURN_IF_ERROR(config);
  write_output(fmt::format("Created {}: {} replicas ({} may lie), {} memory nodes, {} clients.\n",
                           options.directory.string(), config->get_replica_count(),
                           config->max_byzantine_replicas, config->get_memory_node_count(),
                           config->initial_client_keys.size()));
  std::set<std::string> hosts;
  for (const Principal node : config->list_nodes()) {
    hosts.insert(config->get_node(node).host);
  }
  if (hosts.size() > 1) {
    write_output(fmt::format("Copy each of the {} directories in {} to its host.\n", hosts.size(),
                             (options.directory / "bundles").string()));
  }
  return {};
}

void add_size_options(CLI::App& parser, config::ClusterOptions& cluster) {
  parser.option_defaults()->always_capture_default();
  add_integer_option(parser, "--replicas", cluster.replica_count, kMinNodeCount, kMaxNodeCount,
                     "Replicas");
  add_integer_option(parser, "--memory-nodes", cluster.memory_node_count, kMinNodeCount,
                     kMaxNodeCount, "Memory nodes");
  const CLI::Option* byzantine_option = add_integer_option(
      parser, "--max-byzantine-replicas", cluster.max_byzantine_replicas, 0, kMaxNodeCount / 2,
      "Replicas that may lie; 1 by default with fewer than 5 replicas");
  parser
      .add_option("--zones", cluster.zones,
                  "Comma-separated zones, over which the nodes of each kind are spread in turn")
      ->delimiter(',')
      ->default_str("");
  parser.parse_complete_callback([&cluster, byzantine_option] {
    if (byzantine_option->empty()) {
      cluster.max_byzantine_replicas =
          std::min(cluster.max_byzantine_replicas, (cluster.replica_count - 1) / 2);
    }
  });
}

void add_host_options(CLI::App& parser, config::ClusterOptions& cluster) {
  parser
      .add_option("--replica-hosts", cluster.replica_hosts,
                  "One host for all replicas, or a comma-separated host for each")
      ->delimiter(',');
  parser
      .add_option("--memory-hosts", cluster.memory_hosts,
                  "One host for all memory nodes, or a comma-separated host for each")
      ->delimiter(',');
}

void add_init_options(CLI::App& parser, InitOptions& options) {
  config::ClusterOptions& cluster = options.cluster;
  parser.add_option("DIR", options.directory, "Cluster directory")->required();
  add_size_options(parser, cluster);
  add_integer_option(parser, "--clients", cluster.client_count, 0, config::kMaxClientCount,
                     "Client keys to create");
  parser
      .add_option_function<std::string>(
          "--durability",
          [&cluster](const std::string& name) {
            cluster.durability =
                name == "disk" ? config::Durability::kDisk : config::Durability::kMemory;
          },
          "Whether an acknowledgment waits for the disks")
      ->check(CLI::IsMember({"disk", "memory"}))
      ->default_str("disk");
  add_integer_option(parser, "--base-port", cluster.base_port, 1, UINT16_MAX,
                     fmt::format("First of {} ports", config::kPortRangeSize));
}

void add_init_command(CLI::App& app) {
  auto [parser, options] = add_command(
      app, "init", "Create a cluster's configuration, keys and data", initialize_cluster);
  add_init_options(parser, options);
  add_host_options(parser, options.cluster);
}

}  // namespace fenceline::cli
