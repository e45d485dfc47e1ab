#include "cli/cluster_status.h"

#include <algorithm>
#include <future>

#include "base/error.h"
#include "cli/duration_text.h"
#include "cli/process_releases.h"
#include "config/cluster_directory.h"
#include "config/standby.h"
#include "config/subscriber_key_file.h"
#include "monitoring/failure_tolerance.h"
#include "monitoring/node_health.h"
#include "net/status_query.h"
#include "wire/key_refusal.h"

namespace fenceline::cli {
namespace {

constexpr std::chrono::seconds kStatusTimeout(1);

// The highest value that `witness_count` replicas have reached, or all if fewer are reachable.
uint64_t get_witnessed_value(const ClusterStatus& status, std::string_view metric,
                             size_t witness_count) {
  std::vector<uint64_t> values;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == Role::kReplica && node.metrics) {
      values.push_back(node.metrics->get_value(metric));
    }
  }
  std::sort(values.rbegin(), values.rend());
  return values.empty() ? 0 : values[std::min(witness_count, values.size()) - 1];
}

monitoring::ClusterLinks collect_links(const ClusterStatus& status) {
  monitoring::ClusterLinks links;
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_committing()) {
      continue;
    }
    const uint32_t index = node.node.index;
    const std::string_view state = node.get_state();
    if (node.node.role == Role::kMemoryNode) {
      links.healthy_memory_nodes[index] = state == "healthy";
      continue;
    }
    links.committing_replicas[index] = state == "leader" || state == "follower";
    for (const NodeStatus& peer : status.nodes) {
      auto& peer_links =
          peer.node.role == Role::kReplica ? links.replica_links : links.memory_links;
      const bool is_usable = peer.node.role == Role::kReplica || peer.get_state() == "healthy" ||
                             peer.get_state() == "mirroring";
      peer_links.at(index)[peer.node.index] =
          is_usable && node.metrics->get_value("node_link_up", to_string(peer.node)) != 0;
    }
  }
  return links;
}

// Lowers the count of memory nodes to what can fail together with the tolerated replicas.
monitoring::FailureTolerance compute_combined_tolerance(const monitoring::ClusterLinks& links,
                                                        const config::Quorums& quorums) {
  monitoring::FailureTolerance tolerance = monitoring::compute_failure_tolerance(links, quorums);
  for (uint32_t mask = 0; mask < 1U << kMaxNodeCount; ++mask) {
    const monitoring::ClusterLinks::NodeSet failed_replicas(mask);
    if (failed_replicas.count() == tolerance.replica_count) {
      monitoring::ClusterLinks remaining_links = links;
      remaining_links.committing_replicas &= ~failed_replicas;
      tolerance.memory_node_count = std::min(
          tolerance.memory_node_count,
          monitoring::compute_failure_tolerance(remaining_links, quorums).memory_node_count);
    }
  }
  return tolerance;
}

// A node that missed its replacement still answers to the key in an outdated cluster.toml.
void mark_replaced_memory_nodes(ClusterStatus& status, const config::ClusterConfig& config) {
  for (NodeStatus& node : status.nodes) {
    const auto knows_later_key = [&](const NodeStatus& peer) {
      return peer.node.role == Role::kMemoryNode && peer.metrics &&
             peer.metrics->get_value("node_key_version", to_string(node.node)) >
                 config.get_node(node.node).key_version;
    };
    if (node.metrics && std::ranges::any_of(status.nodes, knows_later_key)) {
      node.metrics->add_gauge("key_replaced", 1);
    }
  }
}

void summarize_memory_nodes(ClusterStatus& status, size_t majority) {
  std::vector<const Metrics*> nodes;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == Role::kMemoryNode && node.metrics && node.get_state() != "unmigrated") {
      const Metrics& metrics = *nodes.emplace_back(&*node.metrics);
      const Epoch epoch{metrics.get_value("term"),
                        static_cast<uint32_t>(metrics.get_value("round"))};
      status.epoch = std::max(status.epoch.value_or(epoch), epoch);
      status.generation =
          std::max(status.generation.value_or(0), metrics.get_value("history_generation"));
    }
  }
  if (nodes.empty()) {
    return;
  }
  // A subscriber fails once a majority has removed its slot. A node that rejoins claims the whole
  // history until it has mirrored what is retained.
  const auto is_unhealthy = [](const Metrics* metrics) {
    return metrics->get_value("healthy") == 0;
  };
  if (!std::ranges::all_of(nodes, is_unhealthy)) {
    std::erase_if(nodes, is_unhealthy);
  }
  std::ranges::sort(nodes, std::greater(),
                    [](const Metrics* metrics) { return metrics->get_value("retention_slot"); });
  const Metrics& metrics = *nodes.at(std::min(majority, nodes.size()) - 1);
  status.first_slot = metrics.get_value("retention_slot") + 1;
  status.retention = {
      metrics.get_value("retention_max_bytes"),
      std::chrono::microseconds(metrics.get_value("retention_max_age_microseconds")),
      std::chrono::microseconds(metrics.get_value("retention_min_age_microseconds"))};
}

