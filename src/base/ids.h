// Distinct identifier types, epochs and principals.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <utility>

#include "base/fields.h"

namespace fenceline {

// The bounds on the replicas, and on the memory nodes, of a cluster.
inline constexpr uint32_t kMinNodeCount = 3;
inline constexpr uint32_t kMaxNodeCount = 9;
// Mirror identifiers are below this.
inline constexpr uint32_t kMaxMirrorCount = 10;

// An integer that does not convert to identifiers with another Tag.
template <typename Tag, typename Value = uint32_t>
struct Id {
  Value value = 0;
  FENCELINE_FIELDS(value)

  friend bool operator==(Id, Id) = default;
  friend std::strong_ordering operator<=>(Id left, Id right) { return left.value <=> right.value; }

  template <typename State>
  friend State AbslHashValue(State state, Id id) {
    return State::combine(std::move(state), id.value);
  }
};

using ReplicaId = Id<struct ReplicaTag>;
using MemoryNodeId = Id<struct MemoryNodeTag>;
using MirrorId = Id<struct MirrorTag>;
using ClientId = Id<struct ClientTag>;

// Ordered lexicographically. The term fixes the leader and the round's parity fixes the path.
struct Epoch {
  uint64_t term = 0;
  uint32_t round = 0;
  FENCELINE_FIELDS(term, round)

  [[nodiscard]] bool is_fast() const { return round % 2 == 1; }

  friend bool operator==(Epoch, Epoch) = default;
  friend std::strong_ordering operator<=>(const Epoch& left, const Epoch& right) {
    return left.tie_fields() <=> right.tie_fields();
  }
};

enum class Role : uint8_t {
  kReplica,
  kMemoryNode,
  kClient,
  kSubscriber,
  kOperator,
  kMirror,
  // A server of the standby site, or a memory node of a site that has been replaced.
  kOtherSite,
  kMaxValue = kOtherSite
};

// The holder of a key. The index of the operator, and of the subscribers' shared key, is 0.
struct Principal {
  Role role = Role::kReplica;
  uint32_t index = 0;
  FENCELINE_FIELDS(role, index)

  friend bool operator==(Principal, Principal) = default;
  friend std::strong_ordering operator<=>(const Principal& left, const Principal& right) {
    return left.tie_fields() <=> right.tie_fields();
  }
};

inline constexpr Principal kSubscriberPrincipal{Role::kSubscriber, 0};
inline constexpr Principal kOperatorPrincipal{Role::kOperator, 0};

inline Principal to_principal(ReplicaId id) { return {Role::kReplica, id.value}; }
inline Principal to_principal(MemoryNodeId id) { return {Role::kMemoryNode, id.value}; }
inline Principal to_principal(MirrorId id) { return {Role::kMirror, id.value}; }
inline Principal to_principal(ClientId id) { return {Role::kClient, id.value}; }

// "replica-2", "memory-0", "mirror-1", "client-17", "subscriber" or "operator".
std::string to_string(Principal principal);
// "replica", "memory" or "mirror": the command that runs a server of `role`.
const char* get_command_name(Role role);
// "<term>.<round>".
std::string to_string(Epoch epoch);

}  // namespace fenceline
