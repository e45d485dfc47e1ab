// The window of undecided bundles, which an ingress observes and the leader enforces. It bounds the
// leader's backlog whatever the load, which makes a deadline for the leader fair.
//
// A cost counts bytes, and other work as the bytes of orders that take a learner as long.
#pragma once

#include "config/cluster_config.h"
#include "session/batch.h"

namespace fenceline::sequencer {

// The limit on Bundle::entries. It holds the largest entry, and fits the smallest batch.
inline constexpr size_t kMaxBundleBytes = 48 * kKiB;
inline constexpr size_t kSignatureCost = 4 * kKiB;
inline constexpr size_t kEmptyBundleCost = 512;

[[nodiscard]] constexpr size_t compute_bundle_cost(size_t entry_bytes, size_t signature_count) {
  return kEmptyBundleCost + entry_bytes + signature_count * kSignatureCost;
}

inline constexpr size_t kMaxBundleCost =
    compute_bundle_cost(kMaxBundleBytes, session::kMaxSignedEntriesPerBundle + 1);

// A further bundle may follow while the undecided ones cost less than this. It is one full batch,
// and grows with the leader's pipeline beyond the default.
[[nodiscard]] inline size_t get_window_cost(const config::Tuning& tuning) {
  return tuning.max_batch_bytes *
         std::max<size_t>(tuning.max_batches_in_flight / config::Tuning().max_batches_in_flight, 1);
}

// What followers allow a bundle beyond its round trips. It covers the leader's scheduling, batching
// and queue. A lying leader can add this much and stay.
inline constexpr Duration kMinTurnaround = std::chrono::milliseconds(3);

// A window limits the throughput of slow commits, so it can grow by up to this factor.
inline constexpr size_t kMaxWindowGrowth = 8;

}  // namespace fenceline::sequencer
