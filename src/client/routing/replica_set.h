// What a client knows of the replicas: their latest addresses and keys, and so whose MACs it
// believes.
//
// Invariant: only the operator's signature changes a replica's key. Thread: the core's.
#pragma once

#include <bit>
#include <vector>

#include "client/client_context.h"
#include "crypto/mac.h"
#include "session/client_protocol.h"

namespace fenceline::client {

class ReplicaSet {
 public:
  explicit ReplicaSet(ClientContext& context);

  // These three return the replicas that have changed.
  session::ReplicaMask apply_replacements(const session::NodeReplacements& replacements);
  session::ReplicaMask apply_moves(const config::ReplicaMoves& message);
  session::ReplicaMask apply_presented_key(Principal peer, const wire::CertifiedKey& key);
  // The operator has installed `key_version` of `replica`, whose address may be unknown.
  void exclude_keys_below(ReplicaId replica, uint64_t key_version);

  [[nodiscard]] const config::NodeConfig& get_node(ReplicaId id) const { return nodes_[id.value]; }
  [[nodiscard]] uint32_t get_quorum_size() const { return quorum_size_; }
  // Whether `replicas` is a witness quorum, and so includes a correct replica.
  [[nodiscard]] bool is_quorum(session::ReplicaMask replicas) const {
    return static_cast<uint32_t>(std::popcount(replicas)) >= quorum_size_;
  }
  // False if `replica` does not exist, or the client knows that the operator has replaced `key`.
  [[nodiscard]] bool is_current_key(ReplicaId replica, const wire::CertifiedKey& key) const;
  [[nodiscard]] crypto::Mac compute_mac(ReplicaId replica, ByteView message) const;
  // Returns those of `replicas` whose element of `macs` is valid for `message`.
  [[nodiscard]] session::ReplicaMask verify_macs(ByteView message, session::ReplicaMask replicas,
                                                 ByteView macs) const;

  [[gnu::always_inline]] void prefetch_state() const { prefetch_members(quorum_size_, mac_keys_); }

 private:
  // Returns nullptr for a node whose replacements are of no use to the process.
  [[nodiscard]] const config::NodeConfig* find_known_node(Principal node) const;
  // Passes `entry` on to later clients and subscribers.
  void publish_node(Principal node, const config::NodeConfig& entry) const;
  void set_node(ReplicaId id, const config::NodeConfig& node);

  ClientContext& context_;
  uint32_t quorum_size_;
  // Their keys in `nodes_` are known to be replaced.
  session::ReplicaMask replaced_replicas_ = 0;
  std::array<std::optional<crypto::MacKey>, kMaxNodeCount> mac_keys_;
  std::vector<config::NodeConfig> nodes_;
  std::array<uint64_t, kMaxNodeCount> min_key_versions_{};
};

}  // namespace fenceline::client
