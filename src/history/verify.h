// Reads all retained, decided batches from every memory node, recomputes each node's history
// digest and state, and compares them with the certified checkpoints and with the other nodes.
//
// Thread: that of the snapshot. It reads the nodes in parallel.
#pragma once

#include "history/cluster_snapshot.h"

namespace fenceline::history {

struct VerifiedHistory {
  uint64_t first_slot = 0;
  // Below the snapshot's decided batch count on a node that lags.
  uint64_t batch_count = 0;
  crypto::Digest history_digest{};
  // The history digest before each lost range, by batch count. No checkpoint certifies these.
  std::map<uint64_t, crypto::Digest> range_digests;
  // Of the log after `batch_count` batches.
  uint64_t last_slot = 0;
  WallTime last_timestamp;
};

// Indexed by node identifier. Damage, or a digest that differs, is kCorrupt. It waits for a running
// node that is mirroring the next batch.
[[nodiscard]] std::vector<Result<VerifiedHistory>> verify_histories(ClusterSnapshot& snapshot);

}  // namespace fenceline::history
