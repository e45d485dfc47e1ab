// The replica process.
//
// Thread: the caller's becomes the core thread. Both functions return after SIGTERM or SIGINT.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "node/node_runtime.h"

namespace fenceline::node {

// Everything here outlives the endpoint.
struct ReplicaContext {
  net::EventLoop& loop;
  net::TlsHost& host;
  const config::ClusterConfig& config;
  ReplicaId id;
  const crypto::PrivateKey& key;
};

struct ReplicaEndpoint {
  std::unique_ptr<wire::Endpoint> endpoint;
  ShutdownHooks shutdown_hooks;
};

using EndpointFactory = std::function<ReplicaEndpoint(const ReplicaContext&)>;

// Runs replica `id` of the cluster in `directory`.
[[nodiscard]] Result<> run_replica(const std::filesystem::path& directory, ReplicaId id,
                                   const std::string& listen_host);

// Runs another endpoint with that replica's key, ports and threads.
[[nodiscard]] Result<> run_replica(const std::filesystem::path& directory, ReplicaId id,
                                   const EndpointFactory& create_endpoint,
                                   const std::string& listen_host = {});

}  // namespace fenceline::node
