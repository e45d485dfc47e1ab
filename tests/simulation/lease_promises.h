// The checks of cancel-on-disconnect. Each reports its violations to the history.
#pragma once

#include "simulation/simulation.h"

namespace fenceline::simulation {

// While the cluster commits, a session closes within this time of its lease holder's death.
inline constexpr Duration kLeaseCloseTimeout = std::chrono::seconds(15);

// Runs for kLeaseCloseTimeout, in which no session of `clients` may expire.
void check_leases_last(Simulation& simulation, const SubscriberProcess& subscriber,
                       const ProcessGroup& clients);
// Runs until all sessions of `clients` have closed, which must take less than kLeaseCloseTimeout.
void check_leases_end(Simulation& simulation, const SubscriberProcess& subscriber,
                      const ProcessGroup& clients);

}  // namespace fenceline::simulation
