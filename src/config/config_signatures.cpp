#include "config/config_signatures.h"

#include "base/error.h"
#include "config/mirror_key.h"
#include "config/replica_moves.h"
#include "config/standby.h"

namespace fenceline::config {
namespace {

struct FixedSettings {
  static constexpr std::string_view kDomain = "fenceline fixed settings v1";
  uint32_t max_byzantine_replicas = 0;
  uint32_t replica_count = 0;
  uint32_t memory_node_count = 0;
  crypto::PublicKey stream_key{};
  std::vector<crypto::PublicKey> initial_client_keys;
  FENCELINE_FIELDS(max_byzantine_replicas, replica_count, memory_node_count, stream_key,
                   initial_client_keys)
};

// Release 0.1.0 signed the FixedSettings alone.
struct Settings {
  static constexpr std::string_view kDomain = "fenceline settings v2";
  FixedSettings fixed;
  Durability durability = Durability::kDisk;
  FENCELINE_FIELDS(fixed, durability)
};

// Signed instead of the Settings from membership 1 on.
struct SuccessorSettings {
  static constexpr std::string_view kDomain = "fenceline successor settings v1";
  Settings settings;
  std::vector<Membership> former_memberships;
  FENCELINE_FIELDS(settings, former_memberships)
};

struct NodeKey {
  static constexpr std::string_view kDomain = "fenceline node key v1";
  Principal node;
  crypto::PublicKey key{};
  uint64_t version = 0;
  FENCELINE_FIELDS(node, key, version)
};

FixedSettings get_fixed_settings(const ClusterConfig& config) {
  return {config.max_byzantine_replicas, config.get_replica_count(), config.get_memory_node_count(),
          config.stream_key, config.initial_client_keys};
}

bool has_authentic_settings(const ClusterConfig& config) {
  const Settings settings{get_fixed_settings(config), config.durability};
  const auto is_signed = [&]<typename Statement>(const Statement& statement) {
    return OperatorSigned<Statement>{statement, config.signature}.is_authentic(config);
  };
  return config.former_memberships.empty()
             ? is_signed(settings) || is_signed(settings.fixed)
             : is_signed(SuccessorSettings{settings, config.former_memberships});
}

}  // namespace

void sign_node_key(const ClusterId& cluster_id, Principal node, NodeConfig& entry,
                   const crypto::PrivateKey& operator_key) {
  entry.key_signature =
      sign_statement(NodeKey{node, entry.key, entry.key_version}, cluster_id, operator_key)
          .signature;
}

bool is_authentic_key(const ClusterConfig& config, Principal node, const wire::CertifiedKey& key) {
  return OperatorSigned<NodeKey>{{node, key.key, key.version}, key.signature}.is_authentic(config);
}

void sign_config(ClusterConfig& config, const crypto::PrivateKey& operator_key) {
  const Settings settings{get_fixed_settings(config), config.durability};
  const auto sign = [&](const auto& statement) {
    return sign_statement(statement, config.id, operator_key).signature;
  };
  config.signature = config.former_memberships.empty()
                         ? sign(settings)
                         : sign(SuccessorSettings{settings, config.former_memberships});
  for (const Principal node : config.list_nodes()) {
    sign_node_key(config.id, node, config.get_node(node), operator_key);
  }
  if (config.standby) {
    ClusterConfig successor = get_standby_config(config);
    sign_config(successor, operator_key);
    config.standby->signature = successor.signature;
  }
}

Result<> verify_config_signatures(const ClusterConfig& config) {
  if (!has_authentic_settings(config)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "signature does not match, so one of cluster_id, max_byzantine_replicas, "
                      "durability, operator_key, stream_key, initial_clients, former_memberships "
                      "and the node counts "
                      "was edited; copy the operator's cluster.toml. `fenceline admin "
                      "set-durability` changes the durability; the others are fixed for the life "
                      "of the cluster, so create another with `fenceline init`");
  }
  for (const Principal node : config.list_nodes()) {
    if (!is_authentic_key(config, node, config.get_node(node).get_certified_key())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the key_signature of {} does not match, so its key or key_version was "
                        "edited; copy the operator's cluster.toml, and change the key with "
                        "`fenceline admin replace-{} --id {}`",
                        to_string(node), node.role == Role::kReplica ? "replica" : "memory-node",
                        node.index);
    }
    const NodeConfig& entry = config.get_node(node);
    const OperatorSigned<ReplicaMove> move{{{node.index}, entry}, entry.move_signature};
    if (entry.move_count > 0 && !move.is_authentic(config)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the move_signature of {} does not match, so its host or a port was "
                        "edited; copy the operator's cluster.toml, and change the host with "
                        "`fenceline admin move-replica --id {}`",
                        to_string(node), node.index);
    }
  }
  for (const auto& [id, mirror] : config.mirrors) {
    if (!identify_mirror(config, mirror.node.get_certified_key())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the key_signature of mirror-{} does not match, so its key or key_version "
                        "was edited; copy the operator's cluster.toml",
                        id.value);
    }
  }
  if (!config.standby) {
    return {};
  }
  return verify_config_signatures(get_standby_config(config)).map_error([](const Error& error) {
    return Error{error.code, "in the standby site, " + error.message};
  });
}

ReplaceNode make_replacement(const ClusterConfig& config, Principal node,
                             const crypto::PublicKey& new_key,
                             const crypto::PrivateKey& operator_key) {
  ReplaceNode action{node, config.get_node(node), config.get_node(node).key};
  action.replacement.key = new_key;
  ++action.replacement.key_version;
  action.replacement.move_count = 0;
  sign_node_key(config.id, node, action.replacement, operator_key);
  return action;
}

std::optional<NodeConfig> apply_newer_key(const ClusterConfig& config, Principal node,
                                          NodeConfig current, const wire::CertifiedKey& key) {
  if (!is_later_key_version(key.version, current.key_version) ||
      !is_authentic_key(config, node, key)) {
    return std::nullopt;
  }
  current.key = key.key;
  current.key_version = key.version;
  current.key_signature = key.signature;
  current.move_count = 0;
  return current;
}

}  // namespace fenceline::config