SiteFenceState find_site_fence(const ClusterStatus& status) {
  const auto has_node = [&](std::string_view metric, std::string_view label = {}) {
    return std::ranges::any_of(status.nodes, [&](const NodeStatus& node) {
      return node.metrics && node.metrics->get_value(metric, label) != 0;
    });
  };
  if (has_node("site_replaced")) {
    return SiteFenceState::kReplaced;
  }
  if (!has_node("awaiting_standby")) {
    return SiteFenceState::kNone;
  }
  return has_node("standby_answers", "fenced") ? SiteFenceState::kFenced
                                               : SiteFenceState::kAwaitingStandby;
}

// Whether the reachable stores are a majority only with unverified ones, which memory::Rejoin and
// plan_recovery accept unaided only after a site restart and with one store to spare.
bool needs_disk_vote(const ClusterStatus& status, const config::ClusterConfig& config) {
  const auto count_nodes = [&](std::string_view metric, uint64_t value) -> uint32_t {
    return std::ranges::count_if(status.nodes, [&](const NodeStatus& node) {
      return node.node.role == Role::kMemoryNode && node.metrics &&
             node.metrics->get_value(metric) == value;
    });
  };
  const uint32_t majority = config.get_quorums().memory_majority;
  const uint32_t current_count = count_nodes("store_current", 1);
  const uint32_t usable_count = current_count + count_nodes("store_unverified", 1);
  const bool is_site_restart =
      count_nodes("healthy", 0) > config.get_memory_node_count() - majority;
  return current_count < majority && usable_count >= majority &&
         !(is_site_restart && usable_count > majority);
}

DiskRecovery find_disk_recovery(const ClusterStatus& status, const config::ClusterConfig& config) {
  const uint32_t lost_count = std::ranges::count_if(status.nodes, [](const NodeStatus& node) {
    return node.node.role == Role::kMemoryNode && node.has_lost_store();
  });
  if (config.get_memory_node_count() - lost_count < config.get_quorums().memory_majority) {
    return DiskRecovery::kAcceptLoss;
  }
  return needs_disk_vote(status, config) ? DiskRecovery::kVoteFromDisk : DiskRecovery::kNone;
}

bool is_cluster_committing(const ClusterStatus& status, size_t witness_count) {
  // Release 0.4.0 exports only `committing`, which implies `cluster_committing`.
  const size_t count = std::ranges::count_if(status.nodes, [](const NodeStatus& node) {
    return node.node.role == Role::kReplica && node.metrics &&
           (node.is_committing() || node.metrics->get_value("cluster_committing") != 0);
  });
  return count >= witness_count;
}

// Fewer replicas than a witness quorum may all lie.
uint64_t find_active_format(const config::ClusterConfig& config, const ClusterStatus& status) {
  const bool is_witnessed =
      status.list_reachable_nodes(Role::kReplica).size() >= config.get_quorums().witness;
  uint64_t format = is_witnessed ? status.log_format : 0;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == Role::kMemoryNode && node.metrics) {
      format = std::max(format, node.metrics->get_value("store_format"));
    }
  }
  return format;
}

// Without an answer of a majority this is unknown, and the standby may be needed at once.
bool is_standby_unknown_to_nodes(const ClusterStatus& status, const config::ClusterConfig& config) {
  const uint64_t checksum =
      memory::compute_standby_checksum(memory::make_standby_contacts(config).mirrors);
  const auto has_stored_standby = [&](const NodeStatus& node) {
    // Release 0.4.0 reports no checksum.
    return node.node.role == Role::kMemoryNode && node.metrics &&
           (get_node_release(node).newest_format > wire::kBaseFormat
                ? node.metrics->get_value("standby_checksum") == checksum
                : node.metrics->get_value("standby_mirrors") > 0);
  };
  const uint32_t majority = config.get_quorums().memory_majority;
  return status.list_reachable_nodes(Role::kMemoryNode).size() >= majority &&
         std::ranges::count_if(status.nodes, has_stored_standby) < majority;
}

