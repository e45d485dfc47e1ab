// Batches that no surviving disk proves committed, at the end of the longest surviving history or
// before a lost range. Their orders may have been acknowledged, or replaced in a lost epoch and
// reported as refused. Both cases leave the same bytes (journal/unproven-slots.md), so the operator
// decides.
//
// Invariant: the batches assign at least one slot.
// Thread: any; this is a value.
#pragma once

#include <functional>

#include "config/stream_key_ring.h"
#include "fenceline/subscriber_types.h"
#include "history/checkpoint_builder.h"

namespace fenceline::history {

struct UnprovenTail {
  // The generation in which the batches were written.
  uint64_t generation = 0;
  // The state after the last batch that is proven committed.
  LoadedCheckpoint base;
  std::vector<Bytes> batches;
  uint64_t last_slot = 0;

  [[nodiscard]] uint64_t get_first_slot() const { return base.get_next_slot(); }
};

// Takes those of `batches`, which follow the batches of `builder`, that assign no slot above
// `max_slot`. Returns nullopt if they assign none.
[[nodiscard]] Result<std::optional<UnprovenTail>> make_unproven_tail(
    const config::ClusterConfig& config, uint64_t generation, const CheckpointBuilder& builder,
    const std::vector<Bytes>& batches, uint64_t max_slot = UINT64_MAX);

// Calls `on_order` for each slot of `tail`.
[[nodiscard]] Result<> decrypt_orders(const UnprovenTail& tail, const config::ClusterConfig& config,
                                      const config::StreamKeyRing& stream_keys,
                                      const std::function<void(const DeliveredOrder&)>& on_order);

}  // namespace fenceline::history
