// The small part of a memory node's state: permissions, rejoin status and operator settings. It is
// stored whole on every change.
//
// Invariant: lost_epoch <= abstention_epoch <= restart_epoch <= epoch, with absent values lowest.
// Thread: any; this is a value.
#pragma once

#include <algorithm>
#include <optional>
#include <tuple>
#include <vector>

#include "memory/protocol/protocol.h"
#include "storage/store_identity.h"

namespace fenceline::memory {

// What is known of the disk with which a node restarted.
enum class DiskTrust : uint8_t {
  kSynced,      // It holds all that the node reported, unless it was rolled back undetectably.
  kLossy,       // It was not synced or is damaged, so it may lack a suffix.
  kOutdated,    // It is known to be old or empty.
  kSealed,      // Its generation has ended. See GenerationService.
  kKeyUnknown,  // It is old if any peer holds the node's replacement. See former_store.h.
  kAttested,    // The node votes, and the operator has stated that the disk was not rolled back.
  kMaxValue = kAttested
};

// Orders retention rules. The 64-bit count of format versions 1 and 2 has the same encoding.
struct RetentionVersion {
  // The rules that have reached the node since the confirmation.
  uint32_t command_count = 0;
  // See ConfirmRetention; 0 for none.
  uint32_t confirmation_number = 0;
  FENCELINE_FIELDS(command_count, confirmation_number)

  friend bool operator==(RetentionVersion, RetentionVersion) = default;
  friend auto operator<=>(RetentionVersion left, RetentionVersion right) {
    return std::tie(left.confirmation_number, left.command_count) <=>
           std::tie(right.confirmation_number, right.command_count);
  }
  [[nodiscard]] bool is_confirmed() const { return confirmation_number > 0 && command_count == 0; }
};

// What the standby's mirrors have told the node. Peers adopt the highest version.
struct StandbyRecord {
  uint64_t version = 0;
  StandbyContacts contacts;
  FENCELINE_FIELDS(version, contacts)
};

struct ControlState {
  Epoch epoch;
  Incarnation grant_holder;

  bool is_waiting = true;
  DiskTrust disk_trust = DiskTrust::kOutdated;
  // As in PermissionTable.
  std::optional<Epoch> restart_epoch;
  std::optional<Epoch> abstention_epoch;
  // The abstention of an earlier restart that lost data. Voting from disk does not drop it.
  std::optional<Epoch> lost_epoch;
  // Bit i is set once memory node i is known to have completed its first start.
  uint32_t met_nodes = 0;

  RetentionRule retention;
  // Rises with each new rule, so that peers adopt the latest.
  RetentionVersion retention_version;
  std::vector<NodeChange> node_changes;
  // By node, in this generation; see rejoin_counts.h.
  std::vector<uint32_t> rejoin_counts;
  // Where the store was when the node last voted.
  storage::StoreIdentity store_identity;
  // At most one for each mirror.
  std::vector<ArchiveHold> archive_holds;
  // The highest of any config::ActivateFormat command to this node or a peer; 0 for none.
  FormatLevel active_format = 0;
  StandbyRecord standby;
  config::SignedAccessList access_list;
  FENCELINE_FIELDS(epoch, grant_holder, is_waiting, disk_trust, restart_epoch, abstention_epoch,
                   lost_epoch, met_nodes, retention, retention_version, node_changes,
                   since<4>(rejoin_counts), since<7>(store_identity), since<7>(archive_holds),
                   since<7>(active_format), since<7>(standby), since<7>(access_list))

  [[nodiscard]] uint32_t get_rejoin_count(MemoryNodeId node) const {
    return node.value < rejoin_counts.size() ? rejoin_counts[node.value] : 0;
  }
  void set_rejoin_count(MemoryNodeId node, uint32_t count) {
    rejoin_counts.resize(std::max(rejoin_counts.size(), size_t{node.value} + 1));
    rejoin_counts[node.value] = count;
  }

  // Enters `next` without a grant holder, if it is higher.
  void enter_epoch(Epoch next) {
    if (next > epoch) {
      epoch = next;
      grant_holder = {};
    }
  }

  void start_waiting(DiskTrust trust) {
    if (!is_waiting && disk_trust != DiskTrust::kSynced) {
      lost_epoch = abstention_epoch;
    }
    is_waiting = true;
    disk_trust = trust;
  }

  // A sealed node is also waiting.
  [[nodiscard]] bool is_sealed() const { return disk_trust == DiskTrust::kSealed; }
  // Whether the disk holds all that the node has stored since its last rejoin.
  [[nodiscard]] bool has_intact_disk() const {
    return !is_waiting || disk_trust == DiskTrust::kSynced;
  }
  [[nodiscard]] bool may_have_old_disk() const {
    return disk_trust == DiskTrust::kOutdated || disk_trust == DiskTrust::kKeyUnknown;
  }
  [[nodiscard]] bool accepts_writes_in(Epoch other) const {
    return !is_waiting && restart_epoch < other;
  }
  // Whether readers may see the regions of `other`.
  [[nodiscard]] bool knows_regions_of(Epoch other) const {
    return is_sealed() || (!is_waiting && abstention_epoch < other);
  }
  // Whether the last restart still keeps the node from showing regions that its disk holds.
  [[nodiscard]] bool is_withholding_disk() const {
    return is_waiting || abstention_epoch != lost_epoch;
  }
  // As in PermissionTable.
  [[nodiscard]] std::optional<Epoch> get_unverified_epoch() const {
    const bool shows_earlier_regions = !is_waiting && abstention_epoch < restart_epoch;
    return shows_earlier_regions && disk_trust != DiskTrust::kAttested ? restart_epoch
                                                                       : std::nullopt;
  }
  [[nodiscard]] VotingState get_voting_state() const {
    if (is_waiting) {
      return VotingState::kWaiting;
    }
    return abstention_epoch ? VotingState::kAbstaining : VotingState::kVoting;
  }
};

}  // namespace fenceline::memory
