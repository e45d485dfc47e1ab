#include "node/node_process.h"

#include "base/error.h"
#include "config/cluster_directory.h"
#include "config/standby.h"

namespace fenceline::node {

Result<> run_node(const std::filesystem::path& directory, Principal self,
                  const std::string& listen_host, const NodeMain& run_core) {
  Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const Result<crypto::PrivateKey> key = config::load_key(directory, self);
  if (key) {
    config = config::select_server_config(*config, self, key->get_public_key());
    FENCELINE_RETURN_IF_ERROR(config);
  }
  FENCELINE_RETURN_IF_ERROR(config->validate_node(self));
  FENCELINE_RETURN_IF_ERROR(key);
  const auto runtime = NodeRuntime::create(*config, self, *key, listen_host);
  FENCELINE_RETURN_IF_ERROR(runtime);
  return run_core(**runtime, *config, *key);
}

}  // namespace fenceline::node
