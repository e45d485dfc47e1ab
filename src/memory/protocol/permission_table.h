// The permission table that a memory node publishes.
//
// Invariant: `epoch` never falls, and only regions of `epoch` are writable; all lower ones are
// sealed. Thread: any; these are values.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "config/operator_statements.h"

namespace fenceline::memory {

// A random, non-zero number that a process draws when it starts.
using Incarnation = Id<struct IncarnationTag, uint64_t>;

enum class VotingState : uint8_t {
  // The node cannot prove that its disk is current and waits for its peers. It grants nothing, its
  // `epoch` counts toward no fence, and every region is unknown.
  kWaiting,
  // Regions up to and including `abstention_epoch` are unknown. The node votes in higher epochs.
  kAbstaining,
  kVoting,
  kMaxValue = kVoting
};

// A replica counts as active, and a node as committing, for this long after a write.
inline constexpr Duration kActivityWindow = std::chrono::seconds(2);

// No vote depends on it. Monitoring reads it, and so does a mirror before it removes history.
struct PublishedHealth {
  // The node votes, holds the whole retained history, and has no storage::DiskFault.
  bool is_healthy = false;
  // Bit N is set if replica N stored a register or an echo within kActivityWindow, and reports no
  // stall.
  uint16_t active_replicas = 0;
  // The retention rule does not explain the absence of history before the node's oldest checkpoint.
  bool can_retain_more = false;
  FENCELINE_FIELDS(is_healthy, active_replicas, can_retain_more)

  friend bool operator==(const PublishedHealth&, const PublishedHealth&) = default;
};

struct PermissionTable {
  // Constant for the lifetime of a link.
  Incarnation node_incarnation;
  // A new term starts at round 0, without a grant.
  Epoch epoch;
  // The leader process that may write log[epoch]; 0 until one claims the round.
  Incarnation grant_holder;
  VotingState voting_state = VotingState::kWaiting;
  // Set from a rejoin until the node is healthy. It takes no writes up to and including this epoch.
  std::optional<Epoch> restart_epoch;
  // Set while kAbstaining. It is below `restart_epoch` if the node voted from disk after its last
  // restart but lost data in an earlier one.
  std::optional<Epoch> abstention_epoch;
  // Set while the node votes from a disk that may have been rolled back: its regions up to and
  // including this epoch can lack a suffix.
  std::optional<Epoch> unverified_epoch;
  // Set from a write that is refused for lack of disk space until there is space again.
  bool is_disk_full = false;
  // The seek key at which the retained history starts; 0 if nothing was removed.
  uint64_t retained_seek_key = 0;
  // Tuning::get_max_checkpoint_interval of the node. With a longer interval, its window would fill.
  uint64_t max_checkpoint_interval_bytes = UINT64_MAX;
  PublishedHealth health;
  FENCELINE_FIELDS(node_incarnation, epoch, grant_holder, voting_state, restart_epoch,
                   abstention_epoch, unverified_epoch, is_disk_full, retained_seek_key,
                   max_checkpoint_interval_bytes, health)

  // Whether the node refuses writes in `other` because it restarted. The leader of `other` raises
  // the round to readmit it.
  [[nodiscard]] bool needs_epoch_above(Epoch other) const {
    return restart_epoch && other <= *restart_epoch;
  }
  // Whether the node's regions of `other` are unknown, which is not the same as empty.
  [[nodiscard]] bool abstains_from(Epoch other) const {
    return voting_state == VotingState::kWaiting ||
           (abstention_epoch && other <= *abstention_epoch);
  }
};

}  // namespace fenceline::memory
