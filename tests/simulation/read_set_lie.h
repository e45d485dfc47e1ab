// A leader that picks its read set, to leave out the memory nodes that hold an order.
#pragma once

#include "simulation/replica_process.h"

namespace fenceline::simulation {

// `replica` ignores all memory nodes but `read_set`. In each epoch that it leads, it asks the
// witnesses to certify that read set, whether or not its own core finds a plan.
void pick_read_set(ReplicaProcess& replica, const ProcessGroup& read_set);

}  // namespace fenceline::simulation
