// The operator's side of a change of history generation: seal a memory majority, read the longest
// surviving history, copy its end to the sealed nodes, and let them vote in the new generation.
//
// Invariant: a node votes in the new generation only with that history on its own disk, so nothing
// that is acknowledged afterwards depends on a node that stalls. After a failure at any step, the
// operator repeats the whole procedure. What only the operator can decide is checked before the
// first node is sealed.
// Thread: any. The function blocks.
#pragma once

#include "history/generation_plan.h"

namespace fenceline::history {

// What to do with an UnprovenTail.
enum class UnprovenAction : uint8_t { kStop, kKeep, kDrop };

struct AcceptLossOptions {
  const config::ClusterConfig& config;
  const crypto::PrivateKey& operator_key;
  OperatorLog log;
  WallTime now;
  // Whether to give up the history of the nodes that do not answer.
  bool can_omit_nodes = false;
  // Whether to give up the data that a disk fails to read, and the end of the history if it cannot
  // be replayed.
  bool can_skip_unreadable_data = false;
  // Whether to start a generation although `log` has no LogBaseline.
  bool can_use_incomplete_log = false;
  UnprovenAction unproven_action = UnprovenAction::kStop;
  // Shows the orders to the operator before the command stops.
  std::function<void(const UnprovenTail&)> list_unproven_orders;
  // Saves the orders durably, and returns DroppedSlots::file_name.
  std::function<Result<std::string>(const UnprovenTail&)> save_dropped_orders;
  // Opens a further link with the operator's identity.
  std::function<Result<std::unique_ptr<NodeLink>>(MemoryNodeId)> open_link;
  // Adds to the operator's log durably.
  std::function<Result<>(const OperatorRecord&)> save_record;
  // Optional. The kept history continues with its batches.
  TailSource read_mirrored_tail;
  // Optional. As `open_link`, for the mirrors from which the nodes of a promoted site copy history.
  std::function<Result<std::unique_ptr<NodeLink>>(MirrorId)> open_mirror_link;
};

// Changes nothing if a memory majority votes and has lost nothing. It then returns the report that
// `options.log` has for the current generation, or nullopt.
[[nodiscard]] Result<std::optional<LossReport>> accept_loss(const AcceptLossOptions& options);

}  // namespace fenceline::history
