// The end of every simulation: the liveness phase and the checks of the whole history.
#pragma once

#include "simulation/simulation.h"

namespace fenceline::simulation {

struct PromiseOptions {
  // Where the final replay starts. A scenario with a retention rule raises it.
  uint64_t first_retained_slot = 1;
  // Clients that the scenario revoked or superseded.
  size_t closed_client_count = 0;
};

// Requires, without repairing any fault, that
//  - no order, session or read waits longer than P5 allows; see Simulation::end_outage. The load
//    continues until all that are pending at the call have ended;
//  - every running client then completes one more order and read (P5). One that retention kept from
//    resuming is exempt;
//  - every running subscriber, and a new one that replays the history, reaches the end of the
//    stream (P1). One that stopped with kOutOfRetention below `first_retained_slot` is exempt;
//  - each earlier slot that no subscriber has delivered is delivered now, or refused with that
//  error.
// Returns all violations of P1 to P7 in the run.
[[nodiscard]] std::vector<std::string> check_promises(Simulation& simulation,
                                                      const PromiseOptions& options = {});

}  // namespace fenceline::simulation
