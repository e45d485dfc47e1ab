// A cluster file with the latest node entries that any client or subscriber of the process has
// verified. New ones start from it, so they reach nodes that have moved since the file was loaded.
// After a promotion it is the file of the promoted site.
//
// Invariant: neither the membership nor a node's (key_version, move_count) ever falls. Each change
// by the operator adds one immutable snapshot. Thread: any. There is no lock that a forked child
// could inherit.
#pragma once

#include <atomic>

#include "config/latest_generation.h"

namespace fenceline::config {

class LatestConfig {
 public:
  // `state_directories` hold the LatestGeneration.
  explicit LatestConfig(ClusterConfig config,
                        const std::vector<std::filesystem::path>& state_directories = {});
  LatestConfig(const LatestConfig&) = delete;
  LatestConfig& operator=(const LatestConfig&) = delete;
  ~LatestConfig();

  // The result never changes, and lives as long as this object.
  [[nodiscard]] const ClusterConfig& get_config() const { return latest_.load()->config; }
  // `entry` is authentic. It has no effect unless it is later than the known one.
  void record_node(Principal node, const NodeConfig& entry);
  // The operator has started a generation of `membership`. If that is later than the current one,
  // the standby takes its place, and no later process of these directories trusts an earlier one.
  void record_membership(uint64_t membership);
  // Takes a later membership, or else the standby and later node entries, from the verified `file`
  // of the same cluster.
  void record_file(const ClusterConfig& file);
  [[nodiscard]] LatestGeneration& get_generation() { return generation_; }

 private:
  struct Snapshot {
    ClusterConfig config;
    const Snapshot* previous = nullptr;
  };

  // Appends the result of `update` for the latest snapshot, until that is nullopt.
  template <typename Update>
  void update_config(const Update& update);

  LatestGeneration generation_;
  // Owns all snapshots.
  std::atomic<const Snapshot*> latest_;
};

}  // namespace fenceline::config