// The first slot of the standby's mirrors, if it is later than that of every memory node. A mirror
// that is still catching up may yet skip history, so it counts only while none is current.
std::optional<uint64_t> find_late_first_slot(const ClusterStatus& status,
                                             const config::ClusterConfig& config, bool is_current) {
  std::optional<uint64_t> mirror_slot;
  for (const NodeStatus& mirror : status.mirrors) {
    if (mirror.metrics && config.is_standby_mirror({mirror.node.index}) &&
        (!is_current || mirror.get_state() == "current")) {
      mirror_slot =
          std::min(mirror_slot.value_or(UINT64_MAX), mirror.metrics->get_value("retention_slot"));
    }
  }
  std::optional<uint64_t> node_slot;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == Role::kMemoryNode && node.is_committing()) {
      node_slot = std::max(node_slot.value_or(0), node.metrics->get_value("retention_slot"));
    }
  }
  return mirror_slot && node_slot && *mirror_slot > *node_slot ? std::optional(*mirror_slot + 1)
                                                               : std::nullopt;
}

StandbyStatus summarize_standby(const ClusterStatus& status, const config::ClusterConfig& config) {
  const config::ClusterConfig site = config::get_standby_config(config);
  StandbyStatus summary{site.site};
  const auto reads_active_format = [&](const NodeStatus& server) {
    return get_node_release(server).newest_format >= status.active_format;
  };
  size_t mirror_count = 0;
  for (const NodeStatus& mirror : status.mirrors) {
    if (mirror.metrics && config.is_standby_mirror({mirror.node.index})) {
      mirror_count += reads_active_format(mirror) ? 1 : 0;
      summary.is_current |= mirror.get_state() == "current";
      const Duration lag = std::chrono::microseconds(mirror.metrics->get_value("lag_microseconds"));
      summary.lag = std::min(summary.lag.value_or(lag), lag);
    }
  }
  size_t replica_count = 0;
  size_t memory_node_count = 0;
  for (const NodeStatus& node : status.standby_nodes) {
    if (node.metrics && node.node.role == Role::kReplica) {
      replica_count += reads_active_format(node) ? 1 : 0;
    } else if (node.metrics) {
      memory_node_count += node.get_state() == "standby" && reads_active_format(node) ? 1 : 0;
      summary.is_promoted |= node.metrics->get_value("standby") == 0;
    }
  }
  summary.is_unknown_to_nodes = is_standby_unknown_to_nodes(status, config);
  summary.late_first_slot = find_late_first_slot(status, config, summary.is_current);
  summary.is_ready = !summary.is_unknown_to_nodes && !summary.late_first_slot &&
                     2 * mirror_count >= config.list_standby_mirrors().size() &&
                     replica_count >= site.get_quorums().witness &&
                     memory_node_count >= site.get_quorums().memory_majority;
  return summary;
}

std::vector<NodeStatus> query_servers(const config::ClusterConfig& config,
                                      const crypto::PrivateKey& key,
                                      const std::vector<Principal>& servers) {
  std::vector<Result<Metrics>> replies = net::query_status(config, key, servers, kStatusTimeout);
  std::vector<NodeStatus> statuses;
  statuses.reserve(servers.size());
  for (size_t index = 0; index < servers.size(); ++index) {
    statuses.push_back({servers[index], std::move(replies[index])});
  }
  return statuses;
}

// The subscribers' key files in `directory`. The shared key, whose name is empty, comes last.
std::vector<std::string> list_key_names(const std::filesystem::path& directory) {
  std::vector<std::string> names = config::list_subscriber_key_files(directory);
  if (std::error_code error;
      std::filesystem::exists(config::get_subscriber_key_path(directory, ""), error)) {
    names.emplace_back();
  }
  return names;
}

// The first key of `names` that no memory node refuses, or else the last.
Result<crypto::PrivateKey> select_subscriber_key(const std::filesystem::path& directory,
                                                 const config::ClusterConfig& config,
                                                 std::span<const std::string> names) {
  std::vector<Principal> nodes = config.list_nodes();
  std::erase_if(nodes, [](Principal node) { return node.role != Role::kMemoryNode; });
  const auto is_refusal = [](const Result<Metrics>& reply) {
    return !reply &&
           (wire::is_key_revocation(reply.error()) || wire::is_key_refusal(reply.error()));
  };
  for (const std::string& name : names.first(names.size() - 1)) {
    const Result<config::StreamKeyRing> keys = config::load_subscriber_keys(directory, name);
    if (keys &&
        std::ranges::none_of(net::query_status(config, keys->get_own_key(), nodes, kStatusTimeout),
                             is_refusal)) {
      return keys->get_own_key();
    }
  }
  return config::load_subscriber_keys(directory, names.back())
      .map([](const config::StreamKeyRing& keys) { return keys.get_own_key(); });
}

}  // namespace

