// The messages by which a standby site keeps the site that it replaces from voting. They travel
// between that site's memory nodes and the standby's mirrors. See docs/internals/site-fence.md.
//
// Invariant: every quorum that permits a node to vote intersects every quorum that stores a fence.
// Thread: any; these are values.
#pragma once

#include "config/generation.h"

namespace fenceline::memory {

// A memory node repeats its VotePermissionRequest at this interval for as long as it runs.
inline constexpr Duration kPermissionRequestInterval = std::chrono::milliseconds(250);

// Both take the number of the standby's mirrors.
[[nodiscard]] constexpr size_t get_permission_quorum(size_t count) { return count / 2 + 1; }
[[nodiscard]] constexpr size_t get_fence_quorum(size_t count) { return (count + 1) / 2; }

struct StandbyMirror {
  MirrorId id;
  wire::Address address;
  crypto::PublicKey key{};
  FENCELINE_FIELDS(id, address, key)

  friend bool operator==(const StandbyMirror&, const StandbyMirror&) = default;
};

// From a standby's mirror to each memory node, whose cluster file can predate the standby.
struct StandbyContacts {
  static constexpr wire::MessageType kType = wire::kFirstMemoryType + 65;
  static constexpr FormatLevel kFirstFormat = 7;
  // The membership that the standby would replace.
  uint32_t membership = 0;
  std::vector<StandbyMirror> mirrors;
  // Its config::MirrorGrant numbers the list. It is not stored.
  std::optional<wire::CertifiedKey> sender_key;
  FENCELINE_FIELDS(membership, mirrors, since<8>(sender_key))
};

// It has no mirror unless `config` has a standby.
[[nodiscard]] StandbyContacts make_standby_contacts(const config::ClusterConfig& config);
// The mirrors of the site that `config` describes. The first site has none.
[[nodiscard]] std::vector<StandbyMirror> list_site_mirrors(const config::ClusterConfig& config);
// The config::MirrorGrant::number of the standby in `config`, or 0.
[[nodiscard]] uint64_t find_standby_number(const config::ClusterConfig& config);
// Lets `status` compare a node's list with its own. A double holds it exactly.
[[nodiscard]] uint64_t compute_standby_checksum(const std::vector<StandbyMirror>& mirrors);

// The operator's statement that the standby was not promoted.
struct VoteWithoutStandby {
  static constexpr FormatLevel kFirstFormat = 7;
  // Also states that the standby no longer exists.
  bool should_forget_standby = false;
  FENCELINE_FIELDS(should_forget_standby)
};

struct VotePermissionRequest {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 20;
  static constexpr FormatLevel kFirstFormat = 7;
  uint32_t membership = 0;
  // The node votes whatever the answer is, unless that holds a promotion.
  bool has_permission = false;
  FENCELINE_FIELDS(membership, has_permission)
};

enum class VotePermission : uint8_t {
  // The mirror holds no history, so it may have lost a fence with its disk.
  kUnknown,
  kGranted,
  kFenced,
  kMaxValue = kFenced
};

struct VotePermissionReply {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 21;
  static constexpr FormatLevel kFirstFormat = 7;
  VotePermission permission = VotePermission::kUnknown;
  // A generation of a later membership than the node's.
  std::optional<config::SignedGeneration> promotion;
  FENCELINE_FIELDS(permission, promotion)
};

enum class SiteFenceStep : uint8_t {
  // Succeeds once the earlier memberships have been silent for a while, and changes nothing.
  kCheckSilence,
  // The same, and then stores the fence.
  kFenceIfSilent,
  // A memory majority of the old site is sealed, so its other nodes may still run.
  kFence,
  kMaxValue = kFence
};

// From the operator. A fenced mirror never again permits a node below `membership` to vote.
struct SiteFenceRequest {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 22;
  static constexpr FormatLevel kFirstFormat = 7;
  uint32_t membership = 0;
  SiteFenceStep step = SiteFenceStep::kCheckSilence;
  FENCELINE_FIELDS(membership, step)
};

struct SiteFenceReply {
  static constexpr wire::MessageType kType = wire::kFirstMirrorType + 23;
  static constexpr FormatLevel kFirstFormat = 7;
  // A memory node of the old site that runs, or a description of several. Empty on success.
  std::string running_node;
  FENCELINE_FIELDS(running_node)
};

}  // namespace fenceline::memory
