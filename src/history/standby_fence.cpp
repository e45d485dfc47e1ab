#include "history/standby_fence.h"

#include "base/error.h"
#include "net/status_query.h"

namespace fenceline::history {
namespace {

using memory::SiteFenceStep;

constexpr Duration kReplyTimeout = std::chrono::seconds(10);

// Returns those of `mirrors` that have completed `step`.
Result<std::vector<Principal>> run_step(const config::ClusterConfig& config,
                                        const MirrorQuery& query_mirrors,
                                        const std::vector<Principal>& mirrors, SiteFenceStep step) {
  const std::vector<Result<Bytes>> frames = query_mirrors(
      mirrors,
      wire::encode_message(memory::SiteFenceRequest{config.get_membership_number() + 1, step}));
  std::vector<Principal> completed_mirrors;
  std::string failures;
  for (size_t index = 0; index < mirrors.size(); ++index) {
    const auto reply =
        wire::decode_message<std::variant<memory::SiteFenceReply>>(frames[index].value_or(Bytes()));
    if (!reply) {
      failures += fmt::format("\n  {}: {}", to_string(mirrors[index]),
                              frames[index] ? "malformed reply" : frames[index].error().message);
    } else if (const std::string& node = std::get<0>(*reply).running_node; node.empty()) {
      completed_mirrors.push_back(mirrors[index]);
    } else {
      return make_error(ErrorCode::kUnavailable,
                        "the old site is not stopped: {} has just heard from {} of that site, so "
                        "nothing was promoted. The memory nodes that answered are sealed. Make the "
                        "others reachable from this host, or stop them and give up the orders that "
                        "only they hold, and repeat the command",
                        to_string(mirrors[index]), node);
    }
  }
  const size_t quorum = memory::get_fence_quorum(config.list_standby_mirrors().size());
  if (completed_mirrors.size() < std::max<size_t>(quorum, 1)) {
    return make_error(ErrorCode::kUnavailable,
                      "{} of the standby's mirrors answered, but the fence needs {}; start them "
                      "and repeat the command:{}",
                      completed_mirrors.size(), quorum, failures);
  }
  return completed_mirrors;
}

}  // namespace

Result<> fence_standby(const config::ClusterConfig& config, const MirrorQuery& query_mirrors,
                       bool is_old_site_sealed) {
  Result<std::vector<Principal>> mirrors;
  for (const MirrorId id : config.list_standby_mirrors()) {
    mirrors->push_back(to_principal(id));
  }
  if (!is_old_site_sealed) {
    mirrors = run_step(config, query_mirrors, *mirrors, SiteFenceStep::kCheckSilence);
    FENCELINE_RETURN_IF_ERROR(mirrors);
  }
  FENCELINE_RETURN_IF_ERROR(
      run_step(config, query_mirrors, *mirrors,
               is_old_site_sealed ? SiteFenceStep::kFence : SiteFenceStep::kFenceIfSilent));
  return {};
}

Result<> fence_standby(const config::ClusterConfig& config, const crypto::PrivateKey& operator_key,
                       bool is_old_site_sealed) {
  const auto query_mirrors = [&](const std::vector<Principal>& mirrors, ByteView frame) {
    net::NodeQuery query{mirrors, copy_bytes(frame), memory::SiteFenceReply::kType, kReplyTimeout};
    if (is_old_site_sealed) {
      // Trading has stopped, so a mirror that hangs must not cost the whole timeout.
      query.completes_quorum = [missing_count = memory::get_fence_quorum(mirrors.size())](
                                   ByteView /*reply*/) mutable { return --missing_count == 0; };
    }
    return net::query_nodes(config, operator_key, query);
  };
  return fence_standby(config, query_mirrors, is_old_site_sealed);
}

}  // namespace fenceline::history
