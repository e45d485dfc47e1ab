// One request to many nodes in parallel, for commands and tools.
//
// Thread: any. Each call blocks and uses its own connections.
#pragma once

#include <functional>
#include <vector>

#include "config/cluster_config.h"

namespace fenceline::net {

struct NodeQuery {
  // Replicas and memory nodes; each is dialled at its NodeConfig::port.
  std::vector<Principal> nodes;
  // A frame, as wire::encode_message returns it.
  Bytes request;
  // The first frame of this type is a node's reply; other frames are ignored.
  wire::MessageType reply_type = 0;
  // It starts when the nodes' names are resolved, or a majority of each role has replied.
  Duration timeout = std::chrono::seconds(1);
  // If set, it gets each reply. Once it returns true, the other nodes have only
  // `timeout_after_quorum`.
  std::function<bool(ByteView)> completes_quorum;
  Duration timeout_after_quorum = std::chrono::seconds(1);
  // `request` and the replies must have one layout in all of these.
  wire::LinkFormats formats{.newest = wire::get_oldest_format()};
};

// Returns, in the order of query.nodes, each node's reply frame or the reason that it gave none.
// A node gets one attempt, so only a silent node takes the whole timeout.
[[nodiscard]] std::vector<Result<Bytes>> query_nodes(const config::ClusterConfig& config,
                                                     const crypto::PrivateKey& key,
                                                     const NodeQuery& query);

// Returns the metrics of each of `nodes`. `key` is the operator's, the stream's or a node's.
[[nodiscard]] std::vector<Result<Metrics>> query_status(const config::ClusterConfig& config,
                                                        const crypto::PrivateKey& key,
                                                        const std::vector<Principal>& nodes,
                                                        Duration timeout);

}  // namespace fenceline::net
