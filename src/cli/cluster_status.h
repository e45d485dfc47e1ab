// The state of a cluster, derived from the metrics of its nodes. Replicas may lie, so the epoch
// comes from the memory nodes and progress from a witness quorum.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "memory/protocol/protocol.h"

namespace fenceline::cli {

struct NodeStatus {
  Principal node;
  // The error says why the node is down.
  Result<Metrics> metrics;

  // "down", or monitoring::NodeHealth::state.
  [[nodiscard]] std::string_view get_state() const;
  [[nodiscard]] bool is_committing() const {
    return metrics && metrics->get_value("committing") != 0;
  }
  // It waits to rejoin with a disk that may lack acknowledged orders.
  [[nodiscard]] bool has_lost_store() const {
    return get_state() == "waiting" && metrics->get_value("store_lost") != 0;
  }
};

struct StandbyStatus {
  std::string site;
  // The lowest lag of its mirrors; empty if none answered.
  std::optional<Duration> lag;
  // One of its mirrors is current.
  bool is_current = false;
  // Enough of its servers answer, and read the active format, to be promoted and to trade, and it
  // holds the retained history.
  bool is_ready = false;
  // No majority of the active memory nodes has stored its mirrors, so it would fence nothing.
  bool is_unknown_to_nodes = false;
  // The active site retains the slots before this one, and the standby's mirrors lack them.
  std::optional<uint64_t> late_first_slot;
  // A node has entered a generation, which the cluster file does not show.
  bool is_promoted = false;
};
// Why the standby site keeps this one from trading.
enum class SiteFenceState : uint8_t { kNone, kAwaitingStandby, kFenced, kReplaced };
// The command that trading waits for, unless a memory node returns with an intact disk.
enum class DiskRecovery : uint8_t { kNone, kVoteFromDisk, kAcceptLoss };

struct ClusterStatus {
  std::vector<NodeStatus> nodes;
  std::vector<NodeStatus> mirrors;
  // The replicas and memory nodes of the standby site. Its mirrors are among `mirrors`.
  std::vector<NodeStatus> standby_nodes;
  std::optional<StandbyStatus> standby;
  // The highest format of the log and of the memory nodes' stores, or 0 if it is unknown.
  uint64_t active_format = 0;
  // Empty if no memory node answered.
  std::optional<Epoch> epoch;
  // The highest history generation of a memory node; empty if none answered.
  std::optional<uint64_t> generation;
  // The lowest slot that a healthy memory node retains and no majority has removed, and the rule of
  // that node.
  uint64_t first_slot = 1;
  memory::RetentionRule retention;
  uint64_t last_slot = 0;
  // The number of the last applied config::RegistryChange.
  uint64_t registry_number = 0;
  uint64_t stream_key_number = 0;
  // The log's active format; 0 if it is unknown.
  uint64_t log_format = 0;
  bool is_committing = false;
  // The operator has suspended all clients, apart from exceptions.
  bool is_halted = false;
  uint64_t suspended_client_count = 0;
  DiskRecovery disk_recovery = DiskRecovery::kNone;
  SiteFenceState site_fence = SiteFenceState::kNone;
  // How many more nodes of each kind can fail while trading continues.
  uint32_t tolerable_replica_failures = 0;
  uint32_t tolerable_memory_node_failures = 0;
  // The zones whose loss would now stop trading or lose orders. Absent unless every node has a
  // zone.
  std::optional<std::vector<std::string>> critical_zones;

  [[nodiscard]] std::vector<Principal> list_reachable_nodes(Role role) const;
};

// For example "500000000000 bytes of history".
[[nodiscard]] std::string describe_retention(const memory::RetentionRule& rule);

// Queries a cluster with one key.
class StatusReader {
 public:
  // Uses the operator's key, a node's or a subscriber's, whichever `directory` holds.
  [[nodiscard]] static Result<StatusReader> open(const std::filesystem::path& directory);
  StatusReader(config::ClusterConfig config, const crypto::PrivateKey& key)
      : config_(std::move(config)), key_(key) {}

  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] const crypto::PrivateKey& get_key() const { return key_; }
  // Takes at most a second, however many nodes are silent.
  [[nodiscard]] ClusterStatus read_status() const;

 private:
  config::ClusterConfig config_;
  crypto::PrivateKey key_;
};

}  // namespace fenceline::cli
