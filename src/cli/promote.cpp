#include "cli/promote.h"

#include "cli/accept_loss.h"
#include "cli/add_standby.h"
#include "cli/output.h"
#include "cli/standby_readiness.h"
#include "cli/write_text.h"
#include "config/cluster_directory.h"
#include "config/standby.h"
#include "history/promotion.h"
#include "history/standby_fence.h"

namespace fenceline::cli {
namespace {

// A link to a silent server takes 10 s to fail. So the servers that have not answered a status
// request are skipped, if the command can do without them.
history::LinkOpener make_link_opener(const OperatorClient& client, bool is_old_site_stopped) {
  std::map<crypto::PublicKey, Error> errors;
  const auto add_errors = [&](const config::ClusterConfig& config,
                              const std::vector<NodeStatus>& servers, Role role,
                              size_t required_count) {
    const auto has_answered = [&](const NodeStatus& server) {
      return server.node.role == role && server.metrics;
    };
    for (const NodeStatus& server : servers) {
      if (server.node.role == role && !server.metrics &&
          std::cmp_greater_equal(std::ranges::count_if(servers, has_answered), required_count)) {
        errors.emplace(config.get_node(server.node).key, server.metrics.error());
      }
    }
  };
  const config::ClusterConfig& config = client.get_config();
  const config::ClusterConfig site = config::get_standby_config(config);
  add_errors(site, client.get_status().standby_nodes, Role::kMemoryNode,
             site.get_quorums().memory_majority);
  // After a loss, a slow server may hold the longest history.
  if (!is_old_site_stopped) {
    add_errors(config, client.get_status().nodes, Role::kMemoryNode,
               config.get_quorums().memory_majority);
    std::vector<NodeStatus> mirrors = client.get_status().mirrors;
    std::erase_if(mirrors, [&](const NodeStatus& mirror) {
      return !config.is_standby_mirror({mirror.node.index});
    });
    add_errors(site, mirrors, Role::kMirror, (mirrors.size() + 1) / 2);
  }
  return [&client, errors](const config::ClusterConfig& site_config,
                           Principal server) -> Result<std::unique_ptr<history::NodeLink>> {
    if (const auto error = errors.find(site_config.get_node(server).key); error != errors.end()) {
      return tl::make_unexpected(error->second);
    }
    return history::open_remote_link(site_config, server, client.get_key());
  };
}

void print_promotion(const OperatorClient& client, const history::OperatorLog& log,
                     uint64_t generation) {
  const config::ClusterConfig& config = client.get_config();
  const auto report = log.reports.find(generation);
  write_output(fmt::format("Site {} is the active site.\n", config.site));
  if (report != log.reports.end() && log.generations.contains(generation)) {
    print_loss_report(report->second, log);
  }
  write_output(fmt::format("The site keeps {}; `fenceline admin set-retention` changes that.\n",
                           describe_retention(client.get_status().retention)));
  write_output(
      "Copy the new cluster.toml to the hosts of both sites and to the clients. Keep the site's "
      "mirrors running until `fenceline status` shows its memory nodes as healthy: until then, "
      "only "
      "the mirrors hold the older history.\n");
  for (const auto& [id, mirror] : config.mirrors) {
    if (mirror.site != config.site && !mirror.archive_location.empty()) {
      write_output(fmt::format(
          "Retention waits for the archive of mirror-{0}, which is at another site. If that mirror "
          "is lost, move it with `fenceline admin add-mirror --id {0}`.\n",
          id.value));
    }
  }
}

// Fails if a later command has sealed so many of the promoted nodes that no majority can vote.
Result<> check_site_unsealed(const OperatorClient& client) {
  const config::ClusterConfig& config = client.get_config();
  const auto is_sealed = [](const NodeStatus& node) {
    return node.metrics && node.metrics->get_value("sealed") != 0 &&
           node.metrics->get_value("standby") == 0 && node.metrics->get_value("site_replaced") == 0;
  };
  if (std::ranges::count_if(client.get_status().nodes, is_sealed) >
      config.get_memory_node_count() - config.get_quorums().memory_majority) {
    return make_error(ErrorCode::kUnavailable,
                      "site {} is promoted, but a later command has sealed its memory nodes, so it "
                      "does not trade; run `fenceline admin accept-loss`",
                      config.site);
  }
  return {};
}

// The generation with which the membership of `config` started, or 0 if `log` lacks it. Of those
// that interrupted commands have signed, it is the last.
uint64_t find_promotion(const config::ClusterConfig& config, const history::OperatorLog& log) {
  uint64_t promotion = 0;
  for (const auto& [number, generation] : log.generations) {
    if (config::get_generation_membership(number) == config.get_membership_number() &&
        generation.succession &&
        config::get_generation_membership(generation.succession->predecessor) <
            config.get_membership_number()) {
      promotion = number;
    }
  }
  return promotion;
}

}  // namespace

void add_promote_options(CLI::App& parser, PromoteOptions& options) {
  add_site_option(parser, options.site);
  parser.add_flag(
      "--old-site-is-stopped", options.is_old_site_stopped,
      "State that the old site runs no more, and give up the orders that only it holds");
  parser.add_flag("--allow-long-pause", options.can_pause_long,
                  "Stop the old site although the copy does not catch up with it");
  add_loss_flags(parser, options.flags);
}

Result<> promote_site(OperatorClient& client, const PromoteOptions& options) {
  FENCELINE_RETURN_IF_ERROR(config::validate_site_name(options.site));
  const config::ClusterConfig config = client.get_config();
  Result<history::OperatorLog> log = history::load_operator_log(client.get_directory(), config);
  FENCELINE_RETURN_IF_ERROR(log);
  if (options.site == config.site) {
    FENCELINE_RETURN_IF_ERROR(check_site_unsealed(client));
    print_promotion(client, *log, find_promotion(config, *log));
    return {};
  }
  if (!config.standby || config.standby->site != options.site) {
    return make_error(ErrorCode::kInvalidArgument, "site {} is not the standby in cluster.toml; {}",
                      options.site,
                      config.standby ? "that is site " + config.standby->site
                                     : "create it with `fenceline admin add-standby`");
  }
  FENCELINE_RETURN_IF_ERROR(
      check_standby_readiness(client, client.get_status(), options.is_old_site_stopped));
  const config::ClusterConfig site = config::get_standby_config(config);
  const Result<history::PlannerOptions> planner_options =
      make_planner_options(client, options.flags);
  FENCELINE_RETURN_IF_ERROR(planner_options);
  const Result<config::Generation> generation = history::promote_standby(
      {.config = config,
       .operator_key = client.get_key(),
       .log = *log,
       .now = std::chrono::system_clock::now(),
       .is_old_site_stopped = options.is_old_site_stopped,
       .planner = *planner_options,
       .can_pause_long = options.can_pause_long,
       .open_link = make_link_opener(client, options.is_old_site_stopped),
       .run_tasks = history::run_in_threads,
       .save_record =
           [&](const history::OperatorRecord& record) {
             log->add_record(record);
             return history::save_operator_record(client.get_directory(), record);
           },
       .check_standby =
           [&] {
             return check_standby_readiness(client,
                                            StatusReader(config, client.get_key()).read_status(),
                                            options.is_old_site_stopped);
           },
       .fence_standby =
           [&](bool is_sealed) {
             return history::fence_standby(config, client.get_key(), is_sealed);
           },
       .report_progress = [](const std::string& step) { write_diagnostic("{}\n", step); }});
  FENCELINE_RETURN_IF_ERROR(generation);
  client.switch_config(site);
  // It comes last, because a repetition under the new file only prints the report.
  FENCELINE_RETURN_IF_ERROR(config::save_config(client.get_directory(), site));
  FENCELINE_RETURN_IF_ERROR(check_site_unsealed(client));
  print_promotion(client, *log, generation->number);
  return {};
}

}  // namespace fenceline::cli
