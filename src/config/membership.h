// Memberships: the replicas and memory nodes that run a history generation, and their fault model.
// A cluster starts with membership 0. Each later one has new node keys, and can have another size.
//
// Invariant: each membership owns one range of generation numbers, of terms and of key versions,
// above those of all earlier memberships. So each such number names its membership, and nothing
// that an earlier membership starts or signs outranks a later one, whatever the clocks show.
// Thread: any; these are values and pure functions.
#pragma once

#include <vector>

#include "base/fields.h"
#include "config/quorums.h"
#include "crypto/keys.h"

namespace fenceline::config {

// With it, a generation's number fits the 40 bits of a gateway's session name.
inline constexpr uint32_t kMaxMembershipCount = 100;
// Above the Unix time in seconds of any WallTime.
inline constexpr uint64_t kGenerationsPerMembership = 10'000'000'000;
// A generation's first term is its number times this.
inline constexpr uint64_t kMaxTermsPerSecond = 1000;
inline constexpr uint64_t kKeyVersionsPerMembership = 1'000'000;

struct Membership {
  uint32_t max_byzantine_replicas = 0;
  // Indexed by node identifier. A ReplaceNode can precede or follow each key.
  std::vector<crypto::PublicKey> replica_keys;
  std::vector<crypto::PublicKey> memory_node_keys;
  FENCELINE_FIELDS(max_byzantine_replicas, replica_keys, memory_node_keys)

  [[nodiscard]] Quorums get_quorums() const {
    return compute_quorums(memory_node_keys.size(), max_byzantine_replicas);
  }
  // Whether both have the same fault model and node counts, which no replacement changes.
  [[nodiscard]] bool has_equal_sizes(const Membership& other) const {
    return max_byzantine_replicas == other.max_byzantine_replicas &&
           replica_keys.size() == other.replica_keys.size() &&
           memory_node_keys.size() == other.memory_node_keys.size();
  }
};

// These three return the number of a membership.
[[nodiscard]] constexpr uint64_t get_generation_membership(uint64_t generation) {
  return generation / kGenerationsPerMembership;
}
[[nodiscard]] constexpr uint64_t get_term_membership(uint64_t term) {
  return get_generation_membership(term / kMaxTermsPerSecond);
}
[[nodiscard]] constexpr uint64_t get_key_membership(uint64_t key_version) {
  return key_version / kKeyVersionsPerMembership;
}

// Whether `key_version` replaces `known_version` of one node. The node with the same identifier in
// a later membership is another node, whose quorums the caller does not know.
[[nodiscard]] constexpr bool is_later_key_version(uint64_t key_version, uint64_t known_version) {
  return key_version > known_version &&
         get_key_membership(key_version) == get_key_membership(known_version);
}

}  // namespace fenceline::config
