#include "cli/operator_client.h"

#include <thread>

#include <fmt/format.h>

#include "base/error.h"
#include "cli/directory_lock.h"
#include "cli/write_text.h"
#include "config/cluster_directory.h"
#include "consensus/operator_protocol.h"
#include "history/operator_log.h"
#include "net/status_query.h"

namespace fenceline::cli {
namespace {

constexpr std::chrono::seconds kCommandTimeout(20);
constexpr std::chrono::milliseconds kPollPeriod(20);

// Each returns why the node refused, or nullopt if it accepted.
std::optional<std::string> get_refusal(const memory::OperatorReply& reply) {
  return reply.is_accepted ? std::nullopt : std::optional(reply.message);
}

std::optional<std::string> get_refusal(const session::OperatorReply& reply) {
  return reply.error.empty() ? std::nullopt : std::optional(fmt::format("{:?}", reply.error));
}

std::optional<std::string> get_refusal(const consensus::TransferLeadershipReply& reply) {
  return reply.is_accepted ? std::nullopt
                           : std::optional(fmt::format("it is in term {}", reply.current_term));
}

template <typename Reply>
std::optional<std::string> decode_refusal(ByteView frame) {
  const auto reply = wire::decode_message<std::variant<Reply>>(frame);
  return reply ? get_refusal(std::get<Reply>(*reply)) : "its reply is malformed";
}

std::string describe_unreachable_nodes(const ClusterStatus& status, Role role) {
  std::string text;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == role && !node.metrics) {
      text += fmt::format("\n  {}: {}", to_string(node.node), node.metrics.error().message);
    }
  }
  return text;
}

}  // namespace

Result<OperatorClient> OperatorClient::open(const std::filesystem::path& directory) {
  Result<OperatorClient> client = open_without_status(directory);
  FENCELINE_RETURN_IF_ERROR(client);
  client->status_ = client->reader_.read_status();
  return client;
}

Result<OperatorClient> OperatorClient::open_without_status(const std::filesystem::path& directory) {
  Result<FileDescriptor> lock = lock_cluster_directory(directory);
  FENCELINE_RETURN_IF_ERROR(lock);
  Result<config::ClusterConfig> config = config::load_config(directory);
  FENCELINE_RETURN_IF_ERROR(config);
  const Result<crypto::PrivateKey> key = config::load_key(directory, kOperatorPrincipal);
  FENCELINE_RETURN_IF_ERROR(key);
  OperatorClient client(directory, std::move(*lock), StatusReader(std::move(*config), *key));
  for (const Principal node : client.get_config().list_nodes()) {
    client.status_.nodes.push_back({node, Metrics{}});
  }
  return client;
}

Result<> OperatorClient::require_reachable_nodes(Role role, size_t required_count) const {
  if (status_.list_reachable_nodes(role).size() < required_count) {
    return make_error(ErrorCode::kUnavailable,
                      "the command was not sent, because it needs {} nodes; start more of these:{}",
                      required_count, describe_unreachable_nodes(status_, role));
  }
  return {};
}

Result<> OperatorClient::require_quorums() const {
  const config::Quorums quorums = get_config().get_quorums();
  FENCELINE_RETURN_IF_ERROR(require_reachable_nodes(Role::kReplica, quorums.witness));
  return require_reachable_nodes(Role::kMemoryNode, quorums.memory_majority);
}

template <typename Reply, typename Request>
Result<> OperatorClient::send_command(Role role, const Request& request,
                                      size_t required_count) const {
  size_t accepted_count = 0;
  const auto count_reply = [&](ByteView frame) {
    return !decode_refusal<Reply>(frame) && ++accepted_count == required_count;
  };
  const net::NodeQuery query{.nodes = status_.list_reachable_nodes(role),
                             .request = wire::encode_message(request),
                             .reply_type = Reply::kType,
                             .timeout = kCommandTimeout,
                             .completes_quorum = count_reply};
  FENCELINE_RETURN_IF_ERROR(require_reachable_nodes(role, required_count));
  std::string failures = describe_unreachable_nodes(status_, role);
  const std::vector<Result<Bytes>> frames =
      net::query_nodes(get_config(), reader_.get_key(), query);
  for (size_t index = 0; index < frames.size(); ++index) {
    if (const std::optional<std::string> refusal =
            frames[index] ? decode_refusal<Reply>(*frames[index]) : frames[index].error().message) {
      failures += fmt::format("\n  {}: {}", to_string(query.nodes[index]), *refusal);
    }
  }
  if (accepted_count < required_count) {
    return make_error(
        ErrorCode::kUnavailable,
        "{} nodes confirmed the command, but it needs {}; resolve these and repeat it:{}",
        accepted_count, required_count, failures);
  }
  if (!failures.empty() && role == Role::kMemoryNode) {
    write_diagnostic("fenceline: warning: these nodes did not take the command:{}\n", failures);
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
    if (leader == replica.value_or(leader) && status_.nodes[leader.value].metrics &&
        (replica || (offset < get_config().get_replica_count() &&
                     (status_.nodes[leader.value].is_committing() || !status_.is_committing)))) {
      return *term + offset;
    }
  }
  return make_error(
      ErrorCode::kUnavailable, "{} running; `fenceline status` lists the replicas",
      replica ? to_string(to_principal(*replica)) + " is not" : "no other replica is");
}

