// The memory nodes' fresh, signed statements of the replicas' keys. A client requires those of a
// memory majority on each link, so the holder of replaced replica keys cannot pass for a quorum
// with a client whose cluster file is stale.
//
// Invariant: a completed replacement is on a memory majority, so one of the signers states it.
// Thread: any; these are values and pure functions.
#pragma once

#include "base/time.h"
#include "config/cluster_config.h"
#include "crypto/digest.h"

namespace fenceline::config {

// How long after its request an attestation lets a client believe the MACs on that link. It bounds
// the use of replaced keys on a link from before their replacement.
inline constexpr Duration kKeyAttestationLifetime = std::chrono::minutes(10);
// A client renews after one to two times this interval. Each renewal costs it a signature check for
// each signer, which at this rate does not show in the latency of a thread with 2,000 clients.
inline constexpr Duration kMinKeyAttestationInterval = std::chrono::minutes(4);
static_assert(2 * kMinKeyAttestationInterval < kKeyAttestationLifetime);

// From a client to its replica. A link has one unanswered request at most.
struct KeyAttestationRequest {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 9;
  crypto::Digest nonce{};
  FENCELINE_FIELDS(nonce)
};

// From a replica to the memory nodes. It replaces the link's earlier request.
struct RootSignatureRequest {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 12;
  static constexpr size_t kMaxRootCount = 8;
  // Of each NonceTree that the replica has not answered.
  std::vector<crypto::Digest> roots;
  FENCELINE_FIELDS(roots)
};

struct ReplicaKeyStatement {
  struct Replacement {
    ReplicaId replica;
    wire::CertifiedKey key;
    FENCELINE_FIELDS(replica, key)
  };

  // Of all requests that the statement answers.
  std::vector<crypto::Digest> nonces;
  // The latest key of each replica that was ever replaced.
  std::vector<Replacement> replacements;
  FENCELINE_FIELDS(nonces, replacements)
};

// From a memory node to a replica.
struct KeyAttestation {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 10;
  MemoryNodeId signer;
  // A client's cluster file can predate it.
  wire::CertifiedKey signer_key;
  ReplicaKeyStatement statement;
  crypto::Signature signature{};
  FENCELINE_FIELDS(signer, signer_key, statement, signature)
};

// From a replica to a client.
struct KeyAttestationReply {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 11;
  // NonceTree::get_path of the client's nonce.
  std::vector<crypto::Digest> path;
  // Those of exactly a memory majority.
  std::vector<KeyAttestation> attestations;
  FENCELINE_FIELDS(path, attestations)
};

// A Merkle tree, so that one signature on its root is fresh for any number of clients.
class NonceTree {
 public:
  // `nonces` must not be empty.
  explicit NonceTree(const std::vector<crypto::Digest>& nonces);

  [[nodiscard]] const crypto::Digest& get_root() const { return nodes_[1]; }
  // The siblings from nonce `index` up to the root.
  [[nodiscard]] std::vector<crypto::Digest> get_path(size_t index) const;

 private:
  // Node i has the children 2i and 2i + 1. The second half holds the nonces.
  std::vector<crypto::Digest> nodes_;
};

// States the replica keys of `config`.
[[nodiscard]] KeyAttestation sign_key_attestation(const ClusterConfig& config, MemoryNodeId signer,
                                                  const wire::CertifiedKey& signer_key,
                                                  const crypto::PrivateKey& private_key,
                                                  std::vector<crypto::Digest> nonces);

// Returns the latest key version of each replica, or nullopt unless the untrusted `reply` shows
// that a memory majority has signed after `nonce` was chosen.
[[nodiscard]] std::optional<std::vector<uint64_t>> verify_key_attestations(
    const ClusterConfig& config, const crypto::Digest& nonce, const KeyAttestationReply& reply);

}  // namespace fenceline::config
