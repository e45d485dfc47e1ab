#include "base/error.h"
#include "client/api/cluster_impl.h"
#include "config/cluster_directory.h"
#include "crypto/text_encoding.h"

namespace fenceline {

Result<Cluster> Cluster::load(const std::filesystem::path& directory) {
  return load(directory, {});
}

Result<Cluster> Cluster::load(const std::filesystem::path& directory,
                              const std::filesystem::path& state_directory) {
  auto reloader = std::make_unique<config::SiteReloader>(directory);
  Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  std::vector<std::filesystem::path> state_directories{directory};
  if (!state_directory.empty()) {
    state_directories.push_back(state_directory);
  }
  return Cluster(std::make_shared<const Impl>(directory, *std::move(config), state_directories,
                                              std::move(reloader)));
}

Cluster::Cluster(std::shared_ptr<const Impl> impl) : impl_(std::move(impl)) {}

std::string Cluster::get_id() const { return crypto::encode_hex(impl_->get_config().id); }

}  // namespace fenceline
