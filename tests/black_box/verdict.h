// The checks across the summaries of one run: agreement (P2, P3), orders that no recorder submitted
// (P7), and all that depends on the log of faults. Only the latter compares different clocks.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "fault_log.h"
#include "summary.h"

namespace fenceline::black_box {

struct Verdict {
  Violations violations;
  std::map<std::string, int64_t> counts;
  // Outside the outages, by operation; and the extremes of the timestamps.
  std::map<std::string, int64_t> longest_waits_ms;
  // The time with more faults than the cluster tolerates.
  int64_t outage_ms = 0;
};

Verdict judge_run(const std::vector<Summary>& summaries, const FaultLog& faults,
                  Duration max_wait_time = checker::kMaxWaitTime);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Verdict, violations, counts, longest_waits_ms, outage_ms)

}  // namespace fenceline::black_box
