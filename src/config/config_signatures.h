// The operator's signatures in cluster.toml. They cover every value by which a process judges a
// certificate or a quorum, and the cluster identifier, which every handshake compares.
//
// Invariant: two verified files of one membership have the same fault model, node counts, stream
// key and initial clients, and hold only node keys that the operator installed. Thread: any.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::config {

// A mirror that was added after this process loaded its cluster file.
inline constexpr Principal kUnlistedMirrorPrincipal{Role::kMirror, kMaxMirrorCount};

// Sets ClusterConfig::signature, Standby::signature and the NodeConfig::key_signature of each node.
void sign_config(ClusterConfig& config, const crypto::PrivateKey& operator_key);
[[nodiscard]] Result<> verify_config_signatures(const ClusterConfig& config);

// Whether the operator signed `key` for `node`, in the membership that its version names.
[[nodiscard]] bool is_authentic_key(const ClusterConfig& config, Principal node,
                                    const wire::CertifiedKey& key);

// Gives `mirror` the key `key`, with the operator's signature. The signature names no identifier.
void install_mirror_key(const ClusterId& cluster_id, const crypto::PublicKey& key,
                        const crypto::PrivateKey& operator_key, MirrorConfig& mirror);
// Returns kUnlistedMirrorPrincipal if the operator signed `key` for a mirror.
[[nodiscard]] std::optional<Principal> identify_mirror(const ClusterConfig& config,
                                                       const wire::CertifiedKey& key);

// The change that gives `node` the key `new_key`, in the next version and at the same address.
[[nodiscard]] ReplaceNode make_replacement(const ClusterConfig& config, Principal node,
                                           const crypto::PublicKey& new_key,
                                           const crypto::PrivateKey& operator_key);

// Returns `current` with `key`, if the operator signed that as a later version for `node` in
// the same membership.
[[nodiscard]] std::optional<NodeConfig> apply_newer_key(const ClusterConfig& config, Principal node,
                                                        NodeConfig current,
                                                        const wire::CertifiedKey& key);

}  // namespace fenceline::config
