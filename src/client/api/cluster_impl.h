// The state behind fenceline::Cluster.
#pragma once

#include "config/latest_config.h"
#include "config/replaced_keys.h"
#include "config/site_reloader.h"
#include "fenceline/cluster.h"

namespace fenceline {

struct Cluster::Impl {
  Impl(std::filesystem::path cluster_directory, config::ClusterConfig config,
       const std::vector<std::filesystem::path>& state_directories,
       std::unique_ptr<config::SiteReloader> reloader)
      : directory(std::move(cluster_directory)),
        site_reloader(std::move(reloader)),
        replaced_keys(directory, config.id),
        latest_config(std::move(config), state_directories) {}

  [[nodiscard]] const config::ClusterConfig& get_config() const {
    return latest_config.get_config();
  }

  std::filesystem::path directory;
  std::unique_ptr<config::SiteReloader> site_reloader;
  // What the clients and subscribers of all threads have learned.
  mutable config::ReplacedKeys replaced_keys;
  mutable config::LatestConfig latest_config;
};

}  // namespace fenceline
