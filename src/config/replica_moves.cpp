#include "config/replica_moves.h"

namespace fenceline::config {

void ReplicaMoves::add_move(ReplicaId replica, const NodeConfig& node) {
  if (node.move_count > 0) {
    moves.push_back({{replica, node}, node.move_signature});
  }
}

void sign_move(ClusterConfig& config, ReplicaId replica, const crypto::PrivateKey& operator_key) {
  NodeConfig& node = config.replicas.at(replica.value);
  ++node.move_count;
  node.move_signature =
      sign_statement(ReplicaMove{replica, node}, config.id, operator_key).signature;
}

std::optional<std::vector<ReplicaMove>> select_newer_moves(const ClusterConfig& config,
                                                           std::vector<NodeConfig> known_replicas,
                                                           const ReplicaMoves& message) {
  std::vector<ReplicaMove> newer_moves;
  for (const OperatorSigned<ReplicaMove>& move : message.moves) {
    const auto& [replica, node] = move.statement;
    if (replica.value >= known_replicas.size()) {
      return std::nullopt;
    }
    NodeConfig& known = known_replicas[replica.value];
    if (std::pair(node.key_version, node.move_count) <=
            std::pair(known.key_version, known.move_count) ||
        get_key_membership(node.key_version) != get_key_membership(known.key_version)) {
      continue;
    }
    if (!move.is_authentic(config)) {
      return std::nullopt;
    }
    known = node;
    known.move_signature = move.signature;
    newer_moves.push_back({replica, known});
  }
  return newer_moves;
}

}  // namespace fenceline::config
