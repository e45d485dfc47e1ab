// A cluster of real processes on loopback, in a temporary directory and on free ports, with fault
// injection. The destructor kills the processes and removes their files.
//
// Thread: one thread creates it and makes every call; the nodes die when that thread exits.
#pragma once

#include <map>
#include <memory>

#include "base/metrics.h"
#include "config/cluster_generator.h"
#include "harness/cluster_observer.h"
#include "harness/files.h"
#include "harness/port_range.h"
#include "harness/process.h"
#include "harness/proxy_network.h"

namespace fenceline::harness {

enum class ReplicaProgram {
  kProduction,
  // fenceline-faulty, which is correct until LocalCluster::start_lie.
  kFaulty,
  // fenceline-echo, the latency floor. No memory node starts.
  kEcho,
};

struct LocalClusterOptions {
  // The hosts and base_port are ignored. Each mirror takes two of the last spare ports, and its
  // links lead through no proxy of its own.
  config::ClusterOptions cluster;
  ReplicaProgram replica_program = ReplicaProgram::kProduction;
  // LocalCluster::get_network needs a value other than kNone.
  ProxyScope proxy_scope = ProxyScope::kNone;
  // A cluster directory whose cluster file and keys replace the generated ones, except for the
  // ports and the runtime directory. Its node counts must be those of `cluster`.
  std::filesystem::path imported_directory;
};

class LocalCluster {
 public:
  // Writes the cluster directory and formats the memory nodes. No node runs yet.
  [[nodiscard]] static Result<std::unique_ptr<LocalCluster>> create(LocalClusterOptions options);
  ~LocalCluster();

  // Starts every server that is not running, and waits until all replicas commit and all mirrors
  // are current.
  [[nodiscard]] Result<> start_all_nodes();

  // The value of --cluster for clients and commands.
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  [[nodiscard]] const config::ClusterConfig& get_config() const { return observer_.get_config(); }
  // Its queries bypass the proxies, so they reach partitioned nodes.
  [[nodiscard]] ClusterObserver& get_observer() { return observer_; }
  [[nodiscard]] ProxyNetwork& get_network();
  // A reserved port that no node uses; `index` is below PortRange::kSparePortCount.
  [[nodiscard]] uint16_t get_spare_port(uint16_t index) const {
    return ports_.get_spare_port(index);
  }

  // Starts `node` on its current disk, after killing its process if one runs.
  [[nodiscard]] Result<> start_node(Principal node);
  [[nodiscard]] Result<> start_node(Principal node, const ProcessOptions& options);
  [[nodiscard]] ProcessOptions get_process_options(Principal node) const;
  // Sends SIGKILL to all of `nodes` before it waits for any.
  void kill_nodes(const std::vector<Principal>& nodes);
  // Sends SIGTERM and returns the exit code.
  [[nodiscard]] Result<int> stop_node(Principal node);
  void pause_node(Principal node);
  void resume_node(Principal node);
  // `behavior` is a name from workloads/README.md, or "honest".
  [[nodiscard]] Result<> start_lie(ReplicaId replica, std::string_view behavior);

  // Copies the data directory for restore_disk. A running node is paused during the copy.
  [[nodiscard]] Result<> snapshot_disk(MemoryNodeId id);
  // These three need the node to be down. erase_disk erases the runtime directory too.
  [[nodiscard]] Result<> restore_disk(MemoryNodeId id);
  [[nodiscard]] Result<> erase_disk(MemoryNodeId id);
  void erase_runtime_directory(MemoryNodeId id);

  // Null if `node` was killed, stopped or never started.
  [[nodiscard]] Process* find_process(Principal node);
  // Nodes whose process exited without kill_nodes or stop_node.
  [[nodiscard]] std::vector<Principal> find_crashed_nodes();
  // Standard output and standard error of all processes that ran as `node`.
  [[nodiscard]] std::string read_log(Principal node) const;
  // The last few kilobytes of that log.
  [[nodiscard]] std::string read_log_tail(Principal node) const;

  // Limits the history on each memory node to `max_bytes`.
  [[nodiscard]] Result<> set_retention(uint64_t max_bytes);
  // Runs `fenceline <arguments> --cluster <directory>`.
  [[nodiscard]] Result<CommandResult> run_cli(std::vector<std::string> arguments,
                                              std::string_view input = {}) const;

 private:
  LocalCluster(ReplicaProgram replica_program, TemporaryDirectory directory, PortRange ports,
               ClusterObserver observer);
  [[nodiscard]] std::filesystem::path get_log_path(Principal node) const;
  [[nodiscard]] std::filesystem::path get_snapshot_path(MemoryNodeId id) const;
  [[nodiscard]] Result<> wait_for_nodes(const std::vector<Principal>& nodes,
                                        std::string_view expected_action,
                                        bool (*is_satisfied)(const Metrics&));

  ReplicaProgram replica_program_;
  // Removes the files if this process dies without running the destructor.
  std::optional<Process> cleanup_process_;
  TemporaryDirectory directory_;
  PortRange ports_;
  ClusterObserver observer_;
  std::unique_ptr<ProxyNetwork> network_;
  std::map<Principal, Process> processes_;
};

}  // namespace fenceline::harness
