// A replica that misbehaves only towards its clients, as a scenario specifies, and the means to put
// a client on it.
#pragma once

#include "simulation/simulation.h"

namespace fenceline::simulation {

struct IngressScript {
  // Replaces the replica's placement hint; by default it recommends itself.
  std::optional<ReplicaId> hint;
  // Of acknowledgments and answers, except those to probes. Duration::max() withholds them.
  Duration reply_delay{};
  // Each can alter a frame from or to a client, or clear it to discard it.
  std::function<void(Bytes& frame)> rewrite_request;
  std::function<void(Bytes& frame)> rewrite_reply;
  // Returns a frame that precedes the true reply to `request`, or no bytes.
  std::function<Bytes(ByteView request)> invent_reply;
};

void set_ingress_script(ReplicaProcess& replica, const IngressScript& script);

// Moves the session of `client` to `replica`, by cutting it off from the others for a moment. Its
// standby link, which can take 2 s to open, then leads to `standby`. The client leaves a correct
// replica again if that recommends another.
[[nodiscard]] bool move_client(Simulation& simulation, ClientProcess& client, uint32_t replica,
                               std::optional<uint32_t> standby = std::nullopt);

// Reports a violation of P5 if an order or read stays pending for `timeout`, or an order has taken
// longer. It stops the load.
void check_waits(Simulation& simulation, Duration timeout);

}  // namespace fenceline::simulation
