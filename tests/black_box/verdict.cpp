#include "verdict.h"

#include <algorithm>

namespace fenceline::black_box {
namespace {

using namespace std::chrono_literals;
using checker::ServiceExpectation;
using Periods = std::vector<checker::ServicePeriod>;

void merge_summary(const Summary& summary, Verdict& verdict) {
  for (const auto& [promise, lines] : summary.violations.evidence) {
    for (const std::string& line : lines) {
      verdict.violations.add_violation(promise, "{}", line);
    }
  }
  for (const auto& [name, count] : summary.counts) {
    verdict.counts[name] += count;
  }
}

void check_agreement(const std::vector<Summary>& summaries, Violations& violations) {
  std::map<int64_t, uint64_t> expected_digests;
  for (size_t index = 0; index < summaries.size(); ++index) {
    for (const auto& [slot, digest] : summaries[index].stream_digests) {
      if (expected_digests.try_emplace(slot, digest).first->second != digest) {
        violations.add_violation("P2", "stream {} differs from another at or before slot {}", index,
                                 slot);
        break;
      }
    }
  }
}

// Covers the clients that no recorder drove, and the slots after the end of a recorder's stream.
void check_origins(const std::vector<Summary>& summaries, Violations& violations) {
  std::map<int64_t, int64_t> checked_numbers;
  for (const Summary& summary : summaries) {
    for (const auto& [client_id, number] : summary.last_delivered_numbers) {
      if (summary.client_ids.contains(client_id)) {
        checked_numbers[client_id] = number;
      }
    }
  }
  for (const Summary& summary : summaries) {
    for (const auto& [client_id, number] : summary.last_delivered_numbers) {
      if (number > checked_numbers[client_id]) {
        violations.add_violation("P7", "no record accounts for order {} of client {}", number,
                                 client_id);
      }
    }
  }
}

void merge_availability(const checker::AvailabilityVerdict& availability, Verdict& verdict) {
  for (const auto& [promise, evidence] : availability.violations) {
    verdict.violations.add_violation(promise, "{}", evidence);
  }
  for (const auto& [operation, wait_time] : availability.longest_wait_times) {
    int64_t& longest_ms = verdict.longest_waits_ms[std::string(get_operation_name(operation))];
    longest_ms = std::max(longest_ms, wait_time / 1ms);
  }
}

Duration measure_outages(const Periods& periods) {
  Duration duration{};
  for (size_t index = 0; index + 1 < periods.size(); ++index) {
    if (periods[index].expectation != ServiceExpectation::kRequired) {
      duration += periods[index + 1].start_time - periods[index].start_time;
    }
  }
  return duration;
}

bool has_commit_outside_outages(const Summary& summary, const Periods& periods) {
  const auto& commits = summary.waits.first_commits;
  return std::any_of(commits.begin(), commits.end(), [&](const auto& commit) {
    const auto has_started = [&](const checker::ServicePeriod& period) {
      return period.start_time <= commit.second.end_time;
    };
    return std::find_if(periods.rbegin(), periods.rend(), has_started)->expectation ==
           ServiceExpectation::kRequired;
  });
}

}  // namespace

Verdict judge_run(const std::vector<Summary>& summaries, const FaultLog& faults,
                  Duration max_wait_time) {
  const Periods periods = derive_service_periods(faults);
  Verdict verdict{.outage_ms = measure_outages(periods) / 1ms};
  bool has_commit = false;
  for (const Summary& summary : summaries) {
    merge_summary(summary, verdict);
    merge_availability(check_availability(summary.waits, periods, max_wait_time), verdict);
    has_commit = has_commit || has_commit_outside_outages(summary, periods);
  }
  check_agreement(summaries, verdict.violations);
  check_origins(summaries, verdict.violations);
  if (!has_commit) {
    verdict.violations.add_violation(
        "record", "none of {} records has an acknowledgment outside the outages", summaries.size());
  }
  return verdict;
}

}  // namespace fenceline::black_box
