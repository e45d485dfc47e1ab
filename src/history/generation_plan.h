// Computes a new history generation after a loss: the history that it keeps, the
// operator's batches that follow, and its first checkpoint. It changes no node.
//
// Limit: the batches after the newest checkpoint are held in RAM.
// Thread: any. The function blocks.
#pragma once

#include "history/checkpoint_builder.h"
#include "history/cluster_snapshot.h"
#include "history/operator_log.h"
#include "history/requested_end.h"
#include "history/surviving_history.h"
#include "history/unproven_tail.h"

namespace fenceline::history {

struct GenerationPlan {
  // The generation of the kept history.
  config::SignedGeneration parent;
  config::SignedGeneration generation;
  config::SignedRegistryChange start_change;
  // Those of SurvivingHistory::Ranges, and then the range from the newest checkpoint to `start`.
  std::vector<SurvivingHistory::CopyRange> copies;
  // The last batches before `start`. The SurvivingHistory serves the earlier ones of `copies`.
  std::vector<Bytes> tail;
  LoadedCheckpoint start;
  // That of the kept history, before the operator's batches.
  uint64_t kept_registry_number = 0;
  // Whether the plan keeps them or drops them: at the end of the history, and before lost ranges.
  std::optional<UnprovenTail> unproven_tail;
  std::vector<UnprovenTail> unproven_ranges;
  // Those of the log at `start`.
  config::SignedAccessList access_list;
  FormatLevel format = wire::kBaseFormat;
  LossReport report;
};

struct PlanOptions {
  const config::ClusterConfig& config;
  const crypto::PrivateKey& operator_key;
  const OperatorLog& log;
  uint64_t number = 0;
  // As in PlannerOptions.
  bool can_skip_unreadable_data = false;
  bool should_drop_unproven_tail = false;
  bool should_keep_unproven_ranges = false;
  std::optional<RequestedEnd> requested_end;
  // Opens a snapshot of the given nodes, which outlives the call.
  std::function<Result<ClusterSnapshot>&(learner::NodeSet)> take_snapshot;
};

// Generation `number` of the membership of `config`, which keeps the prefix `kept` of `parent`. It
// has no lost ranges.
[[nodiscard]] config::Generation continue_generation(const config::ClusterConfig& config,
                                                     uint64_t number,
                                                     const config::Generation& parent,
                                                     const config::SharedPrefix& kept,
                                                     const OperatorLog& log);

// Appends to `builder` and to plan.tail the changes of `log` that the kept history lacks, and the
// start of plan.generation. `history` holds the batches before plan.tail. Sets plan.start and
// plan.start_change, and completes plan.report.
[[nodiscard]] Result<> append_operator_batches(const config::ClusterConfig& config,
                                               const crypto::PrivateKey& operator_key,
                                               const OperatorLog& log, BatchSource& history,
                                               CheckpointBuilder& builder, GenerationPlan& plan);

[[nodiscard]] Result<GenerationPlan> plan_generation(SurvivingHistory& history,
                                                     const PlanOptions& options);

}  // namespace fenceline::history