Result<ReplicaId> OperatorClient::transfer_leadership(std::optional<ReplicaId> successor) const {
  Result<uint64_t> term = get_current_term();
  FENCELINE_RETURN_IF_ERROR(term);
  const ReplicaId predecessor = get_config().get_leader(*term);
  if (predecessor != successor || !status_.nodes[predecessor.value].metrics) {
    term = find_next_term(successor);
    FENCELINE_RETURN_IF_ERROR(term);
    const Result<> sent = send_command<consensus::TransferLeadershipReply>(
        Role::kReplica, consensus::TransferLeadership{*term}, get_config().get_quorums().witness);
    // The replicas refuse a term that a timeout has started meanwhile.
    if (!sent && reader_.read_status().epoch.value_or(Epoch{}).term < *term) {
      return tl::make_unexpected(sent.error());
    }
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const ClusterStatus status = reader_.read_status();
    const uint64_t current_term = status.epoch.value_or(Epoch{}).term;
    const ReplicaId leader = get_config().get_leader(current_term);
    if (current_term < *term || !status.is_committing ||
        status.nodes[leader.value].get_state() != "leader") {
      std::this_thread::sleep_for(kPollPeriod);
    } else if (successor ? leader == *successor : leader != predecessor) {
      return leader;
    } else {
      return make_error(ErrorCode::kUnavailable,
                        "replica-{} lost term {} at once, and replica-{} leads; read the logs of "
                        "the replicas",
                        get_config().get_leader(*term).value, *term, leader.value);
    }
  }
  return make_error(ErrorCode::kTimeout,
                    "term {} did not start within {} s; see `fenceline status`", *term,
                    kCommandTimeout.count());
}

template <typename Reply, typename Request>
Result<Reply> OperatorClient::read_agreed_reply(const Request& request,
                                                std::string_view subject) const {
  FENCELINE_RETURN_IF_ERROR(require_quorums());
  const net::NodeQuery query{.nodes = status_.list_reachable_nodes(Role::kReplica),
                             .request = wire::encode_message(request),
                             .reply_type = Reply::kType};
  const TimePoint deadline = std::chrono::steady_clock::now() + kCommandTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    std::map<std::string, uint32_t> vote_counts;
    std::optional<Reply> newest;
    for (const Result<Bytes>& frame : net::query_nodes(get_config(), get_key(), query)) {
      const auto message = wire::decode_message<std::variant<Reply>>(frame.value_or(Bytes()));
      const Reply reply = message ? std::get<Reply>(*message) : Reply{};
      if (reply.is_current &&
          ++vote_counts[std::string(to_string_view(*frame))] >=
              get_config().get_quorums().witness &&
          (!newest || newest->registry_number < reply.registry_number)) {
        newest = reply;
      }
    }
    if (newest) {
      return *newest;
    }
    std::this_thread::sleep_for(kPollPeriod);
  }
  return make_error(ErrorCode::kTimeout,
                    "the command was not sent, because no {} replicas agreed on {} within {} s; "
                    "see `fenceline status`",
                    get_config().get_quorums().witness, subject, kCommandTimeout.count());
}

Result<session::ClientRegistration> OperatorClient::read_registration(ClientId id) const {
  return read_agreed_reply<session::ClientRegistration>(
      session::RegistrationQuery{id}, fmt::format("the key of client {}", id.value));
}

Result<session::AccessRegistration> OperatorClient::read_access() const {
  return read_agreed_reply<session::AccessRegistration>(session::AccessQuery{}, "the subscribers");
}

Result<learner::Membership> OperatorClient::read_membership() const {
  using Reply = session::NodeReplacements;
  FENCELINE_RETURN_IF_ERROR(require_quorums());
  // The replacements follow the registration of any client.
  const net::NodeQuery query{.nodes = status_.list_reachable_nodes(Role::kReplica),
                             .request = wire::encode_message(session::RegistrationQuery{}),
                             .reply_type = Reply::kType};
  learner::Membership membership(get_config());
  uint32_t reply_count = 0;
  for (const Result<Bytes>& frame : net::query_nodes(get_config(), get_key(), query)) {
    const auto reply = wire::decode_message<std::variant<Reply>>(frame.value_or(Bytes()));
    if (reply && std::ranges::all_of(std::get<Reply>(*reply).changes, [&](const auto& change) {
          return membership.add_change(change);
        })) {
      ++reply_count;
    }
  }
  if (reply_count < get_config().get_quorums().witness) {
    return make_error(
        ErrorCode::kUnavailable,
        "the command was not sent, because {} replicas reported the nodes' keys and it "
        "needs {}; see `fenceline status`",
        reply_count, get_config().get_quorums().witness);
  }
  return membership;
}

Result<config::SignedRegistryChange> OperatorClient::change_registry(const RegistryAction& action,
                                                                     uint64_t last_number) const {
  FENCELINE_RETURN_IF_ERROR(require_quorums());
  const config::SignedRegistryChange change = config::sign_statement(
      config::RegistryChange{last_number + 1, action}, get_config().id, reader_.get_key());
  if (const Result<> sent = send_command<session::OperatorReply>(
          Role::kReplica, session::RegistryChangeRequest{change},
          get_config().get_quorums().witness);
      !sent) {
    return make_error(sent.error().code, "{}\nUnless it was refused, the change can still apply.",
                      sent.error().message);
  }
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

void OperatorClient::exclude_node(Principal node, Error reason) {
  std::ranges::find(status_.nodes, node, &NodeStatus::node)->metrics =
      tl::make_unexpected(std::move(reason));
}

}  // namespace fenceline::cli
