// Reads the log, checks that each trading order of an OrderLoad has exactly one report, and
// measures the time from an order's scheduled send to its report.
#pragma once

#include <vector>

#include "fenceline/cluster.h"
#include "order_load.h"

namespace fenceline::engine_bench {

struct CheckedLog {
  uint64_t last_slot = 0;
  uint64_t order_count = 0;
  // Of each report, by the second of the load in which its order was due.
  std::vector<std::vector<Duration>> delays;
};

// Returns once the log has `min_order_count` orders and all that were acknowledged before the call,
// and their reports. Fails after a repeated or wrong report, or 30 s without a slot.
[[nodiscard]] Result<CheckedLog> check_reports(const Cluster& cluster, const LoadOptions& options,
                                               TimePoint start_time, uint64_t min_order_count);

}  // namespace fenceline::engine_bench
