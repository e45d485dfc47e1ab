// The operator's signature on a mirror's key. The signed NodeConfig::key_version holds the
// MirrorGrant, so a node learns it without the current cluster file, and release 0.4.0 still reads
// that file.
//
// Invariant: every change of the standby's mirrors signs all of them with a higher number.
// Thread: any; these are pure functions.
#pragma once

#include "config/cluster_config.h"

namespace fenceline::config {

// A mirror whose key release 0.4.0 has signed, and that this process's cluster file does not list.
inline constexpr Principal kUnlistedMirrorPrincipal{Role::kMirror, kMaxMirrorCount};

struct MirrorGrant {
  // A lower number would read as a key_version of release 0.4.0.
  static constexpr uint64_t kMinNumber = 1 << 20;

  // The Unix time in minutes, and above all earlier ones that the signing command knew.
  uint64_t number = kMinNumber;
  MirrorId id;
  bool is_standby = false;
};

// Returns nullopt for a key_version of release 0.4.0, which states no grant.
[[nodiscard]] std::optional<MirrorGrant> decode_mirror_grant(uint64_t key_version);
// The number for the next grant. `node_number` is the highest that a memory node has reported.
[[nodiscard]] uint64_t choose_grant_number(const ClusterConfig& config, uint64_t node_number,
                                           WallTime now);

// Both sign the keys that `config` lists.
void sign_mirror_key(ClusterConfig& config, MirrorId id, uint64_t number,
                     const crypto::PrivateKey& operator_key);
void sign_standby_mirror_keys(ClusterConfig& config, uint64_t number,
                              const crypto::PrivateKey& operator_key);

// Returns the mirror for which the operator has signed `key`.
[[nodiscard]] std::optional<Principal> identify_mirror(const ClusterConfig& config,
                                                       const wire::CertifiedKey& key);

}  // namespace fenceline::config
