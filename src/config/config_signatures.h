// The operator's signatures in cluster.toml. They cover every value by which a process judges a
// certificate or a quorum, and the cluster identifier, which every handshake compares.
//
// Invariant: two verified files of one membership have the same fault model, node counts, stream
// key and initial clients, and hold only node keys that the operator installed. Thread: any.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::config {

// Sets ClusterConfig::signature, Standby::signature and the NodeConfig::key_signature of each node.
void sign_config(ClusterConfig& config, const crypto::PrivateKey& operator_key);
[[nodiscard]] Result<> verify_config_signatures(const ClusterConfig& config);

// Whether the operator signed `key` for `node`, in the membership that its version names.
[[nodiscard]] bool is_authentic_key(const ClusterConfig& config, Principal node,
                                    const wire::CertifiedKey& key);

// Sets `entry.key_signature`.
void sign_node_key(const ClusterId& cluster_id, Principal node, NodeConfig& entry,
                   const crypto::PrivateKey& operator_key);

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
