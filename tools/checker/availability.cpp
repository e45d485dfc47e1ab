#include "checker/availability.h"

#include <algorithm>
#include <array>

#include <fmt/core.h>

namespace fenceline::checker {
namespace {

using namespace std::chrono_literals;

// The interval of one ServicePeriod.
struct Interval {
  TimePoint start_time;
  TimePoint end_time;
};

Duration measure_overlap(const Wait& wait, const Interval& interval) {
  return std::min(wait.end_time, interval.end_time) -
         std::max(wait.start_time, interval.start_time);
}

std::map<Operation, Wait> find_longest_waits(const WaitLog& log, const Interval& interval) {
  std::map<Operation, Wait> longest_waits;
  for (const auto& [key, wait] : log.longest_waits) {
    if (const Duration overlap = measure_overlap(wait, interval); overlap > Duration::zero()) {
      Wait& longest = longest_waits.try_emplace(wait.operation, wait).first->second;
      if (overlap > measure_overlap(longest, interval)) {
        longest = wait;
      }
    }
  }
  return longest_waits;
}

const Wait* find_commit(const WaitLog& log, const Interval& interval) {
  for (const auto& [key, wait] : log.first_commits) {
    if (wait.start_time >= interval.start_time && wait.end_time < interval.end_time) {
      return &wait;
    }
  }
  return nullptr;
}

std::string describe_wait(const Wait& wait, TimePoint run_start_time) {
  return fmt::format("{}{} waited from {} to {} ms", get_operation_name(wait.operation),
                     wait.client == kNoClient ? "" : fmt::format(" of client {}", wait.client),
                     (wait.start_time - run_start_time) / 1ms,
                     (wait.end_time - run_start_time) / 1ms);
}

}  // namespace

ServiceExpectation get_service_expectation(const NodeCounts& replicas,
                                           const NodeCounts& memory_nodes,
                                           size_t max_byzantine_replicas) {
  const auto has_quorums = [&](size_t NodeCounts::*count) {
    return replicas.*count > max_byzantine_replicas &&
           memory_nodes.*count > memory_nodes.total_count / 2;
  };
  if (has_quorums(&NodeCounts::correct_count)) {
    return ServiceExpectation::kRequired;
  }
  return has_quorums(&NodeCounts::reachable_count) ? ServiceExpectation::kOptional
                                                   : ServiceExpectation::kImpossible;
}

void WaitLog::add_wait(const Wait& wait) {
  if (wait.get_duration() >= kMinWaitTime) {
    Wait& longest = longest_waits[{wait.operation, wait.end_time.time_since_epoch() / resolution}];
    if (wait.get_duration() > longest.get_duration()) {
      longest = wait;
    }
  }
}

void WaitLog::add_commit(const Wait& wait) {
  add_wait(wait);
  Wait& first = first_commits.try_emplace(wait.start_time.time_since_epoch() / resolution, wait)
                    .first->second;
  if (wait.end_time < first.end_time) {
    first = wait;
  }
}

AvailabilityVerdict check_availability(const WaitLog& log, std::vector<ServicePeriod> periods,
                                       Duration max_wait_time) {
  const auto has_same_expectation = [](const ServicePeriod& left, const ServicePeriod& right) {
    return left.expectation == right.expectation;
  };
  periods.erase(std::unique(periods.begin(), periods.end(), has_same_expectation), periods.end());
  AvailabilityVerdict verdict;
  for (size_t index = 0; index < periods.size(); ++index) {
    const Interval interval{periods[index].start_time, index + 1 < periods.size()
                                                           ? periods[index + 1].start_time
                                                           : kNoDeadline};
    if (periods[index].expectation == ServiceExpectation::kRequired) {
      for (const auto& [operation, wait] : find_longest_waits(log, interval)) {
        const Duration wait_time = measure_overlap(wait, interval);
        Duration& longest_time = verdict.longest_wait_times[operation];
        longest_time = std::max(longest_time, wait_time);
        if (wait_time > max_wait_time) {
          verdict.violations.push_back(
              {"P5", fmt::format("{}, {} ms of it with only tolerated faults",
                                 describe_wait(wait, periods[0].start_time), wait_time / 1ms)});
        }
      }
    } else if (periods[index].expectation == ServiceExpectation::kImpossible) {
      if (const Wait* commit = find_commit(log, interval)) {
        verdict.violations.push_back({"P5", describe_wait(*commit, periods[0].start_time) +
                                                " and was acknowledged with no quorum reachable"});
      }
    }
  }
  return verdict;
}

std::string_view get_operation_name(Operation operation) {
  constexpr std::array kNames = {"order", "session", "read", "stream", "progress"};
  return kNames.at(static_cast<size_t>(operation));
}

}  // namespace fenceline::checker
