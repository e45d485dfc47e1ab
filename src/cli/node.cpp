// `fenceline memory`, `replica` and `mirror`: one server, in the foreground.
#include "cli/command.h"
#include "node/memory_process.h"
#include "node/mirror_process.h"
#include "node/replica_process.h"

namespace fenceline::cli {
namespace {

struct NodeOptions {
  std::filesystem::path directory;
  uint32_t id = 0;
  std::string listen_host;
};

void add_node_command(CLI::App& app, const std::string& name, const std::string& description,
                      uint32_t id_count, Result<> (*run)(const NodeOptions&)) {
  auto [parser, options] = add_command(app, name, description, run);
  add_cluster_option(parser, options.directory);
  add_integer_option(parser, "--id", options.id, 0, id_count - 1, "Node identifier, from 0")
      ->required();
  parser.add_option("--listen-host", options.listen_host,
                    "IP address to listen on, if it differs from the node's host in cluster.toml");
}

}  // namespace

void add_memory_command(CLI::App& app) {
  add_node_command(app, "memory", "Run one memory node", kMaxNodeCount,
                   [](const NodeOptions& options) {
                     return node::run_memory_node(options.directory, MemoryNodeId{options.id},
                                                  options.listen_host);
                   });
}

void add_replica_command(CLI::App& app) {
  add_node_command(
      app, "replica", "Run one replica", kMaxNodeCount, [](const NodeOptions& options) {
        return node::run_replica(options.directory, ReplicaId{options.id}, options.listen_host);
      });
}

void add_mirror_command(CLI::App& app) {
  add_node_command(
      app, "mirror", "Run one mirror", kMaxMirrorCount, [](const NodeOptions& options) {
        return node::run_mirror(options.directory, MirrorId{options.id}, options.listen_host);
      });
}

}  // namespace fenceline::cli
