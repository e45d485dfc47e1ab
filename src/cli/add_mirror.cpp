#include "cli/add_mirror.h"

#include "cli/output.h"
#include "cli/retention.h"
#include "config/cluster_directory.h"
#include "config/cluster_generator.h"
#include "config/config_signatures.h"

namespace fenceline::cli {

void add_mirror_id_option(CLI::App& parser, uint32_t& id) {
  add_integer_option(parser, "--id", id, 0, kMaxMirrorCount - 1, "Mirror identifier, from 0")
      ->required();
}

void add_mirror_options(CLI::App& parser, MirrorOptions& options) {
  add_mirror_id_option(parser, options.id);
  parser.add_option("--host", options.host, "Host at which consumers reach the mirror")->required();
  add_integer_option(parser, "--port", options.port, 1, UINT16_MAX,
                     "By default the base port + 70 + id");
  add_integer_option(parser, "--metrics-port", options.metrics_port, 1, UINT16_MAX,
                     "By default the base port + 80 + id");
  parser.add_option("--zone", options.zone, "Zone of the host");
  add_integer_option(
      parser, "--upstream", options.upstream_ids, 0, kMaxMirrorCount - 1,
      "Comma-separated mirrors to follow instead of the memory nodes; the first is preferred")
      ->delimiter(',');
  add_retention_limit_options(parser, options.retention);
}

Result<> add_mirror(const OperatorClient& client, const MirrorOptions& options) {
  config::ClusterConfig config = client.get_config();
  const MirrorId id{options.id};
  config::MirrorConfig mirror = config::make_default_mirror(config, id, options.host);
  config::NodeConfig& node = mirror.node;
  node.port = options.port != 0 ? options.port : node.port;
  node.metrics_port = options.metrics_port != 0 ? options.metrics_port : node.metrics_port;
  node.zone = options.zone;
  for (const uint32_t upstream_id : options.upstream_ids) {
    mirror.upstream_ids.push_back({upstream_id});
  }
  mirror.retention_max_bytes = options.retention.max_bytes;
  mirror.retention_max_age = std::chrono::ceil<std::chrono::seconds>(options.retention.max_age);
  config.mirrors[id] = mirror;
  FENCELINE_RETURN_IF_ERROR(config::validate_config(config));

  const auto key = config::load_or_generate_key(client.get_directory(), to_principal(id));
  FENCELINE_RETURN_IF_ERROR(key);
  config::install_mirror_key(config.id, key->get_public_key(), client.get_key(),
                             config.mirrors[id]);
  FENCELINE_RETURN_IF_ERROR(config::save_config(client.get_directory(), config));
  write_output(fmt::format(
      "Added mirror-{0} at {1}. Copy cluster.toml and keys/mirror-{0}.key to its host, and run "
      "`fenceline mirror --id {0}` there. Its consumers need the new cluster.toml; the nodes do "
      "not.\n",
      id.value, to_string(node.get_address())));
  return {};
}

Result<> remove_mirror(const OperatorClient& client, MirrorId id) {
  config::ClusterConfig config = client.get_config();
  if (config.mirrors.erase(id) == 0) {
    write_output(fmt::format("mirror-{} is not in cluster.toml.\n", id.value));
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(config::validate_config(config));
  FENCELINE_RETURN_IF_ERROR(config::save_config(client.get_directory(), config));
  write_output(fmt::format(
      "Removed mirror-{}. Stop it, and copy the new cluster.toml to its consumers.\n", id.value));
  return {};
}

}  // namespace fenceline::cli
