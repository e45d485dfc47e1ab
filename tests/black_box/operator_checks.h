// The rules for the operator's actions in the log of faults: replaced keys, suspensions, rate
// limits, rotations of the stream key and planned promotions. Each action must take effect, and no
// client or subscriber may see its effect without it.
#pragma once

#include "fault_log.h"
#include "summary.h"

namespace fenceline::black_box {

// Throws std::invalid_argument for a rate limit of a client that summaries do not sample.
void check_operator_actions(const Summary& summary, const FaultLog& log, Violations& violations);

}  // namespace fenceline::black_box
