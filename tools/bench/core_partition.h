// Keeps the consumers behind mirrors off the cores of the nodes and the clients, as separate
// machines would. Threads and processes inherit the affinity of the thread that starts them.
//
// Thread: the one that starts the cluster and the load.
#pragma once

#include <sched.h>

#include <functional>

#include "fenceline/result.h"

namespace fenceline::bench {

class CorePartition {
 public:
  // Takes the last `consumer_core_count` cores from the calling thread, which must keep one. With 0
  // it does nothing.
  explicit CorePartition(size_t consumer_core_count);
  CorePartition(const CorePartition&) = delete;
  CorePartition& operator=(const CorePartition&) = delete;
  // Returns them.
  ~CorePartition();

  // Whatever `start` starts runs on the consumers' cores.
  [[nodiscard]] Result<> start_consumers(const std::function<Result<>()>& start) const;

 private:
  cpu_set_t all_cores_{};
  cpu_set_t trading_cores_{};
  cpu_set_t consumer_cores_{};
};

}  // namespace fenceline::bench
