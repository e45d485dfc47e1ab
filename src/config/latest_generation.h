// The latest history generation in which the users of one cluster directory have seen the cluster
// serve. It keeps them from a site that still runs an earlier generation, also after a restart.
//
// Invariant: the number never falls. Each generation is one empty file, so concurrent processes
// need no lock. Thread: any.
#pragma once

#include <atomic>
#include <filesystem>

#include "config/cluster_config.h"

namespace fenceline::config {

class LatestGeneration {
 public:
  // Keeps a copy of the number under each of `directories`. With none, only this object has it.
  LatestGeneration(const std::vector<std::filesystem::path>& directories,
                   const ClusterId& cluster_id);

  // Includes what other processes have recorded. Compare the result only with answers to requests
  // that are sent after this call: an earlier answer can precede that generation's start.
  [[nodiscard]] uint64_t load_number() const;
  // A quorum has shown that generation `number` is active. A directory that refuses the write is
  // skipped, because a read-only cluster directory must not stop trading.
  void record_number(uint64_t number);
  // The error for nodes that serve `served_number`, which is below `latest_number`. It names the
  // files that hold the latter.
  [[nodiscard]] Error make_refusal(uint64_t served_number, uint64_t latest_number) const;

 private:
  std::vector<std::filesystem::path> directories_;
  std::atomic<uint64_t> recorded_number_ = 0;
};

// The same error, without files.
[[nodiscard]] Error make_outdated_generation_error(uint64_t served_number, uint64_t latest_number);

}  // namespace fenceline::config
