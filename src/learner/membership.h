// The nodes' keys and addresses: the cluster file, updated by the operator's replacements as memory
// nodes report them, and by its moves. The cluster file may or may not already include either.
// Replacements in former memberships serve only to verify the checkpoints of those.
// Thread: the core thread.
#pragma once

#include <map>
#include <span>

#include "config/replica_moves.h"
#include "learner/certificate.h"
#include "memory/protocol/protocol.h"

namespace fenceline::learner {

class Membership {
 public:
  // `config` must outlive this object.
  explicit Membership(const config::ClusterConfig& config) : config_(config) {}

  // Returns false unless `change` is an authentic replacement of a node of a known membership.
  [[nodiscard]] bool add_change(const config::SignedRegistryChange& change);
  // Returns false unless `key` is authentic and newer than the known key of `node`.
  [[nodiscard]] bool add_key(Principal node, const wire::CertifiedKey& key);
  [[nodiscard]] size_t get_change_count() const { return replacements_.size(); }
  // Returns false if `message` is malformed or has a new move that is not authentic.
  [[nodiscard]] bool add_moves(const config::ReplicaMoves& message);
  [[nodiscard]] config::ReplicaMoves list_moves() const;
  // Rises with each replacement or move that is added.
  [[nodiscard]] size_t get_version() const { return get_change_count() + added_move_count_; }

  // `node` must be a replica or memory node of the cluster.
  [[nodiscard]] const config::NodeConfig& get_node(Principal node) const;
  // Finds the node, subscriber or operator that holds `key` now.
  [[nodiscard]] std::optional<Principal> find_principal(const crypto::PublicKey& key) const;

  // The keys that verify the certificate of `epoch` on a memory node that applied `changes`. They
  // depend only on that node's durable state, so every reader judges its copy alike, for ever.
  [[nodiscard]] ReplicaKeys get_signing_keys(Epoch epoch,
                                             std::span<const memory::NodeChange> changes) const;
  // Whether a witness quorum of the membership that owns the checkpoint's term has signed it, each
  // replica with any key that it has had. A former membership certifies only the part of its
  // history that the current `generation` shares.
  [[nodiscard]] bool verify_checkpoint(const memory::CertifiedCheckpoint& certified,
                                       const config::Generation& generation) const;

 private:
  [[nodiscard]] bool is_in_current_membership(const config::ReplaceNode& replacement) const;
  [[nodiscard]] const crypto::PublicKey& get_initial_key(ReplicaId replica) const;

  const config::ClusterConfig& config_;
  // By registry number.
  std::map<uint64_t, config::ReplaceNode> replacements_;
  // The nodes with a later key or address than the cluster file has.
  std::map<Principal, config::NodeConfig> replaced_nodes_;
  size_t added_move_count_ = 0;
};

}  // namespace fenceline::learner
