// Queries the nodes of a running cluster, local or remote.
//
// Thread: any. Each query blocks and uses its own connections.
#pragma once

#include <filesystem>
#include <map>

#include "base/metrics.h"
#include "config/cluster_config.h"
#include "memory/protocol/protocol.h"

namespace fenceline::harness {

inline Principal make_replica(uint32_t index) { return {Role::kReplica, index}; }
inline Principal make_memory_node(uint32_t index) { return {Role::kMemoryNode, index}; }

// Holds only the nodes that answered.
using ClusterMetrics = std::map<Principal, Metrics>;

class ClusterObserver {
 public:
  ClusterObserver(config::ClusterConfig config, const crypto::PrivateKey& key)
      : config_(std::move(config)), key_(key) {}

  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] const crypto::PrivateKey& get_key() const { return key_; }
  [[nodiscard]] std::vector<Principal> list_nodes(Role role) const;

  [[nodiscard]] ClusterMetrics query_metrics(const std::vector<Principal>& nodes) const;
  // Returns 0 if `node` does not answer.
  [[nodiscard]] uint64_t query_metric(Principal node, std::string_view name,
                                      std::string_view label_value = {}) const;
  [[nodiscard]] std::map<Principal, memory::SummaryReply> query_summaries(
      const std::vector<Principal>& memory_nodes) const;
  // The leader of the highest term that a memory node reports.
  [[nodiscard]] Result<Principal> find_leader() const;
  // Asks only `nodes`, which avoids waiting for a node that is known to be paused.
  [[nodiscard]] Result<Principal> find_leader(const std::vector<Principal>& nodes) const;

 private:
  config::ClusterConfig config_;
  crypto::PrivateKey key_;
};

}  // namespace fenceline::harness
