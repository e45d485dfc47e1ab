// The point at which `restore --to-slot` or `--until` has ended the history.
//
// Invariant: the next generation keeps exactly the batches up to that point, or does not start.
// Thread: any; these are values and pure functions.
#pragma once

#include "history/node_source.h"

namespace fenceline::history {

// The memory::GenerationState::requested_end of a store that was restored without such a point.
inline constexpr uint64_t kNoRequestedEnd = UINT64_MAX;

struct RequestedEnd {
  // The node that states the point, and its generation.
  size_t node = 0;
  uint64_t generation = 0;
  uint64_t batch_count = 0;

  // Fails unless the nodes' history, which is that of `kept`, ends at the point.
  [[nodiscard]] Result<> check_history(const config::Generation& kept, uint64_t decided_batch_count,
                                       uint64_t preserved_batch_count) const;
};

// `nodes` is indexed by node identifier. A point has lapsed once its node holds later batches, or
// once `accept-loss` has started a generation from it. Fails if two nodes state different points.
[[nodiscard]] Result<std::optional<RequestedEnd>> find_requested_end(
    const std::vector<Result<NodeSource>>& nodes);

}  // namespace fenceline::history
