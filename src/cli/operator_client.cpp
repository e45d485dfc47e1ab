#include "cli/operator_client.h"

#include <thread>

#include <fmt/format.h>

#include "base/error.h"
#include "config/cluster_directory.h"
#include "consensus/operator_protocol.h"
#include "history/operator_log.h"
#include "net/status_query.h"
#include "session/client_protocol.h"

namespace fenceline::cli {
namespace {

constexpr std::chrono::seconds kCommandTimeout(20);

// Each returns why the node refused, or nullopt if it accepted.
std::optional<std::string> get_refusal(const memory::OperatorReply& reply) {
  return reply.is_accepted ? std::nullopt : std::optional(reply.message);
}

std::optional<std::string> get_refusal(const sequencer::OperatorReply& reply) {
  return reply.error.empty() ? std::nullopt : std::optional(fmt::format("{:?}", reply.error));
}

std::optional<std::string> get_refusal(const consensus::TransferLeadershipReply& reply) {
  return reply.is_accepted ? std::nullopt
                           : std::optional(fmt::format("it is in term {}", reply.current_term));
}

}  // namespace

Result<OperatorClient> OperatorClient::open(const std::filesystem::path& directory) {
  Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const Result<crypto::PrivateKey> key = config::load_key(directory, kOperatorPrincipal);
  FENCELINE_RETURN_IF_ERROR(key);
  return OperatorClient(directory, StatusReader(std::move(*config), *key));
}

template <typename Reply, typename Request>
Result<> OperatorClient::send_command(Role role, const Request& request,
                                      size_t required_count) const {
  const net::NodeQuery query{.nodes = status_.list_reachable_nodes(role),
                             .request = wire::encode_message(request),
                             .reply_type = Reply::kType,
                             .timeout = kCommandTimeout};
  std::string failures;
  for (const NodeStatus& node : status_.nodes) {
    if (node.node.role == role && !node.metrics) {
      failures += fmt::format("\n  {}: {}", to_string(node.node), node.metrics.error().message);
    }
  }
  if (query.nodes.size() < required_count) {
    return make_error(ErrorCode::kUnavailable,
                      "the command was not sent, because it needs {} nodes; start more of these:{}",
                      required_count, failures);
  }
  const std::vector<Result<Bytes>> frames =
      net::query_nodes(get_config(), reader_.get_key(), query);
  size_t accepted_count = 0;
  for (size_t index = 0; index < frames.size(); ++index) {
    std::optional<std::string> refusal = "its reply is malformed";
    if (!frames[index]) {
      refusal = frames[index].error().message;
    } else if (const auto reply = wire::decode_message<std::variant<Reply>>(*frames[index])) {
      refusal = get_refusal(std::get<Reply>(*reply));
    }
    if (refusal) {
      failures += fmt::format("\n  {}: {}", to_string(query.nodes[index]), *refusal);
    } else {
      ++accepted_count;
    }
  }
  if (accepted_count < required_count) {
    return make_error(
        ErrorCode::kUnavailable,
        "{} nodes confirmed the command, but it needs {}; resolve these and repeat it:{}",
        accepted_count, required_count, failures);
  }
  if (!failures.empty() && role == Role::kMemoryNode) {
    fmt::print(stderr, "fenceline: warning: these nodes did not take the command:{}\n", failures);
  }
  return {};
}

Result<uint64_t> OperatorClient::get_current_term() const {
  if (!status_.epoch) {
    return make_error(ErrorCode::kUnavailable,
                      "no memory node answered ({}); see `fenceline status`",
                      status_.nodes.back().metrics.error().message);
  }
  return status_.epoch->term;
}

Result<uint64_t> OperatorClient::find_next_term(std::optional<ReplicaId> replica) const {
  const Result<uint64_t> term = get_current_term();
  FENCELINE_RETURN_IF_ERROR(term);
  for (uint32_t offset = 1; offset <= get_config().get_replica_count(); ++offset) {
    const ReplicaId leader = get_config().get_leader(*term + offset);
    if (leader == replica.value_or(leader) && status_.nodes[leader.value].metrics) {
      return *term + offset;
    }
  }
  return make_error(ErrorCode::kUnavailable, "{} running; `fenceline status` lists the replicas",
                    replica ? to_string(to_principal(*replica)) + " is not" : "no replica is");
}

Result<ReplicaId> OperatorClient::transfer_leadership(std::optional<ReplicaId> successor) const {
  if (successor && status_.epoch && get_config().get_leader(status_.epoch->term) == *successor) {
    return *successor;
  }
  const Result<uint64_t> term = find_next_term(successor);
  FENCELINE_RETURN_IF_ERROR(term);
  FENCELINE_RETURN_IF_ERROR(send_command<consensus::TransferLeadershipReply>(
      Role::kReplica, consensus::TransferLeadership{*term}, get_config().get_quorums().witness));
  const TimePoint deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const ClusterStatus status = reader_.read_status();
    if (status.epoch && status.epoch->term >= *term && status.is_committing) {
      return get_config().get_leader(status.epoch->term);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return make_error(ErrorCode::kTimeout,
                    "term {} did not start within {} s; see `fenceline status`", *term,
                    kCommandTimeout.count());
}

Result<config::SignedRegistryChange> OperatorClient::change_registry(
    const RegistryAction& action) const {
  const config::SignedRegistryChange change =
      config::sign_statement(config::RegistryChange{status_.registry_number + 1, action},
                             get_config().id, reader_.get_key());
  FENCELINE_RETURN_IF_ERROR(send_command<sequencer::OperatorReply>(
      Role::kReplica, sequencer::RegistryChangeRequest{change},
      get_config().get_quorums().witness));
  FENCELINE_RETURN_IF_ERROR(history::save_operator_record(directory_, change));
  return change;
}

Result<> OperatorClient::command_memory_majority(const memory::OperatorRequest& request) const {
  return command_memory_nodes(request, get_config().get_quorums().memory_majority);
}

Result<> OperatorClient::command_memory_nodes(const memory::OperatorRequest& request,
                                              size_t required_count) const {
  return send_command<memory::OperatorReply>(Role::kMemoryNode, request, required_count);
}

}  // namespace fenceline::cli
