#include "cli/finalize_upgrade.h"

#include "base/error.h"
#include "base/version.h"
#include "cli/output.h"
#include "cli/process_releases.h"
#include "history/operator_log.h"

namespace fenceline::cli {
namespace {

// The reason for which each process keeps the format from being activated, by name.
using Obstacles = std::map<std::string, std::string>;

void add_release(Obstacles& obstacles, const std::string& name, const ProcessRelease& release) {
  if (release.newest_format < wire::kCurrentFormat) {
    obstacles[name] =
        fmt::format("release {} reads up to format {}", release.version, release.newest_format);
  }
}

void add_nodes(Obstacles& obstacles, const std::string& prefix,
               const std::vector<NodeStatus>& nodes) {
  for (const NodeStatus& node : nodes) {
    const std::string name = prefix + to_string(node.node);
    if (node.metrics) {
      add_release(obstacles, name, get_node_release(node));
    } else {
      obstacles[name] = "no answer: " + node.metrics.error().message;
    }
  }
}

Obstacles find_obstacles(const OperatorClient& client) {
  const config::ClusterConfig& config = client.get_config();
  const ClusterStatus& status = client.get_status();
  Obstacles obstacles;
  add_nodes(obstacles, "", status.nodes);
  add_nodes(obstacles, "", status.mirrors);
  if (config.standby) {
    add_nodes(obstacles, config.standby->site + "/", status.standby_nodes);
  }
  const ConnectedReaders readers = query_readers(config, client.get_key(), status);
  for (const auto& [node, error] : readers.failed_nodes) {
    obstacles.emplace(to_string(node), "no answer: " + error.message);
  }
  for (const ProcessRelease& reader : readers.releases) {
    add_release(obstacles, reader.name, reader);
  }
  return obstacles;
}

// A name also matches without its last part: a reader's process identifier, or a standby's node.
bool is_ignored(const std::string& name, const std::vector<std::string>& ignored_names) {
  return std::ranges::any_of(ignored_names, [&](const std::string& ignored) {
    return ignored == name || ignored == name.substr(0, name.rfind('/'));
  });
}

size_t count_replicas_with_format(const ClusterStatus& status, uint64_t format) {
  return std::ranges::count_if(status.nodes, [&](const NodeStatus& node) {
    return node.node.role == Role::kReplica && node.metrics &&
           get_node_release(node).newest_format >= format;
  });
}

Result<> require_upgraded_processes(const OperatorClient& client,
                                    const std::vector<std::string>& ignored_names) {
  std::string lines;
  for (const auto& [name, reason] : find_obstacles(client)) {
    if (!is_ignored(name, ignored_names)) {
      lines += fmt::format("\n  {}: {}", name, reason);
    }
  }
  if (!lines.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "format {} was not activated; run release {} for each of these, or name it "
                      "with --ignore:{}",
                      wire::kCurrentFormat, get_version(), lines);
  }
  const size_t replica_count =
      count_replicas_with_format(client.get_status(), wire::kCurrentFormat);
  if (const uint32_t witness = client.get_config().get_quorums().witness; replica_count < witness) {
    return make_error(ErrorCode::kUnavailable,
                      "format {} was not activated, because trading would stop: {} replicas read "
                      "it, and {} are needed; upgrade more replicas",
                      wire::kCurrentFormat, replica_count, witness);
  }
  return {};
}

// `accept-loss` repeats the changes in the operator's log, of which later ones can need the format.
Result<bool> is_activation_recorded(const OperatorClient& client) {
  const Result<history::OperatorLog> log =
      history::load_operator_log(client.get_directory(), client.get_config());
  FENCELINE_RETURN_IF_ERROR(log);
  return std::ranges::any_of(log->changes, [](const auto& entry) {
    const auto* action = std::get_if<config::ActivateFormat>(&entry.second.statement.action);
    return action != nullptr && action->format == wire::kCurrentFormat;
  });
}

}  // namespace

Result<> finalize_upgrade(const OperatorClient& client,
                          const std::vector<std::string>& ignored_names) {
  const ClusterStatus& status = client.get_status();
  if (count_replicas_with_format(status, wire::kCurrentFormat + 1) >=
      client.get_config().get_quorums().witness) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the replicas run a later release than {}; run this command with their release",
        get_version());
  }
  if (status.log_format == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "the command was not sent, because too few replicas report the active "
                      "format; see `fenceline status`");
  }
  if (status.log_format < wire::kCurrentFormat) {
    FENCELINE_RETURN_IF_ERROR(require_upgraded_processes(client, ignored_names));
  }
  if (wire::kCurrentFormat > wire::kBaseFormat) {
    const config::ActivateFormat activation{wire::kCurrentFormat};
    const Result<bool> is_recorded = is_activation_recorded(client);
    FENCELINE_RETURN_IF_ERROR(is_recorded);
    if (status.log_format < activation.format || !*is_recorded) {
      FENCELINE_RETURN_IF_ERROR(client.change_registry(activation, status.registry_number));
    }
    FENCELINE_RETURN_IF_ERROR(client.command_memory_majority({activation}));
  }
  write_output(fmt::format("Format {} is active.\n", wire::kCurrentFormat));
  return {};
}

}  // namespace fenceline::cli
