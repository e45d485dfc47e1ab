#include "config/key_attestation.h"

#include <numeric>
#include <set>

#include "base/recent_values.h"
#include "config/config_signatures.h"

namespace fenceline::config {
namespace {

constexpr std::string_view kDomain = "fenceline replica key statement v1";

// The order of the children is irrelevant, so a path needs no index.
crypto::Digest compute_parent(const crypto::Digest& left, const crypto::Digest& right) {
  return crypto::extend_digest(std::min(left, right), std::max(left, right));
}

// One signature answers many clients, and those of one thread check it once.
bool verify_signature(const ClusterConfig& config, const KeyAttestation& attestation) {
  thread_local RecentValues<crypto::Digest, bool, 32> results;
  const crypto::PublicKey& key = attestation.signer_key.key;
  const Bytes message = wire::encode(config.id, attestation.statement);
  return results.get_or_compute(
      crypto::compute_digest(wire::encode(key, attestation.signature), message),
      [&] { return crypto::verify_signature(key, kDomain, message, attestation.signature); });
}

bool is_authentic(const ClusterConfig& config, const KeyAttestation& attestation) {
  const Principal signer = to_principal(attestation.signer);
  const wire::CertifiedKey& key = attestation.signer_key;
  return config.has_node(signer) &&
         (key.key == config.get_node(signer).key ||
          apply_newer_key(config, signer, config.get_node(signer), key)) &&
         verify_signature(config, attestation);
}

}  // namespace

NonceTree::NonceTree(const std::vector<crypto::Digest>& nonces) : nodes_(nonces.size()) {
  FENCELINE_CHECK(!nonces.empty());
  nodes_.insert(nodes_.end(), nonces.begin(), nonces.end());
  for (size_t index = nonces.size() - 1; index > 0; --index) {
    nodes_[index] = compute_parent(nodes_[2 * index], nodes_[2 * index + 1]);
  }
}

std::vector<crypto::Digest> NonceTree::get_path(size_t index) const {
  std::vector<crypto::Digest> path;
  for (index += nodes_.size() / 2; index > 1; index /= 2) {
    path.push_back(nodes_[index ^ 1]);
  }
  return path;
}

KeyAttestation sign_key_attestation(const ClusterConfig& config, MemoryNodeId signer,
                                    const wire::CertifiedKey& signer_key,
                                    const crypto::PrivateKey& private_key,
                                    std::vector<crypto::Digest> nonces) {
  ReplicaKeyStatement statement{std::move(nonces)};
  for (ReplicaId id; id.value < config.get_replica_count(); ++id.value) {
    if (config.replicas[id.value].key_version % kKeyVersionsPerMembership > 0) {
      statement.replacements.push_back({id, config.replicas[id.value].get_certified_key()});
    }
  }
  const crypto::Signature signature = private_key.sign(kDomain, wire::encode(config.id, statement));
  return {signer, signer_key, std::move(statement), signature};
}

std::optional<std::vector<uint64_t>> verify_key_attestations(const ClusterConfig& config,
                                                             const crypto::Digest& nonce,
                                                             const KeyAttestationReply& reply) {
  if (reply.attestations.size() != config.get_quorums().memory_majority) {
    return std::nullopt;
  }
  const crypto::Digest root =
      std::accumulate(reply.path.begin(), reply.path.end(), nonce, compute_parent);
  std::vector<uint64_t> versions;
  std::ranges::transform(config.replicas, std::back_inserter(versions), &NodeConfig::key_version);
  std::set<MemoryNodeId> signers;
  for (const KeyAttestation& attestation : reply.attestations) {
    if (!signers.insert(attestation.signer).second ||
        std::ranges::count(attestation.statement.nonces, root) == 0 ||
        !is_authentic(config, attestation)) {
      return std::nullopt;
    }
    for (const auto& [replica, key] : attestation.statement.replacements) {
      if (replica.value < versions.size() &&
          is_later_key_version(key.version, versions[replica.value]) &&
          is_authentic_key(config, to_principal(replica), key)) {
        versions[replica.value] = key.version;
      }
    }
  }
  return versions;
}

}  // namespace fenceline::config
