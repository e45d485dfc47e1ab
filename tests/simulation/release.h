// The code that a simulated process runs. tests/next_release provides a second release.
#pragma once

#include "client/subscriber/subscriber_core.h"
#include "faulty/faulty_replica.h"
#include "ingress/link_demultiplexer.h"
#include "memory/memory_core.h"
#include "storage/store.h"

namespace fenceline::simulation {

struct Release {
  FormatLevel newest_format = 0;
  std::unique_ptr<ingress::Demultiplexed<faulty::FaultyReplica>> (*create_replica)(
      wire::Host&, const config::ClusterConfig&, ReplicaId, const crypto::PrivateKey&,
      const faulty::SharedKeys&) = nullptr;
  decltype(&storage::open_store) open_store = nullptr;
  decltype(&memory::MemoryCore::create) create_memory_core = nullptr;
  std::unique_ptr<client::SubscriberCore> (*create_subscriber)(wire::Host&,
                                                               const config::ClusterConfig&,
                                                               const config::StreamKeyRing&,
                                                               SubscriberOptions) = nullptr;
};

// The release of the caller's program or shared library.
[[nodiscard]] const Release& get_linked_release();

}  // namespace fenceline::simulation
