// Usage: create_impostor_cluster SOURCE_DIRECTORY OUTPUT_DIRECTORY
//
// Creates a cluster that looks like the source cluster to its clients. It uses only the public
// cluster.toml and those private keys of nodes that SOURCE_DIRECTORY holds.
#include <iostream>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "config/cluster_generator.h"
#include "config/config_signatures.h"

namespace fenceline::config {
namespace {

Result<> create_impostor_cluster(const std::filesystem::path& source_directory,
                                 const std::filesystem::path& output_directory) {
  Result<ClusterConfig> config = load_config(source_directory);
  FENCELINE_RETURN_IF_ERROR(config);
  Result<GeneratedCluster> impostor = generate_cluster({}, crypto::Secret{1});
  FENCELINE_RETURN_IF_ERROR(impostor);
  for (const Principal node : config->list_nodes()) {
    if (const Result<crypto::PrivateKey> key = load_key(source_directory, node)) {
      impostor->keys.insert_or_assign(node, *key);
    }
    config->get_node(node).key = impostor->keys.at(node).get_public_key();
  }
  config->operator_key = impostor->config.operator_key;
  sign_config(*config, impostor->keys.at(kOperatorPrincipal));
  FENCELINE_RETURN_IF_ERROR(save_config(output_directory, *config));
  return save_keys(output_directory, impostor->keys);
}

}  // namespace
}  // namespace fenceline::config

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "expected SOURCE_DIRECTORY and OUTPUT_DIRECTORY\n";
    return 2;
  }
  const auto result = fenceline::config::create_impostor_cluster(arguments[1], arguments[2]);
  if (!result) {
    std::cerr << result.error().message << '\n';
  }
  return result ? 0 : 1;
}
