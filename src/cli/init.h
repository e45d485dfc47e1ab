// Creation of a cluster directory, for `init`, `dev` and `admin add-standby`.
#pragma once

#include "cli/command.h"
#include "config/cluster_generator.h"

namespace fenceline::cli {

struct InitOptions {
  std::filesystem::path directory;
  config::ClusterOptions cluster;
};

void add_size_options(CLI::App& parser, config::ClusterOptions& cluster);
void add_host_options(CLI::App& parser, config::ClusterOptions& cluster);
// Adds DIR and every option of `init` except the hosts.
void add_init_options(CLI::App& parser, InitOptions& options);

[[nodiscard]] Result<> remove_staging_directory(const std::filesystem::path& directory);
// Writes the keys, the memory nodes' empty stores and, last, cluster.toml. If the servers have
// several hosts, bundles/<host>/ gets the same for that host alone. If `cluster` has a standby, the
// keys are those of that site.
[[nodiscard]] Result<> write_site_files(const std::filesystem::path& directory,
                                        const config::GeneratedCluster& cluster);

// Refuses a directory that already holds a cluster's configuration, keys or data.
[[nodiscard]] Result<> initialize_cluster(const InitOptions& options);

}  // namespace fenceline::cli
