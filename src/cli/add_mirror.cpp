#include "cli/add_mirror.h"

#include "archive/s3_store.h"
#include "cli/mirror_keys.h"
#include "cli/output.h"
#include "cli/retention.h"
#include "cli/write_text.h"
#include "config/cluster_directory.h"
#include "config/cluster_generator.h"
#include "config/mirror_key.h"
#include "config/standby.h"

namespace fenceline::cli {
namespace {

Result<std::string> normalize_archive_location(const std::string& location) {
  if (location.starts_with(archive::kS3Scheme)) {
    return archive::parse_s3_location(location).map(
        [&](const auto& /*parsed*/) { return location; });
  }
  std::error_code ignored;
  return location.empty() || location.find("://") != std::string::npos
             ? location
             : std::filesystem::absolute(location, ignored).lexically_normal().string();
}

// The time keeps the number rising, although `remove-mirror` discards the previous one.
uint64_t choose_archive_number(const config::MirrorConfig& previous, const std::string& location) {
  const uint64_t now =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  return location == previous.archive_location ? previous.archive_number
                                               : std::max(now, previous.archive_number + 1);
}

// A node that is down learns the hold from its peers, from the mirror or from cluster.toml.
Result<> place_archive_hold(const OperatorClient& client, const memory::SetArchiveHold& command) {
  const size_t node_count = client.get_status().list_reachable_nodes(Role::kMemoryNode).size();
  return node_count == 0 ? Result<>() : client.command_memory_nodes({command}, node_count);
}

std::string describe_limits(const memory::RetentionRule& rule) {
  return rule == memory::RetentionRule{} ? "what its source keeps" : describe_retention(rule);
}

// A mirror with limits can have the only copy of the history that the nodes have removed.
Result<> check_retention_limits(const config::ClusterConfig& config, const MirrorOptions& options) {
  const memory::RetentionRule& rule = options.retention;
  const auto listed = config.mirrors.find({options.id});
  const memory::RetentionRule previous =
      listed == config.mirrors.end() ? memory::RetentionRule{}
                                     : memory::RetentionRule{listed->second.retention_max_bytes,
                                                             listed->second.retention_max_age};
  // Without limits, a mirror follows its source's rule, which can be shorter or longer.
  const bool may_keep_less =
      listed != config.mirrors.end() &&
      (rule == memory::RetentionRule{}
           ? previous != rule
           : previous != memory::RetentionRule{} && !rule.keeps_at_least(previous));
  if (options.is_forced || rule == previous || (!may_keep_less && !has_implausible_limit(rule))) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "nothing was changed, because mirror-{} would keep {}{}. {}, or one that can "
      "remove what the mirror has kept so far, needs --force",
      options.id, describe_limits(rule),
      listed == config.mirrors.end() ? "" : " instead of " + describe_limits(previous),
      describe_implausible_limits());
}

// The file without mirror `id`. The standby's other mirrors are signed again, so that the memory
// nodes take their shorter list.
Result<config::ClusterConfig> erase_mirror(const OperatorClient& client, MirrorId id) {
  config::ClusterConfig config = client.get_config();
  config.mirrors.erase(id);
  if (client.get_config().is_standby_mirror(id)) {
    const Result<uint64_t> grant_number = allocate_grant_number(client);
    FENCELINE_RETURN_IF_ERROR(grant_number);
    config::sign_standby_mirror_keys(config, *grant_number, client.get_key());
  }
  return config::validate_config(config).map([&] { return config; });
}

Result<> save_without_mirror(const OperatorClient& client, const config::ClusterConfig& config,
                             MirrorId id) {
  FENCELINE_RETURN_IF_ERROR(config::save_config(client.get_directory(), config));
  write_output(fmt::format(
      "Removed mirror-{}. Stop it, and copy the new cluster.toml to its consumers{}.\n", id.value,
      client.get_config().is_standby_mirror(id) ? " and to the standby's hosts" : ""));
  report_removed_archive(client.get_config(), id);
  return {};
}

}  // namespace

// The hold stays, so that an option that was left out by mistake loses no history.
void report_removed_archive(const config::ClusterConfig& previous, MirrorId id) {
  if (previous.mirrors.contains(id) && !previous.mirrors.at(id).archive_location.empty()) {
    write_output(fmt::format(
        "mirror-{0} no longer has an archive, but retention still waits for it. After the mirror "
        "has stopped or restarted, run `fenceline admin release-archive-hold --id {0}`.\n",
        id.value));
  }
}

void add_mirror_id_option(CLI::App& parser, uint32_t& id) {
  add_integer_option(parser, "--id", id, 0, kMaxMirrorCount - 1, "Mirror identifier, from 0")
      ->required();
}

void add_mirror_options(CLI::App& parser, MirrorOptions& options) {
  add_mirror_id_option(parser, options.id);
  parser.add_option("--host", options.host, "Host at which consumers reach the mirror")->required();
  add_integer_option(parser, "--port", options.port, 1, UINT16_MAX,
                     "By default the base port + 70 + id");
  add_integer_option(parser, "--metrics-port", options.metrics_port, 1, UINT16_MAX,
                     "By default the base port + 80 + id");
  parser.add_option("--site", options.site, "Name of the standby site, for a mirror of that site");
  parser.add_option("--zone", options.zone, "Zone of the host");
  add_integer_option(
      parser, "--upstream", options.upstream_ids, 0, kMaxMirrorCount - 1,
      "Comma-separated mirrors to follow instead of the memory nodes; the first is preferred")
      ->delimiter(',');
  parser.add_option("--archive", options.archive_location,
                    "Archive the history to this directory of its host, or to s3://BUCKET/PREFIX");
  add_retention_limit_options(parser, options.retention);
  parser.add_flag("--force", options.is_forced,
                  "Accept a very small limit, or one that is lower than the mirror's current one");
}

