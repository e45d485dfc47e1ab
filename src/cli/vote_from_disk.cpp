#include "cli/vote_from_disk.h"

#include "base/error.h"
#include "history/cluster_snapshot.h"
#include "net/status_query.h"

namespace fenceline::cli {
namespace {

// The rule of memory::lacks_witnessed_rejoin, for memory nodes that cannot reach each other.
bool has_seen_later_rejoin(const NodeStatus& witness, const NodeStatus& node) {
  if (witness.node.role != Role::kMemoryNode || node.node.role != Role::kMemoryNode ||
      !witness.metrics || !node.metrics || witness.metrics->get_value("sealed") != 0) {
    return false;
  }
  const std::string name = to_string(node.node);
  return witness.metrics->get_value("history_generation") ==
             node.metrics->get_value("history_generation") &&
         witness.metrics->get_value("node_rejoins", name) >
             node.metrics->get_value("node_rejoins", name);
}

void exclude_former_stores(OperatorClient& client) {
  const std::vector<NodeStatus> nodes = client.get_status().nodes;
  for (const NodeStatus& node : nodes) {
    const auto witness = std::ranges::find_if(
        nodes, [&](const NodeStatus& peer) { return has_seen_later_rejoin(peer, node); });
    if (witness != nodes.end()) {
      client.exclude_node(
          node.node,
          {ErrorCode::kUnavailable,
           fmt::format(
               "the disk is old or empty and cannot vote, because {} has seen a later "
               "rejoin; start the node with its current disk, or let it rejoin from {} peers",
               to_string(witness->node), client.get_config().get_quorums().memory_majority)});
    }
  }
}

// A node that lost data before its last restart keeps abstaining from the epochs of that data.
Result<> check_voting_majority(const OperatorClient& client) {
  const net::NodeQuery query{.nodes = client.get_status().list_reachable_nodes(Role::kMemoryNode),
                             .request = wire::encode_message(memory::SummaryRequest{}),
                             .reply_type = memory::SummaryReply::kType};
  const std::vector<Result<Bytes>> frames =
      net::query_nodes(client.get_config(), client.get_key(), query);
  uint32_t voting_count = 0;
  std::string failures;
  for (size_t index = 0; index < frames.size(); ++index) {
    const auto reply =
        wire::decode_message<std::variant<memory::SummaryReply>>(frames[index].value_or(Bytes()));
    if (reply && std::get<0>(*reply).table.voting_state == memory::VotingState::kVoting) {
      ++voting_count;
    } else {
      failures += fmt::format("\n  {}: {}", to_string(query.nodes[index]),
                              reply ? "it has not recovered from an earlier loss of its data"
                                    : "it has stopped answering");
    }
  }
  if (voting_count >= client.get_config().get_quorums().memory_majority) {
    return {};
  }
  const Result<history::ClusterSnapshot> snapshot =
      history::ClusterSnapshot::take({client.get_directory()});
  FENCELINE_RETURN_IF_ERROR(snapshot);
  if (snapshot->is_complete()) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable,
                    "no majority of the memory nodes can vote on the newest orders; start another "
                    "memory node, or run `fenceline admin accept-loss` if their disks are lost:{}",
                    failures);
}

}  // namespace

Result<> vote_from_disk(OperatorClient& client, const memory::VoteFromDisk& command) {
  exclude_former_stores(client);
  // A node that already votes confirms the command too.
  FENCELINE_RETURN_IF_ERROR(client.command_memory_majority({command}));
  return check_voting_majority(client);
}

}  // namespace fenceline::cli
