// How the operator's commands reach the servers of a site. The simulator supplies its own links.
//
// Thread: any.
#pragma once

#include <functional>

#include "history/node_source.h"

namespace fenceline::history {

// Indexed by node identifier. A node that has failed holds its error.
using NodeSources = std::vector<Result<NodeSource>>;

// Opens a further link with the operator's identity, to a server of the site that the
// configuration describes.
using LinkOpener =
    std::function<Result<std::unique_ptr<NodeLink>>(const config::ClusterConfig&, Principal)>;
// Calls the task with each index below the count, in any threads, and waits for all calls.
using TaskRunner = std::function<void(size_t, const std::function<void(size_t)>&)>;
// Applies a step to each of a site's memory nodes, in any threads. A node for which it fails takes
// no further part. Fails unless a majority remains.
using StepRunner = std::function<Result<>(const std::function<Result<>(NodeSource&)>&)>;

// TaskRunners that use the caller's thread, and one thread for each index.
void run_in_sequence(size_t count, const std::function<void(size_t)>& task);
void run_in_threads(size_t count, const std::function<void(size_t)>& task);

// `count` nodes, each with an error.
[[nodiscard]] NodeSources make_unopened_nodes(size_t count);

}  // namespace fenceline::history