Result<> add_mirror(const OperatorClient& client, const MirrorOptions& options) {
  config::ClusterConfig config = client.get_config();
  const MirrorId id{options.id};
  const bool is_in_standby =
      options.site.empty() ? config.is_standby_mirror(id) : options.site != config.site;
  if (is_in_standby && !options.site.empty() &&
      (!config.standby || config.standby->site != options.site)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "site {:?} is neither the active site nor the standby in cluster.toml",
                      options.site);
  }
  config::MirrorConfig mirror = config::make_default_mirror(
      is_in_standby ? config::get_standby_config(config) : config, id, options.host);
  config::NodeConfig& node = mirror.node;
  node.port = options.port != 0 ? options.port : node.port;
  node.metrics_port = options.metrics_port != 0 ? options.metrics_port : node.metrics_port;
  node.zone = options.zone;
  for (const uint32_t upstream_id : options.upstream_ids) {
    mirror.upstream_ids.push_back({upstream_id});
  }
  mirror.retention_max_bytes = options.retention.max_bytes;
  mirror.retention_max_age = std::chrono::ceil<std::chrono::seconds>(options.retention.max_age);
  const Result<std::string> archive_location = normalize_archive_location(options.archive_location);
  FENCELINE_RETURN_IF_ERROR(archive_location);
  mirror.archive_location = *archive_location;
  mirror.archive_number = choose_archive_number(config.mirrors[id], *archive_location);
  config.mirrors[id] = mirror;
  FENCELINE_RETURN_IF_ERROR(config::validate_config(config));
  FENCELINE_RETURN_IF_ERROR(check_retention_limits(client.get_config(), options));

  const std::filesystem::path server_directory =
      config::find_server_directory(client.get_directory(), mirror.site);
  const Result<crypto::PublicKey> key =
      provide_mirror_key(client, id, options.host, server_directory);
  FENCELINE_RETURN_IF_ERROR(key);
  config.mirrors[id].node.key = *key;
  const Result<uint64_t> grant_number = allocate_grant_number(client);
  FENCELINE_RETURN_IF_ERROR(grant_number);
  config::sign_mirror_key(config, id, *grant_number, client.get_key());
  if (is_in_standby || client.get_config().is_standby_mirror(id)) {
    config::sign_standby_mirror_keys(config, *grant_number, client.get_key());
  }
  FENCELINE_RETURN_IF_ERROR(config::save_config(client.get_directory(), config));
  write_output(fmt::format(
      "Added mirror-{0} at {1}, which keeps {2}. Copy cluster.toml and {3} to its host, and run "
      "`fenceline mirror --id {0}` there. Its consumers need the new cluster.toml; the nodes do "
      "not.\n",
      id.value, to_string(node.get_address()), describe_limits(options.retention),
      config::get_key_path(server_directory, to_principal(id))
          .lexically_relative(client.get_directory())
          .string()));
  if (!archive_location->empty()) {
    return place_archive_hold(client, {id, mirror.archive_number});
  }
  report_removed_archive(client.get_config(), id);
  return {};
}

Result<> remove_mirror(const OperatorClient& client, MirrorId id) {
  if (!client.get_config().mirrors.contains(id)) {
    write_output(fmt::format("mirror-{} is not in cluster.toml.\n", id.value));
    return {};
  }
  const Result<config::ClusterConfig> config = erase_mirror(client, id);
  FENCELINE_RETURN_IF_ERROR(config);
  // The command must also work in an outage, after which a revocation that it had sent would apply.
  if (client.get_status().is_committing) {
    FENCELINE_RETURN_IF_ERROR(lock_out_mirror(client, id));
  } else {
    write_diagnostic(
        "warning: the cluster does not commit, so the nodes still accept the key of mirror-{0}; "
        "run `fenceline admin revoke-mirror --id {0}` later\n",
        id.value);
  }
  return save_without_mirror(client, *config, id);
}

Result<> revoke_mirror(const OperatorClient& client, MirrorId id) {
  // A leaked key is locked out even if the mirror cannot be removed yet.
  FENCELINE_RETURN_IF_ERROR(lock_out_mirror(client, id));
  write_output(fmt::format("The key of mirror-{} is locked out.\n", id.value));
  if (!client.get_config().mirrors.contains(id)) {
    return {};
  }
  return erase_mirror(client, id).and_then([&](const config::ClusterConfig& config) {
    return save_without_mirror(client, config, id);
  });
}

Result<> release_archive_hold(const OperatorClient& client, MirrorId id) {
  const auto& mirrors = client.get_config().mirrors;
  const uint64_t archive_number = mirrors.contains(id) ? mirrors.at(id).archive_number : 0;
  FENCELINE_RETURN_IF_ERROR(client.command_memory_majority(
      {memory::SetArchiveHold{id, archive_number, /*is_released=*/true}}));
  write_output(fmt::format(
      "Retention now removes history that the archive of mirror-{} lacks, which leaves a gap in "
      "it. The hold returns when that archive advances.\n",
      id.value));
  return {};
}

}  // namespace fenceline::cli
