#include "ingress/link_demultiplexer.h"
#include "node/replica_process.h"
#include "replica/replica_core.h"

namespace fenceline::node {

Result<> run_replica(const std::filesystem::path& directory, ReplicaId id,
                     const std::string& listen_host) {
  const auto create_endpoint = [](const ReplicaContext& context) {
    auto endpoint = std::make_unique<ingress::Demultiplexed<replica::ReplicaCore>>(
        context.host, context.config, context.id, context.key);
    replica::ReplicaCore* core = &endpoint->get_replica();
    ShutdownHooks hooks{std::bind_front(&replica::ReplicaCore::begin_shutdown, core),
                        std::bind_front(&replica::ReplicaCore::is_shutdown_complete, core)};
    return ReplicaEndpoint{std::move(endpoint), std::move(hooks)};
  };
  return run_replica(directory, id, create_endpoint, listen_host);
}

}  // namespace fenceline::node
