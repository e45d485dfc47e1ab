// The releases that a cluster's processes report. A lying replica or a subscriber can claim any.
#pragma once

#include <map>

#include "cli/cluster_status.h"

namespace fenceline::cli {

// The text is escaped and of bounded length.
struct ProcessRelease {
  // Such as "replica-1" or "gateway@trading-1/4711".
  std::string name;
  std::string version;
  uint64_t newest_format = 0;

  bool operator<(const ProcessRelease& other) const {
    return std::tie(name, version, newest_format) <
           std::tie(other.name, other.version, other.newest_format);
  }
};

// `node` has answered.
[[nodiscard]] ProcessRelease get_node_release(const NodeStatus& node);

struct ConnectedReaders {
  // The gateways and subscribers, by name.
  std::vector<ProcessRelease> releases;
  // The memory nodes and mirrors that answered the status request, but not this one.
  std::map<Principal, Error> failed_nodes;
};

// Asks the memory nodes and mirrors that `status` shows as reachable. `key` is the operator's.
[[nodiscard]] ConnectedReaders query_readers(const config::ClusterConfig& config,
                                             const crypto::PrivateKey& key,
                                             const ClusterStatus& status);

}  // namespace fenceline::cli
