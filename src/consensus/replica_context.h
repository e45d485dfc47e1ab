// The parts of a replica that its consensus roles share. Thread: the core thread.
#pragma once

#include "consensus/adaptive_timeouts.h"
#include "consensus/replica_links.h"
#include "consensus/starvation_detector.h"
#include "learner/memory_client.h"

namespace fenceline::consensus {

struct ReplicaContext {
  ReplicaContext(wire::Host& core_host, const config::ClusterConfig& cluster_config, ReplicaId id,
                 const crypto::PrivateKey& private_key, learner::WriterListener& writer)
      : host(core_host),
        config(cluster_config),
        self(id),
        key(private_key),
        incarnation{host.generate_random<uint64_t>() | 1},
        memory(host, config, self.value, &writer),
        remote(memory.get_remote()),
        links(remote, self),
        timeouts(config.tuning, config.max_byzantine_replicas) {}

  [[nodiscard]] const learner::Position& get_decided() const {
    return memory.get_decision().position;
  }
  [[nodiscard]] config::Quorums get_quorums() const { return config.get_quorums(); }

  wire::Host& host;
  const config::ClusterConfig& config;
  const ReplicaId self;
  const crypto::PrivateKey& key;
  const memory::Incarnation incarnation;
  learner::MemoryClient memory;
  learner::RemoteMemory& remote;
  ReplicaLinks links;
  AdaptiveTimeouts timeouts;
  HoldDown hold_down;
  // TailReader::get_offsets of the last opening that this replica signed.
  std::vector<uint64_t> signed_tail_offsets;
  StarvationDetector starvation{memory, timeouts};
};

}  // namespace fenceline::consensus
