// The state behind fenceline::Cluster.
#pragma once

#include "config/replaced_keys.h"
#include "fenceline/cluster.h"

namespace fenceline {

struct Cluster::Impl {
  std::filesystem::path directory;
  config::ClusterConfig config;
  std::unique_ptr<config::ReplacedKeys> replaced_keys =
      std::make_unique<config::ReplacedKeys>(directory, config.id);
};

}  // namespace fenceline
