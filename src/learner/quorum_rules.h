// The rules that make consensus safe: when a prefix is decided, and which history a new epoch must
// continue.
//
// Invariant: the base that any valid read set yields, read after it entered epoch e, extends every
// prefix that is or will be decided below e, even if one unverified disk was rolled back.
// Thread: any; these are pure functions of the views, which are indexed by node identifier.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "learner/node_view.h"

namespace fenceline::learner {

// An open prefix and the length of its history. The default value is the empty history.
struct Position {
  memory::LogPrefix prefix;
  uint64_t batch_count = 0;

  friend bool operator==(const Position&, const Position&) = default;
  [[nodiscard]] bool is_before(const Position& other) const {
    return prefix.is_before(other.prefix);
  }
};

struct Decision {
  Position position;
  // Of the echoes that the decision needed; zero on the fast path.
  wire::CausalPath echo_path;
};

// The part of one node's `log` that a witness quorum has reported as decided.
[[nodiscard]] broadcast::Extent find_witnessed_extent(const LogView& log, uint32_t witness_quorum);

// The highest decision that `nodes` show, or `known` if they show none above it.
[[nodiscard]] Decision find_decision(const config::ClusterConfig& config,
                                     std::span<const NodeView> nodes, const Decision& known);

struct RecoveryPlan {
  NodeSet read_set;
  // The history that the new epoch continues.
  Position base;
  // The part of that history that needs no copy. The rest, the tail, ends the base's log.
  Position anchor;

  friend bool operator==(const RecoveryPlan&, const RecoveryPlan&) = default;
  [[nodiscard]] uint64_t get_tail_length() const { return base.batch_count - anchor.batch_count; }
};

// Whether a read set makes up for the rollback of one unverified disk.
enum class RollbackTolerance : uint8_t {
  kOneDisk,
  // For tools that salvage what the disks hold. The base may then lack decided batches.
  kNone,
};

// Chooses the base and anchor for opening `epoch` from the nodes in `read_set` alone. They must be
// exactly a memory majority, or one node more if a member is unverified in the base's epoch.
// Returns nullopt unless they are and can answer: none abstains from the base's epoch, has trimmed
// into `epoch`, or has a relevant log whose check is pending.
[[nodiscard]] std::optional<RecoveryPlan> plan_recovery(
    const config::ClusterConfig& config, std::span<const NodeView> nodes, NodeSet read_set,
    Epoch epoch, RollbackTolerance tolerance = RollbackTolerance::kOneDisk);

// The plans of all read sets within `candidates`: highest base first, then shortest tail.
[[nodiscard]] std::vector<RecoveryPlan> list_recovery_plans(
    const config::ClusterConfig& config, std::span<const NodeView> nodes, NodeSet candidates,
    Epoch epoch, RollbackTolerance tolerance = RollbackTolerance::kOneDisk);

}  // namespace fenceline::learner
