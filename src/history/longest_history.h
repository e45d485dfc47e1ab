// Chooses the history to keep when no memory majority is intact, so that a batch on a single node
// may have been acknowledged.
//
// Thread: any; these are pure functions.
#pragma once

#include "learner/quorum_rules.h"

namespace fenceline::history {

// The end of the highest open log that extends `decided` and that `views` hold back to
// `trim_point`. Where a leader wrote different batches, the copy on more nodes wins.
[[nodiscard]] learner::Position find_longest_history(std::span<const learner::NodeView> views,
                                                     const memory::LogPrefix& trim_point,
                                                     const learner::Position& decided);

// Removes the logs that follow a batch which `views` lack, since no replay can reach them.
void remove_unreachable_logs(std::span<learner::NodeView> views);

}  // namespace fenceline::history
