#include "cli/add_standby.h"

#include <fcntl.h>
#include <unistd.h>

#include <fmt/format.h>

#include "cli/add_mirror.h"
#include "cli/init.h"
#include "cli/mirror_keys.h"
#include "cli/output.h"
#include "cli/promotion_evidence.h"
#include "config/cluster_directory.h"
#include "config/config_signatures.h"
#include "config/standby.h"
#include "history/operator_log.h"

namespace fenceline::cli {
namespace {

// The ports of a site and its mirrors lie within this distance of its base port.
constexpr uint16_t kSitePortDistance = 100;

// Whether both files have a standby for one membership, with the same name, sizes and addresses.
bool has_equal_standby(const config::ClusterConfig& left, const config::ClusterConfig& right) {
  const auto has_equal_addresses = [](const auto& left_nodes, const auto& right_nodes) {
    const auto describe_address = [](const config::NodeConfig& node) {
      return to_string(node.get_address());
    };
    return std::ranges::equal(left_nodes, right_nodes, {}, describe_address, describe_address);
  };
  return left.standby && right.standby && left.id == right.id &&
         left.get_membership_number() == right.get_membership_number() &&
         left.standby->site == right.standby->site &&
         left.standby->max_byzantine_replicas == right.standby->max_byzantine_replicas &&
         has_equal_addresses(left.standby->replicas, right.standby->replicas) &&
         has_equal_addresses(left.standby->memory_nodes, right.standby->memory_nodes);
}

// The directory appears whole or not at all.
Result<> create_site_directory(const std::filesystem::path& directory,
                               const config::GeneratedCluster& cluster) {
  const std::filesystem::path staging_directory = directory.string() + ".partial";
  FENCELINE_RETURN_IF_ERROR(remove_staging_directory(staging_directory));
  FENCELINE_RETURN_IF_ERROR(write_site_files(staging_directory, cluster));
  const FileDescriptor parent(::open(directory.parent_path().c_str(), O_DIRECTORY | O_CLOEXEC));
  if (::rename(staging_directory.c_str(), directory.c_str()) != 0 || ::fsync(parent.get()) != 0) {
    return make_system_error("cannot create " + directory.string());
  }
  return {};
}

// Returns the cluster file with the standby whose keys are in `directory`.
Result<config::ClusterConfig> install_site(const std::filesystem::path& directory,
                                           const config::GeneratedCluster& cluster) {
  if (std::error_code error; !std::filesystem::exists(directory, error)) {
    return create_site_directory(directory, cluster).map([&] { return cluster.config; });
  }
  // Each later change of the operator's file has also replaced this copy.
  Result<config::ClusterConfig> interrupted = config::load_config(directory);
  if (!interrupted || !has_equal_standby(*interrupted, cluster.config)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} already exists, and add-standby never overwrites a site; stop its servers "
        "and move it away, or name another site",
        directory.string());
  }
  return interrupted;
}

config::ClusterConfig erase_standby(config::ClusterConfig config) {
  for (const MirrorId id : config.list_standby_mirrors()) {
    config.mirrors.erase(id);
  }
  config.standby.reset();
  return config;
}

// A sentence that says why the standby may have traded, or is the only site that still can.
std::optional<std::string> find_begun_promotion(const OperatorClient& client,
                                                const history::OperatorLog& log) {
  if (std::optional<std::string> evidence = find_started_promotion(client)) {
    return evidence;
  }
  for (const NodeStatus& node : client.get_status().nodes) {
    if (node.node.role == Role::kMemoryNode && node.metrics &&
        node.metrics->get_value("site_replaced") != 0) {
      return to_string(node.node) + " of the active site is sealed for it";
    }
  }
  const uint64_t number = log.generations.empty() ? 0 : log.generations.rbegin()->first;
  if (!client.get_config().has_membership(config::get_generation_membership(number))) {
    return fmt::format("operator-log holds its history generation {}", number);
  }
  return std::nullopt;
}

// The removal replaces the only files that describe the standby's servers.
Result<> check_standby_removal(const OperatorClient& client, const StandbyOptions& options) {
  const Result<history::OperatorLog> log =
      history::load_operator_log(client.get_directory(), client.get_config());
  FENCELINE_RETURN_IF_ERROR(log);
  const std::optional<std::string> evidence =
      options.is_standby_erased ? find_promoted_server(client) : find_begun_promotion(client, *log);
  if (evidence) {
    return make_error(ErrorCode::kInvalidArgument,
                      "nothing was changed, because a promotion of site {0} has begun: {1}. That "
                      "site can hold the only copy of acknowledged orders; run `fenceline admin "
                      "promote --site {0}`. If its servers are stopped and their data is lost for "
                      "good, state that with --standby-is-erased",
                      options.site, *evidence);
  }
  return {};
}

}  // namespace

