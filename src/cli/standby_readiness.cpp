#include "cli/standby_readiness.h"

#include "base/error.h"
#include "base/version.h"
#include "cli/process_releases.h"
#include "cli/write_text.h"
#include "config/standby.h"

namespace fenceline::cli {
namespace {

// Returns an empty string if `required_count` standby nodes of `role` answer and read `format`.
std::string describe_missing_nodes(const ClusterStatus& status, Role role, size_t required_count,
                                   uint64_t format) {
  std::string lines;
  size_t usable_count = 0;
  for (const NodeStatus& node : status.standby_nodes) {
    if (node.node.role != role) {
      continue;
    }
    if (!node.metrics) {
      lines += fmt::format("\n  {}: no answer ({}); start it", to_string(node.node),
                           node.metrics.error().message);
    } else if (const ProcessRelease release = get_node_release(node);
               release.newest_format < format) {
      lines += fmt::format("\n  {}: release {} reads up to format {}, not {}; upgrade it",
                           release.name, release.version, release.newest_format, format);
    } else {
      ++usable_count;
    }
  }
  return usable_count >= required_count
             ? ""
             : fmt::format("\nIt needs {} {}, and has {}:{}", required_count,
                           role == Role::kReplica ? "replicas" : "memory nodes", usable_count,
                           lines);
}

}  // namespace

Result<> check_standby_readiness(const OperatorClient& client, ClusterStatus status,
                                 bool is_old_site_stopped) {
  // A running node may have missed the status timeout.
  constexpr int kMaxRetryCount = 5;
  const config::ClusterConfig& config = client.get_config();
  const config::ClusterConfig site = config::get_standby_config(config);
  uint64_t format = 0;
  for (int retry_count = 0;; ++retry_count) {
    format = std::max(format, status.active_format);
    if (format > wire::kCurrentFormat) {
      return make_error(ErrorCode::kInvalidArgument,
                        "nothing was changed, because format {} is active and release {} reads up "
                        "to format {}; run this command with the cluster's release",
                        format, get_version(), wire::kCurrentFormat);
    }
    const std::string missing_nodes =
        describe_missing_nodes(status, Role::kReplica, site.get_quorums().witness, format) +
        describe_missing_nodes(status, Role::kMemoryNode, site.get_quorums().memory_majority,
                               format);
    // A promotion that a node has entered only remains to be completed.
    const bool is_promoted = status.standby && status.standby->is_promoted;
    if (is_old_site_stopped || is_promoted) {
      if (!missing_nodes.empty()) {
        write_diagnostic("warning: site {} cannot trade yet.{}\n", site.site, missing_nodes);
      }
      return {};
    }
    // Without any answer of the old site, the format is unknown.
    if (missing_nodes.empty() && (format != 0 || retry_count == kMaxRetryCount)) {
      return {};
    }
    if (retry_count == kMaxRetryCount) {
      return make_error(ErrorCode::kUnavailable,
                        "nothing was changed, because site {} cannot trade; repair these nodes, "
                        "and repeat the command.{}",
                        site.site, missing_nodes);
    }
    status = StatusReader(config, client.get_key()).read_status();
  }
}

}  // namespace fenceline::cli
