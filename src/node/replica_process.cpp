#include "node/replica_process.h"

#include "base/error.h"
#include "node/memory_teardown.h"
#include "node/node_process.h"

namespace fenceline::node {

Result<> run_replica(const std::filesystem::path& directory, ReplicaId id,
                     const EndpointFactory& create_endpoint, const std::string& listen_host) {
#ifndef FENCELINE_HAS_SANITIZER  // Its runtime cannot follow a process that shares its memory.
  defer_memory_teardown();
#endif
  bool should_restart = true;
  const auto run_core = [&](NodeRuntime& runtime, const config::ClusterConfig& config,
                            const crypto::PrivateKey& key) -> Result<> {
    const ReplicaEndpoint replica =
        create_endpoint({runtime.get_loop(), runtime.get_host(), config, id, key});
    runtime.run(*replica.endpoint, replica.shutdown_hooks);
    should_restart = runtime.should_restart();
    return {};
  };
  while (should_restart) {
    FENCELINE_RETURN_IF_ERROR(run_node(directory, to_principal(id), listen_host, run_core));
  }
  return {};
}

}  // namespace fenceline::node