std::string describe_retention(const memory::RetentionRule& rule) {
  const std::string size = fmt::format("{} bytes", rule.max_bytes);
  const std::string age = format_duration(rule.max_age);
  const std::string minimum = rule.min_age == Duration::zero()
                                  ? ""
                                  : fmt::format(", but at least {}", format_duration(rule.min_age));
  if (rule.max_age == Duration::zero()) {
    return rule.max_bytes == 0 ? "all history" : size + " of history" + minimum;
  }
  return (rule.max_bytes == 0 ? age : fmt::format("at most {} and {}", size, age)) + " of history" +
         minimum;
}

std::string_view NodeStatus::get_state() const {
  return metrics ? monitoring::assess_node_health(node.role, *metrics).state : "down";
}

std::vector<Principal> ClusterStatus::list_reachable_nodes(Role role) const {
  std::vector<Principal> reachable_nodes;
  for (const NodeStatus& node : nodes) {
    if (node.node.role == role && node.metrics) {
      reachable_nodes.push_back(node.node);
    }
  }
  return reachable_nodes;
}

Result<StatusReader> StatusReader::open(const std::filesystem::path& directory) {
  const Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const std::optional<config::ClusterConfig> standby =
      config->standby ? std::optional(config::get_standby_config(*config)) : std::nullopt;
  // A mirror of the standby answers the keys of other mirrors, but not yet those of its nodes.
  std::vector<Principal> candidates = config->list_mirrors();
  if (standby) {
    std::ranges::copy(standby->list_nodes(), std::back_inserter(candidates));
  }
  std::ranges::copy(config->list_nodes(), std::back_inserter(candidates));
  candidates.insert(candidates.begin(), kOperatorPrincipal);
  const auto holder = std::find_if(candidates.begin(), candidates.end(), [&](Principal principal) {
    std::error_code error;
    return std::filesystem::exists(config::get_key_path(directory, principal), error);
  });
  if (holder == candidates.end()) {
    if (const std::vector<std::string> names = list_key_names(directory); !names.empty()) {
      return select_subscriber_key(directory, *config, names).map([&](const auto& key) {
        return StatusReader(*config, key);
      });
    }
  }
  const Principal self = holder == candidates.end() ? kOperatorPrincipal : *holder;
  const Result<crypto::PrivateKey> key = config::load_key(directory, self);
  FENCELINE_RETURN_IF_ERROR(key);
  // The active site does not answer the keys of the standby, so their holder sees its own site.
  const bool is_in_standby =
      standby &&
      ((self.role == Role::kMirror && config->is_standby_mirror({self.index})) ||
       (standby->has_node(self) && standby->get_node(self).key == key->get_public_key()));
  return StatusReader(is_in_standby ? *standby : *config, *key);
}

ClusterStatus StatusReader::read_status() const {
  std::future<std::vector<NodeStatus>> standby_nodes;
  if (config_.standby) {
    standby_nodes = std::async(std::launch::async, [this] {
      const config::ClusterConfig standby = config::get_standby_config(config_);
      return query_servers(standby, key_, standby.list_nodes());
    });
  }
  ClusterStatus status;
  for (NodeStatus& server : query_servers(config_, key_, config_.list_servers())) {
    (server.node.role == Role::kMirror ? status.mirrors : status.nodes)
        .push_back(std::move(server));
  }
  const config::Quorums quorums = config_.get_quorums();
  mark_replaced_memory_nodes(status, config_);
  summarize_memory_nodes(status, quorums.memory_majority);
  status.last_slot = get_witnessed_value(status, "last_slot", quorums.witness);
  status.log_format = get_witnessed_value(status, "log_format", quorums.witness);
  status.active_format = find_active_format(config_, status);
  if (standby_nodes.valid()) {
    status.standby_nodes = standby_nodes.get();
    status.standby = summarize_standby(status, config_);
  }
  status.stream_key_number = get_witnessed_value(status, "stream_key_number", quorums.witness);
  status.registry_number = get_witnessed_value(status, "registry_number", quorums.witness);
  status.is_halted = get_witnessed_value(status, "halted", quorums.witness) != 0;
  status.suspended_client_count = get_witnessed_value(status, "suspended_clients", quorums.witness);
  status.is_committing = is_cluster_committing(status, quorums.witness);
  status.site_fence = status.is_committing ? SiteFenceState::kNone : find_site_fence(status);
  status.disk_recovery =
      status.is_committing ? DiskRecovery::kNone : find_disk_recovery(status, config_);
  const monitoring::ClusterLinks links = collect_links(status);
  status.critical_zones = monitoring::find_critical_zones(links, config_);
  const monitoring::FailureTolerance tolerance = compute_combined_tolerance(links, quorums);
  status.tolerable_replica_failures = tolerance.replica_count;
  status.tolerable_memory_node_failures = tolerance.memory_node_count;
  return status;
}

}  // namespace fenceline::cli
