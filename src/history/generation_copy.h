// Sends the commands of accept-loss to one memory node.
//
// Thread: any. The functions block.
#pragma once

#include "history/generation_plan.h"

namespace fenceline::history {

// Repeats `request` for a bounded time while the node refuses it.
[[nodiscard]] Result<> send_command(NodeSource& node, const memory::OperatorRequest& request);

// Gives the sealed `node` the checkpoints and batches of `plan` that follow its own checkpoint.
[[nodiscard]] Result<> copy_history(NodeSource& node, SurvivingHistory& history,
                                    const GenerationPlan& plan);

}  // namespace fenceline::history
