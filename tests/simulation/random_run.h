// One seed of the simulator: a random cluster, load and fault schedule, then the liveness phase.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "checker/availability.h"

namespace fenceline::simulation {

// The runs of this seed and above also rotate the stream key.
inline constexpr uint64_t kFirstRotatingSeed = 1'000'000'000;

struct RunResult {
  std::vector<std::string> violations;
  // The longest waits of each operation that exceed `wait_report_threshold`.
  std::vector<std::string> long_waits;
  size_t acknowledged_count = 0;
  // Equal for equal seeds.
  uint64_t traffic_hash = 0;
};

[[nodiscard]] RunResult run_seed(uint64_t seed, bool is_verbose,
                                 Duration wait_report_threshold = checker::kMaxWaitTime);

}  // namespace fenceline::simulation
