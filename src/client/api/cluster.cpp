#include "base/error.h"
#include "client/api/cluster_impl.h"
#include "config/cluster_directory.h"

namespace fenceline {

Result<Cluster> Cluster::load(const std::filesystem::path& directory) {
  Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  return Cluster(std::make_shared<const Impl>(directory, *std::move(config)));
}

Cluster::Cluster(std::shared_ptr<const Impl> impl) : impl_(std::move(impl)) {}

}  // namespace fenceline
