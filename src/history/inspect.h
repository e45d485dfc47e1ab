// Decrypts the preserved history, including the tail that too few nodes are left to decide.
//
// Thread: that of the snapshot.
#pragma once

#include "config/lost_history.h"
#include "config/stream_key_ring.h"
#include "fenceline/subscriber_types.h"
#include "history/cluster_snapshot.h"

namespace fenceline::history {

struct InspectionSummary {
  uint64_t last_decided_slot = 0;
  uint64_t last_preserved_slot = 0;
  // What the inspection skipped.
  std::vector<config::LostRange> lost_ranges;
};

// Calls `on_order` for each slot from `from_slot` on, or for each retained one if `from_slot` is 0.
[[nodiscard]] Result<InspectionSummary> inspect_orders(
    ClusterSnapshot& snapshot, const config::StreamKeyRing& stream_keys, uint64_t from_slot,
    const std::function<void(const DeliveredOrder&, bool is_decided)>& on_order);

}  // namespace fenceline::history
