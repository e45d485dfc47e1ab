// Computes a new history generation from sealed memory nodes: the history that it keeps, the
// operator's batches that follow, and its first checkpoint. It changes no node.
//
// Limit: the batches after the base checkpoint are held in RAM. Thread: any. The function blocks.
#pragma once

#include "history/cluster_snapshot.h"
#include "history/operator_log.h"

namespace fenceline::history {

struct LossReport {
  uint64_t generation = 0;
  uint64_t last_kept_slot = 0;
  // The kept slots after this one are not proven decided, so a consumer may have seen others.
  uint64_t last_decided_slot = 0;
  // The highest slot of any surviving checkpoint. It exceeds `last_kept_slot` if no node holds some
  // batch below that checkpoint.
  uint64_t last_checkpoint_slot = 0;
  // No node holds some batch below this slot, so consumers must start after it; 0 if all are held.
  uint64_t incomplete_history_slot = 0;
  // The log's time at the end of the kept history.
  WallTime last_kept_time;
  // Registry changes that the kept history lacks: repeated from the operator's log, or not in it.
  size_t repeated_change_count = 0;
  std::vector<uint64_t> lost_change_numbers;
};

struct GenerationPlan {
  // The generation of the kept history.
  config::SignedGeneration parent;
  config::SignedGeneration generation;
  config::SignedRegistryChange start_change;
  LoadedCheckpoint base;
  // The registers that lead from `base` to `start`.
  std::vector<Bytes> batches;
  LoadedCheckpoint start;
  LossReport report;
};

[[nodiscard]] Result<GenerationPlan> plan_generation(ClusterSnapshot& snapshot, uint64_t number,
                                                     const OperatorLog& log,
                                                     const crypto::PrivateKey& operator_key);

}  // namespace fenceline::history