void add_site_option(CLI::App& parser, std::string& site) {
  parser.add_option("--site", site, "Name of the standby site")->required();
}

void add_standby_options(CLI::App& parser, StandbyOptions& options) {
  add_site_option(parser, options.site);
  add_integer_option(parser, "--base-port", options.cluster.base_port, 1, UINT16_MAX,
                     fmt::format("First of {0} ports; by default {0} above that of the active site",
                                 kSitePortDistance));
  add_size_options(parser, options.cluster);
  add_host_options(parser, options.cluster);
  add_integer_option(parser, "--mirrors", options.cluster.mirror_count, 1, kMaxMirrorCount,
                     "Mirrors, which run on the hosts of the first memory nodes");
}

void add_standby_removal_options(CLI::App& parser, StandbyOptions& options) {
  add_site_option(parser, options.site);
  parser.add_flag("--standby-is-erased", options.is_standby_erased,
                  "Remove it although its promotion has begun, and give up what only it held");
}

Result<> add_standby(const OperatorClient& client, const StandbyOptions& options) {
  const config::ClusterConfig& active = client.get_config();
  config::ClusterOptions cluster_options = options.cluster;
  if (cluster_options.base_port == 0) {
    cluster_options.base_port =
        std::min<uint32_t>(active.replicas.front().port + kSitePortDistance, UINT16_MAX);
  }
  const Result<uint64_t> grant_number = allocate_grant_number(client);
  FENCELINE_RETURN_IF_ERROR(grant_number);
  cluster_options.grant_number = *grant_number;
  const Result<config::GeneratedCluster> cluster =
      config::generate_standby(erase_standby(active), options.site, cluster_options,
                               crypto::PrivateKey::generate().get_seed(), client.get_key());
  FENCELINE_RETURN_IF_ERROR(cluster);
  if (active.standby && !has_equal_standby(active, cluster->config)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the cluster already has the standby site {0}, with other settings; run "
                      "`fenceline admin remove-standby --site {0}` first",
                      active.standby->site);
  }
  const std::filesystem::path directory =
      config::get_site_directory(client.get_directory(), options.site);
  const Result<config::ClusterConfig> config =
      active.standby ? active : install_site(directory, *cluster);
  FENCELINE_RETURN_IF_ERROR(config);
  FENCELINE_RETURN_IF_ERROR(config::save_config(client.get_directory(), *config));
  std::vector<std::string> mirror_names;
  for (const MirrorId id : config->list_standby_mirrors()) {
    mirror_names.push_back(to_string(to_principal(id)));
  }
  std::error_code is_absent;
  write_output(fmt::format(
      "Standby site {}: {} replicas ({} may lie), {} memory nodes, {}.\nStart all of them from {}. "
      "Copy the new cluster.toml to the active site's hosts and to the clients; running processes "
      "read it without a restart.\n",
      options.site, config->standby->replicas.size(), config->standby->max_byzantine_replicas,
      config->standby->memory_nodes.size(), fmt::join(mirror_names, ", "),
      std::filesystem::exists(directory / "bundles", is_absent)
          ? "their hosts' directories in " + (directory / "bundles").string()
          : directory.string()));
  return {};
}

Result<> remove_standby(const OperatorClient& client, const StandbyOptions& options) {
  const std::string& site = options.site;
  FENCELINE_RETURN_IF_ERROR(config::validate_site_name(site));
  if (const auto& standby = client.get_config().standby; !standby || standby->site != site) {
    write_output(fmt::format("Site {} is not the standby in cluster.toml.\n", site));
    return {};
  }
  FENCELINE_RETURN_IF_ERROR(check_standby_removal(client, options));
  const config::ClusterConfig config = erase_standby(client.get_config());
  FENCELINE_RETURN_IF_ERROR(config::validate_config(config));
  FENCELINE_RETURN_IF_ERROR(config::save_config(client.get_directory(), config));
  write_output(fmt::format(
      "Removed standby site {}. Copy the new cluster.toml to the active site's hosts and to the "
      "clients. Then stop the standby's servers, delete their keys and data, and run `fenceline "
      "admin vote-without-standby --forget-standby`.\n",
      site));
  for (const MirrorId id : client.get_config().list_standby_mirrors()) {
    report_removed_archive(client.get_config(), id);
  }
  return {};
}

}  // namespace fenceline::cli
