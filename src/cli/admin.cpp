// `fenceline admin`: the commands that need the operator's key.
#include "cli/accept_loss.h"
#include "cli/access_commands.h"
#include "cli/add_mirror.h"
#include "cli/add_standby.h"
#include "cli/client_controls.h"
#include "cli/client_registration.h"
#include "cli/command.h"
#include "cli/finalize_upgrade.h"
#include "cli/operator_client.h"
#include "cli/output.h"
#include "cli/pending_key.h"
#include "cli/promote.h"
#include "cli/promotion_evidence.h"
#include "cli/record_registry.h"
#include "cli/retention.h"
#include "cli/vote_from_disk.h"
#include "cli/vote_without_standby.h"
#include "config/cluster_directory.h"
#include "config/config_signatures.h"
#include "config/replica_moves.h"
#include "monitoring/node_health.h"

namespace fenceline::cli {
namespace {

// Each subcommand sets the members that it has options for.
struct AdminOptions {
  std::filesystem::path directory;
  std::optional<uint32_t> successor;
  uint32_t node_id = 0;
  std::string host;
  std::string durability;
  std::string subscriber_name;
  bool should_skip_wait = false;
  bool is_json = false;
  RegistrationOptions registration;
  LossOptions loss;
  RetentionOptions retention;
  MirrorOptions mirror;
  StandbyOptions standby;
  PromoteOptions promotion;
  memory::VoteFromDisk disk_vote;
  std::vector<std::string> ignored_names;
  memory::VoteWithoutStandby standby_vote;
};

using AdminAction = std::function<Result<>(OperatorClient&, const AdminOptions&)>;

Result<> transfer_leadership(const OperatorClient& client, const AdminOptions& options) {
  return client
      .transfer_leadership(options.successor ? std::optional(ReplicaId{*options.successor})
                                             : std::nullopt)
      .map(
          [](ReplicaId leader) { write_output(fmt::format("replica-{} leads.\n", leader.value)); });
}

std::filesystem::path get_bundle_directory(const std::filesystem::path& directory,
                                           const config::ClusterConfig& config, Principal node) {
  return config::find_server_directory(directory, config.site) / "bundles" /
         config.get_node(node).host;
}

// Saves `config` in `directory` and in the bundle of the host of `node`, whose path it returns.
Result<std::filesystem::path> save_bundle(const std::filesystem::path& directory,
                                          const config::ClusterConfig& config, Principal node,
                                          const crypto::PrivateKey& key) {
  std::filesystem::path bundle_directory = get_bundle_directory(directory, config, node);
  FENCELINE_RETURN_IF_ERROR(config::save_config(directory, config));
  FENCELINE_RETURN_IF_ERROR(config::save_key(bundle_directory, node, key));
  FENCELINE_RETURN_IF_ERROR(config::save_config(bundle_directory, config));
  return bundle_directory;
}

Result<> move_replica(const OperatorClient& client, const AdminOptions& options) {
  const Principal node{Role::kReplica, options.node_id};
  config::ClusterConfig config = client.get_config();
  FENCELINE_RETURN_IF_ERROR(config.validate_node(node));
  const Result<crypto::PrivateKey> key =
      config::load_key(config::find_server_directory(options.directory, config.site), node);
  FENCELINE_RETURN_IF_ERROR(key);
  config.get_node(node).host = options.host;
  FENCELINE_RETURN_IF_ERROR(config::validate_config(config));
  config::sign_move(config, {options.node_id}, client.get_key());
  const auto bundle_directory = save_bundle(options.directory, config, node, *key);
  FENCELINE_RETURN_IF_ERROR(bundle_directory);
  write_output(fmt::format(
      "Start {} from {}. Running replicas and clients then learn its address; copy the new "
      "cluster.toml to them for their next start.\n",
      to_string(node), bundle_directory->string()));
  return {};
}

Result<> set_durability(const OperatorClient& client, const AdminOptions& options) {
  config::ClusterConfig config = client.get_config();
  config.durability =
      options.durability == "disk" ? config::Durability::kDisk : config::Durability::kMemory;
  // A data directory of release 0.2.0 states how it was written only once this release has run it.
  const uint32_t majority = config.get_quorums().memory_majority;
  const auto has_majority = [&](const ClusterStatus& status) {
    return status.list_reachable_nodes(Role::kMemoryNode).size() >= majority;
  };
  // Nodes that still run with the new value refuse a connection with the current one.
  if (config.durability == config::Durability::kDisk &&
      client.get_config().durability == config::Durability::kMemory &&
      !has_majority(client.get_status()) &&
      !has_majority(StatusReader(config, client.get_key()).read_status())) {
    return make_error(ErrorCode::kUnavailable,
                      "start at least {} memory nodes with the current cluster.toml first, so that "
                      "their disks record that they may lack unsynced orders",
                      majority);
  }
  config::sign_config(config, client.get_key());
  FENCELINE_RETURN_IF_ERROR(config::save_config(options.directory, config));
  write_output("Stop all nodes, copy the new cluster.toml to their hosts, and start them.\n");
  return {};
}

// With a new key, a memory node's disk counts as old, so it rejoins from a majority of its peers.
// Its former process serves no history afterwards.
Result<> require_voting_peers(const OperatorClient& client, Principal node) {
  const Result<learner::Membership> membership = client.read_membership();
  FENCELINE_RETURN_IF_ERROR(membership);
  uint32_t voting_count = 0;
  bool has_healthy_peer = false;
  std::string other_peers;
  for (const NodeStatus& peer : client.get_status().nodes) {
    if (peer.node.role != Role::kMemoryNode || peer.node == node) {
      continue;
    }
    // An outdated cluster.toml reaches processes whose keys are locked out.
    const bool is_replaced =
        membership->get_node(peer.node).key != client.get_config().get_node(peer.node).key;
    const std::string_view state =
        is_replaced ? "replaced, which this cluster.toml does not show" : peer.get_state();
    has_healthy_peer |= state == "healthy";
    if (state == "healthy" || state == "mirroring") {
      ++voting_count;
    } else {
      other_peers += fmt::format("\n  {}: {}", to_string(peer.node), state);
    }
  }
  const uint32_t majority = client.get_config().get_quorums().memory_majority;
  if (voting_count < majority) {
    return make_error(ErrorCode::kUnavailable,
                      "the command was not sent, because {} needs {} voting peers to rejoin with a "
                      "new key; start these with their current keys, and wait until they vote:{}",
                      to_string(node), majority, other_peers);
  }
  if (!has_healthy_peer) {
    return make_error(ErrorCode::kUnavailable,
                      "the command was not sent, because no other memory node holds the whole "
                      "history, so it could lock out the only copy; wait until a peer of {} is "
                      "healthy, or run `fenceline admin accept-loss` if that copy is lost",
                      to_string(node));
  }
  return {};
}

// Applies the replacement to the log, to a memory majority and to `config`. An empty `host` keeps
// the node's host.
Result<> apply_replacement(const OperatorClient& client, Principal node,
                           const crypto::PublicKey& key, const std::string& host,
                           config::ClusterConfig& config) {
  if (node.role == Role::kMemoryNode) {
    FENCELINE_RETURN_IF_ERROR(require_voting_peers(client, node));
  }
  config::ReplaceNode action = config::make_replacement(config, node, key, client.get_key());
  if (!host.empty()) {
    action.replacement.host = host;
  }
  config.get_node(node) = action.replacement;
  FENCELINE_RETURN_IF_ERROR(config::validate_config(config));
  const Result<config::SignedRegistryChange> change =
      client.change_registry(action, client.get_status().registry_number);
  FENCELINE_RETURN_IF_ERROR(change);
  return client.command_memory_majority({*change});
}

template <Role NodeRole>
Result<> replace_node(const OperatorClient& client, const AdminOptions& options) {
  const Principal node{NodeRole, options.node_id};
  FENCELINE_RETURN_IF_ERROR(client.get_config().validate_node(node));
  const PendingKey pending_key(
      config::find_server_directory(options.directory, client.get_config().site), node);
  FENCELINE_RETURN_IF_ERROR(pending_key.discard_if_saved_in(
      get_bundle_directory(options.directory, client.get_config(), node)));
  const Result<crypto::PrivateKey> key = pending_key.load_or_generate();
  FENCELINE_RETURN_IF_ERROR(key);
  config::ClusterConfig config = client.get_config();
  // An interrupted command may have written cluster.toml already.
  if (const config::NodeConfig& current = config.get_node(node);
      current.key != key->get_public_key() ||
      (!options.host.empty() && current.host != options.host)) {
    FENCELINE_RETURN_IF_ERROR(
        apply_replacement(client, node, key->get_public_key(), options.host, config));
  }
  const auto bundle_directory = save_bundle(options.directory, config, node, *key);
  FENCELINE_RETURN_IF_ERROR(bundle_directory);
  FENCELINE_RETURN_IF_ERROR(pending_key.install_key(*key));
  write_output(fmt::format(
      "The old key of {} is locked out. Start the node from {}, and copy the new cluster.toml to "
      "the other hosts and to the clients.\n",
      to_string(node), bundle_directory->string()));
  return {};
}

Result<> limit_history(OperatorClient& client, const AdminOptions& options) {
  return set_retention(client, options.retention);
}

// Names the disk faults that keep a majority of the memory nodes from storing anything.
Error add_disk_faults(const OperatorClient& client, Error error) {
  uint32_t writable_count = 0;
  std::string faults;
  for (const NodeStatus& node : client.get_status().nodes) {
    if (node.node.role != Role::kMemoryNode || !node.metrics) {
      continue;
    }
    if (monitoring::assess_node_health(Role::kMemoryNode, *node.metrics).has_disk_fault) {
      faults += fmt::format("\n  {}: {}", to_string(node.node), node.get_state());
    } else {
      ++writable_count;
    }
  }
  if (!faults.empty() && writable_count < client.get_config().get_quorums().memory_majority &&
      (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout)) {
    error.message += "\nNo memory majority can write; repair these disks, or free space:" + faults;
  }
  return error;
}

// It takes the name, the description and the action of a subcommand.
using ActionAdder = std::function<CLI::App&(const char*, const char*, const AdminAction&)>;

void add_client_and_subscriber_actions(const ActionAdder& add_action, AdminOptions& options) {
  CLI::App& registration =
      add_action("add-client", "Register a client key",
                 [](const OperatorClient& client, const AdminOptions& parsed) {
                   return add_client(client, parsed.directory, parsed.registration);
                 });
  add_client_option(registration, options.registration.client_id);
  registration.add_option(
      "--public-key", options.registration.public_key,
      "The output of the member's `fenceline keygen`; without it, a key is created here");
  registration.add_flag("--replace-key", options.registration.should_replace_key,
                        "Give an existing or revoked client a new key");
  add_client_option(add_action("revoke-client", "Lock a client out",
                               [](const OperatorClient& client, const AdminOptions& parsed) {
                                 return revoke_client(client, {parsed.registration.client_id});
                               }),
                    options.registration.client_id);
  for (CLI::App* parser :
       {&add_action("add-subscriber", "Create a named key that reads the stream",
                    [](const OperatorClient&client, const AdminOptions&parsed) {
                      return add_subscriber(client, parsed.subscriber_name);
                    }),
        &add_action("revoke-subscriber", "Disconnect a subscriber, and lock its key out",
                    [](const OperatorClient&client, const AdminOptions&parsed) {
                      return revoke_subscriber(client, parsed.subscriber_name);
                    })}) {
    parser->add_option("--name", options.subscriber_name, "Subscriber name")->required();
  }
  add_action("list-subscribers", "Show the subscribers and their connections",
             [](const OperatorClient& client, const AdminOptions& parsed) {
               return list_subscribers(client, parsed.is_json);
             })
      .add_flag("--json", options.is_json, "Print one JSON object");
  add_action("rotate-stream-key",
             "Encrypt new orders for the named subscribers only; revokes keys/subscriber.key",
             [](OperatorClient& client, const AdminOptions& parsed) {
               return rotate_stream_key(client, !parsed.should_skip_wait);
             })
      .add_flag("--no-wait", options.should_skip_wait,
                "Return before clients that are cut off have stopped using the old key");
}

void add_mirror_and_site_actions(const ActionAdder& add_action, AdminOptions& options) {
  add_mirror_options(
      add_action("add-mirror", "Add a mirror, or change its settings; needs no running node",
                 [](const OperatorClient& client, const AdminOptions& parsed) {
                   return add_mirror(client, parsed.mirror);
                 }),
      options.mirror);
  add_mirror_id_option(
      add_action("remove-mirror", "Remove a mirror, and lock its key out if the cluster runs",
                 [](const OperatorClient& client, const AdminOptions& parsed) {
                   return remove_mirror(client, {parsed.mirror.id});
                 }),
      options.mirror.id);

  add_mirror_id_option(add_action("revoke-mirror", "Lock a mirror's key out, and remove the mirror",
                                  [](const OperatorClient& client, const AdminOptions& parsed) {
                                    return revoke_mirror(client, {parsed.mirror.id});
                                  }),
                       options.mirror.id);

  add_mirror_id_option(add_action("release-archive-hold",
                                  "Let retention remove history that a mirror's archive lacks",
                                  [](const OperatorClient& client, const AdminOptions& parsed) {
                                    return release_archive_hold(client, {parsed.mirror.id});
                                  }),
                       options.mirror.id);

  add_standby_options(add_action("add-standby", "Create a standby site; needs no running node",
                                 [](const OperatorClient& client, const AdminOptions& parsed) {
                                   return add_standby(client, parsed.standby);
                                 }),
                      options.standby);
  add_standby_removal_options(
      add_action("remove-standby", "Remove the standby site from cluster.toml",
                 [](const OperatorClient& client, const AdminOptions& parsed) {
                   return remove_standby(client, parsed.standby);
                 }),
      options.standby);
  add_promote_options(add_action("promote", "Make the standby the active site",
                                 [](OperatorClient& client, const AdminOptions& parsed) {
                                   return promote_site(client, parsed.promotion);
                                 }),
                      options.promotion);
}

}  // namespace

void add_admin_command(CLI::App& app) {
  CLI::App& admin =
      *app.add_subcommand("admin", "Change a running cluster, with the operator's key");
  admin.require_subcommand(1)->fallthrough();
  const auto options = std::make_shared<AdminOptions>();
  add_cluster_option(admin, options->directory);
  const auto add_action = [&](const char* name, const char* description,
                              const AdminAction& action) -> CLI::App& {
    CLI::App& parser = *admin.add_subcommand(name, description);
    // These judge a promotion themselves.
    const bool can_follow_promotion =
        std::set<std::string_view>{"promote", "remove-standby", "vote-without-standby",
                                   "accept-loss"}
            .contains(name);
    set_action(parser, [options, action, can_follow_promotion] {
      return OperatorClient::open(options->directory).and_then([&](OperatorClient client) {
        return (can_follow_promotion ? Result<>() : require_active_site(client))
            .and_then([&] { return action(client, *options); })
            .map_error(std::bind_front(add_disk_faults, std::cref(client)));
      });
    });
    return parser;
  };

  add_integer_option(add_action("transfer-leadership", "Start a new term", transfer_leadership),
                     "--to", options->successor, 0, kMaxNodeCount - 1,
                     "Replica to lead; by default the next running one");

  add_client_and_subscriber_actions(add_action, *options);
  add_client_control_commands(admin, options->directory);
  add_action("record-registry", "Add the keys and revocations in effect to the operator's log",
             [](const OperatorClient& client, const AdminOptions& parsed) {
               return record_registry(client, parsed.directory);
             });

  for (CLI::App* parser :
       {&add_action("replace-replica", "Give a replica a new key and host",
                    replace_node<Role::kReplica>),
        &add_action("replace-memory-node", "Give a memory node a new key and host",
                    replace_node<Role::kMemoryNode>)}) {
    add_integer_option(*parser, "--id", options->node_id, 0, kMaxNodeCount - 1, "Node identifier")
        ->required();
    parser->add_option("--host", options->host, "New host; without it, only the key changes");
  }
  CLI::App& move =
      add_action("move-replica", "Give a replica a new host; needs no running node", move_replica);
  add_integer_option(move, "--id", options->node_id, 0, kMaxNodeCount - 1, "Replica identifier")
      ->required();
  move.add_option("--host", options->host, "New host")->required();

  add_mirror_and_site_actions(add_action, *options);

  add_action("set-durability", "Sign another durability into cluster.toml", set_durability)
      .add_option("durability", options->durability,
                  "Whether an acknowledgment waits for the disks")
      ->check(CLI::IsMember({"disk", "memory"}))
      ->required();

  add_retention_options(
      add_action("set-retention", "Limit the history; an omitted limit is lifted", limit_history),
      options->retention);

  add_action("finalize-upgrade",
             "Activate this release's format; no process can go back afterwards",
             [](const OperatorClient& client, const AdminOptions& parsed) {
               return finalize_upgrade(client, parsed.ignored_names);
             })
      .add_option("--ignore", options->ignored_names, "Processes that may be too old or down")
      ->type_name("NAME");

  add_action("vote-from-disk",
             "State that no restarted memory node's disk was rolled back, so that a majority votes",
             [](OperatorClient& client, const AdminOptions& parsed) {
               return vote_from_disk(client, parsed.disk_vote);
             })
      .add_flag("--former-store-erased", options->disk_vote.is_former_store_erased,
                "Also state that the original of each copied or moved data directory is erased");
  add_action("vote-without-standby",
             "State that the standby site was not promoted, so that a restarted site votes",
             [](const OperatorClient& client, const AdminOptions& parsed) {
               return vote_without_standby(client, parsed.standby_vote);
             })
      .add_flag("--forget-standby", options->standby_vote.should_forget_standby,
                "Also state that the standby no longer exists");
  add_loss_options(
      add_action("accept-loss", "Continue from the longest surviving history, in a new generation",
                 [](const OperatorClient& client, const AdminOptions& parsed) {
                   return accept_loss(client, parsed.directory, parsed.loss);
                 }),
      options->loss);
}

}  // namespace fenceline::cli
