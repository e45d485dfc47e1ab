// A cluster file with the latest node entries that any client or subscriber of the process has
// verified. New ones start from it, so they reach nodes that have moved since the file was loaded.
//
// Invariant: a node's (key_version, move_count) never falls. Each change by the operator adds one
// immutable snapshot. Thread: any. There is no lock that a forked child could inherit.
#pragma once

#include <atomic>

#include "config/latest_generation.h"

namespace fenceline::config {

class LatestConfig {
 public:
  // `state_directories` hold the LatestGeneration.
  explicit LatestConfig(ClusterConfig config,
                        const std::vector<std::filesystem::path>& state_directories = {})
      : generation_(state_directories, config.id), latest_(new Snapshot{std::move(config)}) {}
  LatestConfig(const LatestConfig&) = delete;
  LatestConfig& operator=(const LatestConfig&) = delete;
  ~LatestConfig();

  // The result never changes, and lives as long as this object.
  [[nodiscard]] const ClusterConfig& get_config() const { return latest_.load()->config; }
  // `entry` is authentic. It has no effect unless it is later than the known one.
  void record_node(Principal node, const NodeConfig& entry);
  [[nodiscard]] LatestGeneration& get_generation() { return generation_; }

 private:
  struct Snapshot {
    ClusterConfig config;
    const Snapshot* previous = nullptr;
  };

  LatestGeneration generation_;
  // Owns all snapshots.
  std::atomic<const Snapshot*> latest_;
};

}  // namespace fenceline::config
