// New addresses for replicas, which spread without a commit, because a commit needs the replicas.
// A moved replica finds its move in its cluster file and sends it to each replica that it dials.
// Replicas send the moves that they know to their clients. Nothing else dials a replica.
//
// Invariant: a replica's (key_version, move_count) never falls, so a replayed move has no effect.
// Thread: any; these are values and pure functions.
#pragma once

#include "config/operator_statements.h"

namespace fenceline::config {

struct ReplicaMove {
  static constexpr std::string_view kDomain = "fenceline replica move v1";
  ReplicaId replica;
  NodeConfig node;
  FENCELINE_FIELDS(replica, node, node.move_count)
};

// From a replica to replicas and clients, when a link comes up and when it learns of a move.
struct ReplicaMoves {
  static constexpr wire::MessageType kType = wire::kFirstStatusType + 8;
  // At most one for each replica.
  std::vector<OperatorSigned<ReplicaMove>> moves;
  FENCELINE_FIELDS(moves)

  // Adds the last move of `replica`, if its entry `node` has one.
  void add_move(ReplicaId replica, const NodeConfig& node);
};

// Signs the address that `config` gives `replica` as its next move.
void sign_move(ClusterConfig& config, ReplicaId replica, const crypto::PrivateKey& operator_key);

// The moves of the untrusted `message` that are later than `known_replicas`, or nullopt if one of
// those is not authentic or the message is malformed.
[[nodiscard]] std::optional<std::vector<ReplicaMove>> select_newer_moves(
    const ClusterConfig& config, std::vector<NodeConfig> known_replicas,
    const ReplicaMoves& message);

}  // namespace fenceline::config
