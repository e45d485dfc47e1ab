// `fenceline status`: the cluster's state as a table or as JSON.
#include <unistd.h>

#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/cluster_status.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/process_releases.h"
#include "config/latest_generation.h"
#include "config/standby.h"
#include "monitoring/node_health.h"
#include "wire/key_refusal.h"

namespace fenceline::cli {
namespace {

using Json = nlohmann::ordered_json;

struct RecoveryText {
  std::string_view command;
  std::string_view reason;
};

// Indexed by DiskRecovery.
constexpr auto kRecoveryTexts = std::to_array<RecoveryText>({
    {},
    {"fenceline admin vote-from-disk",
     "Too few memory nodes have returned to make up for a disk that was rolled back. Start another "
     "memory node or, if no data directory was restored from a snapshot or an older copy, run"},
    {"fenceline admin accept-loss",
     "No majority of the memory nodes has an intact disk. Mount any missing data volume and "
     "restart its node or, "
     "if those disks are lost, follow \"Three or more disks are lost\" in "
     "docs/runbooks/recovery.md, which gives up any order that no copy holds, with"},
});

constexpr std::string_view kStandbyVoteCommand = "fenceline admin vote-without-standby";

// Both are indexed by SiteFenceState.
constexpr std::array<const char*, 4> kSiteFenceNames{"none", "awaiting_standby", "fenced",
                                                     "replaced"};
constexpr std::array<std::string_view, 4> kSiteFenceTexts{
    "",
    "The site has restarted, and waits for the standby to confirm that it was not promoted. Start "
    "the standby's mirrors or, if you know that it was not, run `fenceline admin "
    "vote-without-standby`\n",
    "A promotion of the standby has begun, so this site does not vote. Repeat `fenceline admin "
    "promote` if it has not finished\n",
    "This site is sealed for good, because the standby takes over. Use the cluster.toml of the "
    "promoted site, or repeat `fenceline admin promote` if it has not finished\n"};

struct StatusOptions {
  std::filesystem::path directory;
  bool is_json = false;
  bool should_watch = false;
};

struct StatusReport {
  ClusterStatus status;
  // A later generation than that of the nodes, if the cluster directory has recorded one.
  std::optional<uint64_t> replacing_generation;
  // Empty without the operator's key.
  std::optional<std::vector<ProcessRelease>> readers;
};

StatusReport read_report(const StatusReader& reader, const std::filesystem::path& directory) {
  const uint64_t latest =
      config::LatestGeneration({directory}, reader.get_config().id).load_number();
  StatusReport report{reader.read_status()};
  if (report.status.generation.value_or(latest) < latest) {
    report.replacing_generation = latest;
  }
  if (reader.get_key().get_public_key() == reader.get_config().operator_key) {
    report.readers = query_readers(reader.get_config(), reader.get_key(), report.status).releases;
  }
  return report;
}

std::string_view get_path_name(Epoch epoch) { return epoch.is_fast() ? "fast" : "backup"; }

double get_lag_seconds(const Metrics& metrics, std::string_view name = "lag_microseconds") {
  return metrics.get_value(name) / 1e6;
}

Json convert_node_to_json(const config::ClusterConfig& config, const NodeStatus& node) {
  Json json = {{"id", node.node.index},
               {"address", to_string(config.get_node(node.node).get_address())},
               {"state", node.get_state()}};
  if (const std::string& zone = config.get_node(node.node).zone; !zone.empty()) {
    json["zone"] = zone;
  }
  if (node.node.role == Role::kMirror && !config.mirrors.at({node.node.index}).site.empty()) {
    json["site"] = config.mirrors.at({node.node.index}).site;
  }
  if (!node.metrics) {
    json["error"] = node.metrics.error().message;
    return json;
  }
  if (node.node.role == Role::kMirror) {
    json["lag_seconds"] = get_lag_seconds(*node.metrics);
    json["first_slot"] = node.metrics->get_value("retention_slot") + 1;
    if (node.metrics->contains("archive_failing")) {
      json["archive"] = {
          {"lag_seconds", get_lag_seconds(*node.metrics, "archive_lag_microseconds")},
          {"watermark_slot", node.metrics->get_value("archive_watermark_slot")},
          {"failing", node.metrics->get_value("archive_failing") != 0},
          {"gaps", node.metrics->get_value("archive_gaps_total")}};
    }
  } else {
    json["committing"] = node.is_committing();
  }
  json["version"] = get_node_release(node).version;
  if (node.node.role == Role::kMemoryNode) {
    json["store_lost"] = node.has_lost_store();
  }
  if (node.node.role != Role::kReplica) {
    json["disk_space_low"] =
        monitoring::assess_node_health(node.node.role, *node.metrics).is_disk_space_low;
  }
  for (const char* name :
       {"term", "round", "last_slot", "lag_batches", "trim_slot", "disk_bytes",
        "disk_available_bytes", "disk_capacity_bytes", "mirror_remaining_bytes",
        "fenced_writes_total", "consumers", "unarchived_bytes", "newest_format", "store_format"}) {
    if (node.metrics->contains(name)) {
      json[name] = node.metrics->get_value(name);
    }
  }
  return json;
}

void add_nodes_to_json(const config::ClusterConfig& config, const std::vector<NodeStatus>& nodes,
                       Json& json) {
  for (const NodeStatus& node : nodes) {
    json[node.node.role == Role::kReplica ? "replicas" : "memory_nodes"].push_back(
        convert_node_to_json(config, node));
  }
}

Json convert_standby_to_json(const config::ClusterConfig& config, const ClusterStatus& status) {
  if (!status.standby) {
    return {};
  }
  const StandbyStatus& standby = *status.standby;
  Json json = {{"site", standby.site},
               {"lag_seconds",
                standby.lag ? Json(std::chrono::duration<double>(*standby.lag).count()) : Json()},
               {"current", standby.is_current},
               {"ready", standby.is_ready},
               {"promoted", standby.is_promoted}};
  add_nodes_to_json(config::get_standby_config(config), status.standby_nodes, json);
  return json;
}

const RecoveryText& get_recovery_text(const ClusterStatus& status) {
  return kRecoveryTexts.at(static_cast<size_t>(status.disk_recovery));
}

Json convert_required_command_to_json(const ClusterStatus& status) {
  if (status.site_fence == SiteFenceState::kAwaitingStandby) {
    return kStandbyVoteCommand;
  }
  return status.disk_recovery == DiskRecovery::kNone ? Json()
                                                     : Json(get_recovery_text(status).command);
}

std::string format_json(const config::ClusterConfig& config, const StatusReport& report) {
  const auto& [status, replacing_generation, readers] = report;
  const std::optional<Epoch>& epoch = status.epoch;
  Json json = {
      {"leader", epoch ? Json(config.get_leader(epoch->term).value) : Json()},
      {"term", epoch ? Json(epoch->term) : Json()},
      {"round", epoch ? Json(epoch->round) : Json()},
      {"path", epoch ? Json(get_path_name(*epoch)) : Json()},
      {"format", status.log_format != 0 ? Json(status.log_format) : Json()},
      {"generation", status.generation ? Json(*status.generation) : Json()},
      {"replaced_by_generation", replacing_generation ? Json(*replacing_generation) : Json()},
      {"stream_key_number", status.stream_key_number},
      {"first_slot", status.first_slot},
      {"last_slot", status.last_slot},
      {"retention",
       {{"max_bytes", status.retention.max_bytes},
        {"max_age_seconds", std::chrono::duration<double>(status.retention.max_age).count()},
        {"min_age_seconds", std::chrono::duration<double>(status.retention.min_age).count()}}},
      {"committing", status.is_committing},
      {"halted", status.is_halted},
      {"suspended_clients", status.suspended_client_count},
      {"required_command", convert_required_command_to_json(status)},
      {"site_fence", kSiteFenceNames.at(static_cast<size_t>(status.site_fence))},
      {"tolerable_failures",
       {{"replicas", status.tolerable_replica_failures},
        {"memory_nodes", status.tolerable_memory_node_failures}}}};
  add_nodes_to_json(config, status.nodes, json);
  json["site"] = config.site.empty() ? Json() : Json(config.site);
  json["standby"] = convert_standby_to_json(config, status);
  json["mirrors"] = Json::array();
  for (const NodeStatus& mirror : status.mirrors) {
    json["mirrors"].push_back(convert_node_to_json(config, mirror));
  }
  json["readers"] = readers ? Json::array() : Json();
  for (const ProcessRelease& reader : readers.value_or(std::vector<ProcessRelease>())) {
    json["readers"].push_back({{"name", reader.name},
                               {"version", reader.version},
                               {"newest_format", reader.newest_format}});
  }
  json["survives_zone_loss"] =
      status.critical_zones ? Json(status.critical_zones->empty()) : Json();
  json["critical_zones"] = status.critical_zones ? Json(*status.critical_zones) : Json();
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string describe_node(const NodeStatus& node, uint64_t cluster_last_slot) {
  if (!node.metrics) {
    return node.metrics.error().message;
  }
  if (node.get_state() == "replaced") {
    return node.node.role == Role::kReplica
               ? "finish `admin replace-replica` and start its successor"
               : "use the cluster.toml that `admin replace-memory-node` wrote, and start its "
                 "successor";
  }
  if (node.get_state() == "unmigrated") {
    return "data directory unchanged; stop all nodes of the earlier release and start this one, or "
           "start the earlier release here";
  }
  const Metrics& metrics = *node.metrics;
  if (node.node.role == Role::kReplica) {
    const uint64_t last_slot = metrics.get_value("last_slot");
    return node.get_state() == "catching_up" && last_slot < cluster_last_slot
               ? fmt::format("slot {} of {} ({}%)", last_slot, cluster_last_slot,
                             100 * last_slot / cluster_last_slot)
               : fmt::format("slot {}", last_slot);
  }
  const uint64_t disk_bytes = metrics.get_value("disk_bytes");
  std::string text =
      fmt::format("{} MiB on disk, {} MiB free, checkpoint at slot {}", disk_bytes / kMiB,
                  metrics.get_value("disk_available_bytes") / kMiB, metrics.get_value("trim_slot"));
  if (node.node.role == Role::kMirror) {
    text =
        fmt::format("lag {:.3f} s, {} consumers, from slot {}, {}", get_lag_seconds(metrics),
                    metrics.get_value("consumers"), metrics.get_value("retention_slot") + 1, text);
  }
  if (metrics.contains("archive_failing")) {
    text += fmt::format(", archive lag {:.1f} s{}{}",
                        get_lag_seconds(metrics, "archive_lag_microseconds"),
                        metrics.get_value("archive_failing") != 0 ? ", ARCHIVE FAILING" : "",
                        metrics.get_value("archive_gaps_total") != 0 ? ", ARCHIVE HAS A GAP" : "");
  }
  if (metrics.contains("unarchived_bytes")) {
    text +=
        fmt::format(", {} MiB held for the archive", metrics.get_value("unarchived_bytes") / kMiB);
  }
  if (const uint64_t remaining_bytes = metrics.get_value("mirror_remaining_bytes")) {
    text += fmt::format(", {} MiB to copy ({}% done)", remaining_bytes / kMiB,
                        100 * disk_bytes / (disk_bytes + remaining_bytes));
  }
  if (node.has_lost_store()) {
    text += ", DISK EMPTY, OLD OR DAMAGED";
  }
  if (monitoring::assess_node_health(node.node.role, metrics).is_disk_space_low) {
    text += ", DISK SPACE LOW";
  }
  return text;
}

// Such as "no link to replica-1 or memory-0, ". It omits the peers that do not answer.
std::string describe_missing_links(const NodeStatus& node, const std::vector<NodeStatus>& servers) {
  std::vector<std::string> names;
  for (const NodeStatus& peer : servers) {
    if (node.node.role == Role::kReplica && peer.node.role != Role::kMirror && peer.metrics &&
        peer.node != node.node &&
        node.metrics->get_value("node_link_up", to_string(peer.node)) == 0) {
      names.push_back(to_string(peer.node));
    }
  }
  return names.empty() ? "" : fmt::format("no link to {}, ", fmt::join(names, " or "));
}

std::string format_servers(const config::ClusterConfig& config,
                           const std::vector<NodeStatus>& servers, uint64_t last_slot,
                           bool is_standby) {
  std::string text;
  for (const NodeStatus& node : servers) {
    const bool is_stalled =
        !is_standby && node.metrics && node.node.role != Role::kMirror && !node.is_committing();
    text +=
        fmt::format("{:<10} {:<21} {:<12} {}{}{}\n", to_string(node.node),
                    to_string(config.get_node(node.node).get_address()), node.get_state(),
                    is_stalled ? "NOT COMMITTING, " + describe_missing_links(node, servers) : "",
                    describe_node(node, last_slot),
                    node.metrics ? ", version " + get_node_release(node).version : "");
  }
  return text;
}

std::string describe_standby(const StandbyStatus& standby) {
  if (standby.is_promoted) {
    return fmt::format(
        "Site {0} is PROMOTED. Use its cluster.toml, or run `fenceline admin promote --site {0}` "
        "again\n",
        standby.site);
  }
  const std::string late_start =
      standby.late_first_slot
          ? fmt::format(
                "Its mirrors lack the retained slots before {}, so an unplanned promotion would "
                "lose them. Lift the limit of the mirrors or their upstream, and start them with "
                "empty data directories\n",
                *standby.late_first_slot)
          : "";
  return fmt::format(
      "Standby site {}, {}, {}, {}\n{}{}", standby.site, standby.is_ready ? "ready" : "NOT READY",
      standby.is_current ? "current" : "BEHIND",
      standby.lag ? fmt::format("lag {:.3f} s", std::chrono::duration<double>(*standby.lag).count())
                  : "no mirror answers",
      standby.is_unknown_to_nodes
          ? "The memory nodes have not stored the standby's mirrors, so a promotion would not "
            "fence this site. Run those mirrors with the current cluster.toml; if they do, repeat "
            "`fenceline admin add-mirror` for one of them, and copy that file again\n"
          : "",
      late_start);
}

std::string format_table(const config::ClusterConfig& config, const StatusReport& report) {
  const auto& [status, replacing_generation, readers] = report;
  std::string text =
      fmt::format("{}, last slot {}\n", status.is_committing ? "Committing" : "NOT COMMITTING",
                  status.last_slot);
  const bool is_waiting =
      status.generation &&
      config::get_generation_membership(*status.generation) < config.get_membership_number();
  if (!config.site.empty()) {
    text +=
        fmt::format("Site {}{}\n", config.site, is_waiting ? ", waiting for its promotion" : "");
  }
  if (status.generation) {
    text += fmt::format("History generation {}{}\n", *status.generation,
                        replacing_generation
                            ? fmt::format(", REPLACED by generation {}", *replacing_generation)
                            : "");
  }
  text += kSiteFenceTexts.at(static_cast<size_t>(status.site_fence));
  if (status.disk_recovery != DiskRecovery::kNone) {
    const RecoveryText& recovery = get_recovery_text(status);
    text += fmt::format("{} `{}`\n", recovery.reason, recovery.command);
  }
  if (status.is_halted || status.suspended_client_count != 0) {
    text += fmt::format("{}Suspended clients: {}; see `fenceline admin list-clients`\n",
                        status.is_halted ? "The operator has HALTED trading. " : "",
                        status.suspended_client_count);
  }
  if (status.epoch) {
    text += fmt::format("Leader replica-{}, term {}, round {}, {} path\n",
                        config.get_leader(status.epoch->term).value, status.epoch->term,
                        status.epoch->round, get_path_name(*status.epoch));
    text += fmt::format("Keeping {}, from slot {}\n", describe_retention(status.retention),
                        status.first_slot);
  }
  if (status.log_format != 0) {
    text += fmt::format("Active format {}\n", status.log_format);
  }
  if (status.stream_key_number != 0) {
    text += fmt::format("Stream key {}\n", status.stream_key_number);
  }
  text += fmt::format("Further failures tolerated: {} of the replicas, {} of the memory nodes\n",
                      status.tolerable_replica_failures, status.tolerable_memory_node_failures);
  if (status.critical_zones) {
    text += status.critical_zones->empty()
                ? "Trading survives the loss of any one zone\n"
                : fmt::format("Trading DOES NOT SURVIVE the loss of zone {}\n",
                              fmt::join(*status.critical_zones, " or "));
  }
  std::vector<NodeStatus> servers = status.nodes;
  std::vector<NodeStatus> standby_servers = status.standby_nodes;
  for (const NodeStatus& mirror : status.mirrors) {
    (config.is_standby_mirror({mirror.node.index}) ? standby_servers : servers).push_back(mirror);
  }
  text += '\n' + format_servers(config, servers, status.last_slot, is_waiting);
  for (const ProcessRelease& reader : readers.value_or(std::vector<ProcessRelease>())) {
    text += fmt::format("{:<32} {:<12} version {}\n", reader.name, "reading", reader.version);
  }
  if (status.standby) {
    text +=
        '\n' + describe_standby(*status.standby) +
        format_servers(config::get_standby_config(config), standby_servers, 0, /*is_standby=*/true);
  }
  return text;
}

Result<> print_status(const StatusOptions& options) {
  Result<StatusReader> reader = StatusReader::open(options.directory);
  FENCELINE_RETURN_IF_ERROR(reader);
  const auto format_status = options.is_json ? format_json : format_table;
  StatusReport report = read_report(*reader, options.directory);
  while (options.should_watch) {
    constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";
    if (!options.is_json && ::isatty(STDOUT_FILENO) == 1) {
      write_output(kClearScreen);
    }
    write_output(format_status(reader->get_config(), report));
    FENCELINE_RETURN_IF_ERROR(flush_output());
    std::this_thread::sleep_for(std::chrono::seconds(1));
    // A replacement or a move rewrites cluster.toml, which is invalid while it is being copied.
    if (Result<StatusReader> current = StatusReader::open(options.directory)) {
      reader = std::move(current);
    }
    report = read_report(*reader, options.directory);
  }
  if (std::ranges::any_of(report.status.nodes, [](const NodeStatus& node) {
        return !node.metrics && wire::is_key_revocation(node.metrics.error());
      })) {
    return make_error(ErrorCode::kUnauthorized,
                      "the operator has revoked the key in {}; copy the key file of a current "
                      "subscriber there",
                      (options.directory / "keys").string());
  }
  write_output(format_status(reader->get_config(), report));
  if (!report.status.epoch && report.status.list_reachable_nodes(Role::kReplica).empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "no node answered; start the nodes, or on one machine `fenceline dev {}`",
                      options.directory.string());
  }
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto [parser, options] =
      add_command(app, "status", "Show the state of the cluster", print_status);
  add_cluster_option(parser, options.directory);
  parser.add_flag("--json", options.is_json, "Print one JSON object");
  parser.add_flag("--watch", options.should_watch, "Repeat every second until interrupted");
}

}  // namespace fenceline::cli
