// What all parts of a replica share. The referenced objects outlive those parts.
// Thread: the core thread.
#pragma once

#include "sequencer/counters.h"
#include "session/state_machine.h"
#include "wire/endpoint.h"

namespace fenceline::sequencer {

struct ReplicaContext {
  wire::Host& host;
  const config::ClusterConfig& config;
  ReplicaId self;
  const crypto::PrivateKey& key;
  const session::StateMachine& state;
  Counters& counters;

  [[nodiscard]] session::ReplicaSigner get_signer() const { return {config, self, key}; }
};

}  // namespace fenceline::sequencer
