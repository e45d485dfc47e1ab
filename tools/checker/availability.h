// The definition of P5, for the simulator, the benchmark and the black-box check.
//
// Each operation has its own timer, which starts when the library accepts it. Only the end of an
// outage restarts that timer. While no quorum is reachable, no new order may be acknowledged.
//
// Thread: one.
#pragma once

#include <map>
#include <string_view>

#include "checker/history.h"

namespace fenceline::checker {

inline constexpr Duration kMaxWaitTime = std::chrono::seconds(5);

// What P5 promises under the faults that are in force.
enum class ServiceExpectation {
  // The faults are within the tolerated number.
  kRequired,
  // A fault is being injected, or a quorum needs a node that lies or is still recovering.
  kOptional,
  // No quorum is reachable, so acknowledging a new order would be false.
  kImpossible,
};

// A period lasts until the next one with another expectation starts.
struct ServicePeriod {
  TimePoint start_time;
  ServiceExpectation expectation = ServiceExpectation::kRequired;
};

// The nodes of one role. A correct node is also reachable.
struct NodeCounts {
  size_t total_count = 0;
  size_t reachable_count = 0;
  size_t correct_count = 0;
};

[[nodiscard]] ServiceExpectation get_service_expectation(const NodeCounts& replicas,
                                                         const NodeCounts& memory_nodes,
                                                         size_t max_byzantine_replicas);

// The waits that decide P5, added in any order. Its size grows with time, not with the number of
// operations, and a verdict from it is exact to within `resolution`.
struct WaitLog {
  // Shorter waits are not kept.
  static constexpr Duration kMinWaitTime = std::chrono::milliseconds(100);

  // An operation that ended in any way, or was still pending at the end of the run.
  void add_wait(const Wait& wait);
  // Replaces add_wait for an acknowledged order.
  void add_commit(const Wait& wait);

  Duration resolution = std::chrono::milliseconds(1);
  // By operation and the interval of the end time.
  std::map<std::pair<Operation, int64_t>, Wait> longest_waits;
  // By the interval of the start time: the order that was acknowledged first.
  std::map<int64_t, Wait> first_commits;
};

struct AvailabilityVerdict {
  std::vector<Violation> violations;
  // The longest part of any wait that lies within one period of required service.
  std::map<Operation, Duration> longest_wait_times;
};

// `periods` are in order of time. Reports the worst wait of each operation in each period.
[[nodiscard]] AvailabilityVerdict check_availability(const WaitLog& log,
                                                     std::vector<ServicePeriod> periods,
                                                     Duration max_wait_time = kMaxWaitTime);

[[nodiscard]] std::string_view get_operation_name(Operation operation);

}  // namespace fenceline::checker
